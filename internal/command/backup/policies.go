package backup

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// policyKind is a route of the administration API. A GET returns the policies in the field name.
type policyKind struct{ name, route string }

var (
	protectionKind = policyKind{"protections", "/v1/protections"}
	ruleKind       = policyKind{"rules", "/v1/retention"}
	// policyKinds is in the order of a restore.
	policyKinds = []policyKind{protectionKind, {"quotas", "/v1/quotas"}, ruleKind}
)

// inheritedRulesKey is the key in Summary.Policies of the rule, if any, that Summary.Prefix inherits. No restore sets
// that rule. The backups of the releases before disk format 4 lack the key.
const inheritedRulesKey = "inherited_rules"

func (k policyKind) fetchPolicies(ctx context.Context, remote *client.Client) ([]policy, error) {
	var response map[string][]policy
	err := remote.CallJSON(ctx, http.MethodGet, k.route, nil, &response)
	return removeUsage(response[k.name]), err
}

// removeUsage deletes the fields with which the API, and so the backup of an old client, reports a quota's usage.
func removeUsage(policies []policy) []policy {
	for _, p := range policies {
		for _, field := range []string{"file_count", "logical_bytes", "trash_bytes", "upload_bytes"} {
			delete(p, field)
		}
	}
	return policies
}

// selectPolicies returns those of policies, which are sorted, that are under prefix. The protections of shorter
// prefixes become one of prefix itself, so that they guard the selected paths and no others.
func (k policyKind) selectPolicies(policies []policy, prefix string) (selected []policy) {
	inherited := policy{}
	for _, p := range policies {
		switch {
		case k == protectionKind && strings.HasPrefix(prefix, p.getPrefix()):
			// As in core.Policies.FindProtection, any prefix makes a path immutable, and the longest sets its trash.
			isImmutable := inherited.hasFlag("immutable")
			maps.Copy(inherited, p)
			if isImmutable {
				inherited["immutable"] = json.RawMessage("true")
			}
		case strings.HasPrefix(p.getPrefix(), prefix):
			selected = append(selected, p)
		}
	}
	if len(inherited) == 0 {
		return selected
	}
	return slices.Insert(selected, 0, inherited.withPrefix(prefix))
}

// withPrefix returns a copy of p, which must not be nil, for another prefix.
func (p policy) withPrefix(prefix string) policy {
	moved := maps.Clone(p)
	moved["prefix"], _ = json.Marshal(prefix) // never fails for a string
	return moved
}

func (p policy) getPrefix() string { return p.getField("prefix") }

func (p policy) hasSamePrefix(other policy) bool { return p.getPrefix() == other.getPrefix() }

func comparePrefixes(a, b policy) int { return strings.Compare(a.getPrefix(), b.getPrefix()) }

func (p policy) isEqual(other policy) bool {
	return p.hasSamePrefix(other) && p.formatQuery() == other.formatQuery()
}

// overlaps reports whether some path is under both policies.
func (p policy) overlaps(other policy) bool {
	return havePathInCommon(p.getPrefix(), other.getPrefix())
}

// getField returns a string field unquoted, and any other as JSON.
func (p policy) getField(name string) string {
	text := string(p[name])
	_ = json.Unmarshal(p[name], &text)
	return text
}

func (p policy) hasFlag(name string) bool { return p.getField(name) == "true" }

// getDuration returns zero for an absent field.
func (p policy) getDuration(name string) model.Duration {
	duration, _ := model.ParseDuration(p.getField(name))
	return duration
}

func (p policy) formatQuery() string {
	query := url.Values{}
	for name := range p {
		query.Set(name, p.getField(name))
	}
	return query.Encode()
}

// formatCommandHint returns the end of a message about p: for a rule, the shell command that sets it.
func (p plannedPolicy) formatCommandHint() string {
	var rule schema.Rule
	if data, _ := json.Marshal(p.policy); p.kind != ruleKind || json.Unmarshal(data, &rule) != nil {
		return " (" + p.formatQuery() + ")"
	}
	words := rule.ListOptions()
	if rule.Prefix == "" {
		words = append(words, "--all-paths")
	}
	words = append(words, formatPrefixArgument(rule.Prefix), rule.MaxAge)
	return "; to set it, run: dedupvol retention set " + strings.Join(words, " ")
}

// formatPrefixArgument quotes prefix for a shell, as the first argument after a command's flags.
func formatPrefixArgument(prefix string) string {
	quoted := "'" + strings.ReplaceAll(prefix, "'", `'\''`) + "'"
	if strings.HasPrefix(prefix, "-") {
		return "-- " + quoted
	}
	return quoted
}

func (c *creator) copyPolicies(ctx context.Context) error {
	grants, err := fetchGrants(ctx, c.remote)
	if err != nil {
		return err
	}
	if !slices.Contains(grants, "admin") {
		c.OnWarning(errors.New("policies are left out, because the token lacks the admin grant"))
		return nil
	}
	policies := map[string][]policy{inheritedRulesKey: nil}
	for _, kind := range policyKinds {
		all, err := kind.fetchPolicies(ctx, c.remote)
		if err != nil {
			return err
		}
		policies[kind.name] = kind.selectPolicies(all, c.Prefix)
		if rule := findInheritedRule(all, c.Prefix); kind == ruleKind && rule != nil {
			policies[inheritedRulesKey] = []policy{rule}
		}
	}
	c.segments.summary.Policies = policies
	return nil
}
