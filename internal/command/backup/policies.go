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
	quotaKind      = policyKind{"quotas", "/v1/quotas"}
	policyKinds    = []policyKind{protectionKind, quotaKind, ruleKind}
)

func (k policyKind) fetchPolicies(ctx context.Context, remote *client.Client) ([]policy, error) {
	var response map[string][]policy
	err := remote.CallJSON(ctx, http.MethodGet, k.route, nil, &response)
	return removeState(response[k.name]), err
}

// removeState deletes the fields with which the API, and so an old backup, reports the usage of a quota or the state
// of a rule.
func removeState(policies []policy) []policy {
	for _, p := range policies {
		for _, field := range []string{
			"file_count", "logical_bytes", "trash_bytes", "upload_bytes", "paused", "awaits_upgrade",
		} {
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

func (p policy) isEqual(other policy) bool {
	return p.hasSamePrefix(other) && p.formatQuery() == other.formatQuery()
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
func (k policyKind) formatCommandHint(p policy) string {
	var rule schema.Rule
	if data, _ := json.Marshal(p); k != ruleKind || json.Unmarshal(data, &rule) != nil {
		return " (" + p.formatQuery() + ")"
	}
	words := append(rule.ListOptions(), formatPrefixArguments(rule.Prefix), rule.MaxAge)
	return "; to set it, run: dedupvol retention set " + strings.TrimSpace(strings.Join(words, " "))
}

// formatPrefixArguments quotes prefix for a shell, as the first argument after the flags of a policy's command.
func formatPrefixArguments(prefix string) string {
	quoted := "'" + strings.ReplaceAll(prefix, "'", `'\''`) + "'"
	switch {
	case prefix == "":
		return "--all-paths " + quoted
	case strings.HasPrefix(prefix, "-"):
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
	policies := map[string][]policy{}
	for _, kind := range policyKinds {
		all, err := kind.fetchPolicies(ctx, c.remote)
		if err != nil {
			return err
		}
		policies[kind.name] = kind.selectPolicies(all, c.Prefix)
	}
	c.segments.summary.Policies = policies
	return nil
}
