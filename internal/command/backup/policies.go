package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/client"
)

// policyKind is a route of the administration API. A GET returns the policies in the field name.
type policyKind struct{ name, route string }

// policyKinds has retention last, so that no restored rule runs before the protection that limits it.
var policyKinds = []policyKind{{"protections", "/v1/protections"}, {"quotas", "/v1/quotas"}, {"rules", "/v1/retention"}}

func (k policyKind) listPolicies(ctx context.Context, remote *client.Client, prefix string) ([]policy, error) {
	var response map[string][]policy
	err := remote.CallJSON(ctx, http.MethodGet, k.route, nil, &response)
	for _, p := range response[k.name] { // A quota comes with its usage.
		for _, field := range []string{"file_count", "logical_bytes", "trash_bytes", "upload_bytes"} {
			delete(p, field)
		}
	}
	return selectPolicies(response[k.name], prefix), err
}

func selectPolicies(policies []policy, prefix string) []policy {
	return slices.DeleteFunc(slices.Clone(policies), func(p policy) bool { return !strings.HasPrefix(p.getField("prefix"), prefix) })
}

// getField returns a string field unquoted, and any other as JSON.
func (p policy) getField(name string) string {
	text := string(p[name])
	_ = json.Unmarshal(p[name], &text)
	return text
}

func (p policy) formatQuery() string {
	query := url.Values{}
	for name := range p {
		query.Set(name, p.getField(name))
	}
	return query.Encode()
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
		if policies[kind.name], err = kind.listPolicies(ctx, c.remote, c.Prefix); err != nil {
			return err
		}
	}
	c.segments.summary.Policies = policies
	return nil
}

func (r *restorer) restorePolicies(ctx context.Context, kind policyKind, policies []policy) error {
	if policies = selectPolicies(policies, r.Prefix); len(policies) == 0 {
		return nil
	}
	if !r.isAdmin {
		r.OnWarning(fmt.Errorf("%d %s are left out, because the token lacks the admin grant", len(policies), kind.name))
		return nil
	}
	existing, err := kind.listPolicies(ctx, r.remote, r.Prefix)
	if err != nil {
		return err
	}
	existingQueries := map[string]string{}
	for _, p := range existing {
		existingQueries[p.getField("prefix")] = p.formatQuery()
	}
	for _, p := range policies {
		prefix, query := p.getField("prefix"), p.formatQuery()
		if current := existingQueries[prefix]; current != "" && current != query && !r.mode.Overwrites {
			r.reportFailure(prefix, fmt.Errorf("%s: %w", kind.name, errDiffers))
			continue
		}
		if err := r.remote.CallJSON(ctx, http.MethodPut, kind.route+"?"+query, nil, nil); err != nil {
			return err
		}
		r.result.PolicyCount++
	}
	return nil
}
