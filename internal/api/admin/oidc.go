package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"github.com/prometheus/common/model"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/oidc"
)

// An OIDC rule is a stored token whose secret nobody receives. An exchange derives from that token, so the removal of
// the rule ends all tokens that it has issued.

const (
	defaultMaxTTL = "1h"
	// exchangeAccount is the share of all exchanges, which have no token yet.
	exchangeAccount = "oidc"
)

func (h *Handler) addOIDCRoutes() {
	h.addRoute("GET /v1/oidc", auth.Admin, respondWithJSON(h.listOIDCRules))
	h.addRoute("POST /v1/oidc", auth.Admin, respondWithJSON(h.addOIDCRule))
	h.addRoute("DELETE /v1/oidc/{id}", auth.Admin, respondWithJSON(h.removeOIDCRule))
	h.mux.HandleFunc("POST /v1/token/exchange", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		respondWithJSON(h.exchangeToken)(w, r)
	})
}

func (h *Handler) addOIDCRule(r *http.Request) (any, error) {
	var request schema.OIDCRule
	if err := decodeBody(r, &request); err != nil {
		return nil, err
	}
	if creator := getToken(r); creator.Expires != 0 {
		return nil, fmt.Errorf("%w: token %s expires at %s, so it cannot add a rule, which does not expire",
			core.ErrForbidden, creator.ID, formatExpiry(creator))
	}
	maxLifetime, err := parseDuration("max_ttl", cmp.Or(request.MaxTTL, defaultMaxTTL))
	rule := &auth.TrustRule{
		Issuer: request.Issuer, Audience: request.Audience, Conditions: request.Claims, Templates: request.Allow,
		MaxLifetime: maxLifetime,
	}
	grants, ruleErr := rule.Validate()
	if err := cmp.Or(auth.ValidateName(request.Name), err, ruleErr); err != nil {
		return nil, err
	}
	if slices.Contains([]string{".", "..", "/"}, request.Name) {
		return nil, fmt.Errorf("%w: name %q is no URL segment, so it could not remove the rule", core.ErrInvalid, request.Name)
	}
	if err := oidc.CheckIssuer(r.Context(), rule.Issuer); err != nil {
		return nil, err
	}
	token := auth.NewToken(request.Name, grants)
	token.Created, token.Rule = core.NewTimestamp(h.config.Mirror.ReadClock()), rule
	h.config.Logger.Info("adding OIDC rule", "token", getToken(r).ID, "target", token.ID, "name", token.Name,
		"issuer", rule.Issuer, "claims", fmt.Sprintf("%q", rule.Conditions), "allow", fmt.Sprintf("%q", rule.Templates))
	return describeOIDCRule(&token), h.config.Control.IssueToken(r.Context(), getToken(r).GetStoredID(), token)
}

func describeOIDCRule(token *auth.Token) schema.OIDCRule {
	rule := token.Rule
	return schema.OIDCRule{
		ID: token.ID, Name: token.Name, Issuer: rule.Issuer, Audience: rule.Audience, Claims: rule.Conditions,
		Allow: rule.Templates, MaxTTL: model.Duration(rule.MaxLifetime).String(),
	}
}

func (h *Handler) listOIDCRules(r *http.Request) (any, error) {
	err := h.config.Mirror.Refresh(r.Context())
	list := schema.OIDCRuleList{Rules: []schema.OIDCRule{}}
	for _, token := range h.config.Mirror.ListOIDCRules() {
		list.Rules = append(list.Rules, describeOIDCRule(&token))
	}
	return list, err
}

func (h *Handler) removeOIDCRule(r *http.Request) (any, error) {
	name := r.PathValue("id")
	if id, exists := h.config.Mirror.FindOIDCRuleID(name); exists {
		return nil, h.config.Control.RevokeToken(r.Context(), id)
	}
	return nil, fmt.Errorf("%w: OIDC rule %.200q does not exist", core.ErrNotFound, name)
}

func (h *Handler) exchangeToken(r *http.Request) (any, error) {
	if err := admission.Admit(r.Context(), exchangeAccount); err != nil {
		return nil, err
	}
	var request schema.ExchangeRequest
	if err := decodeBody(r, &request); err != nil {
		return nil, err
	}
	changed := h.config.Mirror.Changed()
	source, claims, err := h.authenticateJWT(r.Context(), &request)
	if err != nil && h.config.Mirror.Refresh(r.Context()) == nil && h.config.Mirror.Changed() != changed {
		source, claims, err = h.authenticateJWT(r.Context(), &request) // The rule may be new.
	}
	if err != nil {
		return nil, err
	}
	lifetime := source.Rule.MaxLifetime
	if request.TTL != "" {
		requested, err := parseDuration("ttl", request.TTL)
		if err != nil {
			return nil, err
		}
		lifetime = min(lifetime, requested)
	}
	terms := auth.Terms{Name: cmp.Or(formatSubject(claims), source.Name)}
	terms.Expires = core.NewTimestamp(h.config.Mirror.ReadClock().Add(lifetime))
	if terms.Scopes, err = source.Rule.ExpandScopes(claims); err != nil {
		return nil, fmt.Errorf("OIDC rule %q: %w", source.Name, err)
	}
	return h.issueDerived(r, source, terms)
}

// authenticateJWT returns the only rule that matches request, and the verified claims. It contacts no issuer that
// lacks a rule.
func (h *Handler) authenticateJWT(
	ctx context.Context, request *schema.ExchangeRequest,
) (*auth.Token, auth.Claims, error) {
	issuer, err := oidc.ParseIssuer(request.JWT)
	if err != nil {
		return nil, nil, err
	}
	rules := slices.DeleteFunc(h.config.Mirror.ListOIDCRules(), func(token auth.Token) bool {
		return token.Rule.Issuer != issuer || request.Rule != "" && token.Name != request.Rule
	})
	if len(rules) == 0 && request.Rule != "" {
		return nil, nil, fmt.Errorf("%w: no OIDC rule %.200q trusts the issuer %.200q",
			core.ErrUnauthenticated, request.Rule, issuer)
	} else if len(rules) == 0 {
		return nil, nil, fmt.Errorf("%w: no OIDC rule trusts the issuer %.200q", core.ErrUnauthenticated, issuer)
	}
	claims, err := h.oidcVerifier.VerifyToken(ctx, issuer, request.JWT, h.config.Mirror.ReadClock)
	if err != nil {
		return nil, nil, err
	}
	source, err := selectRule(rules, claims)
	return source, claims, err
}

func selectRule(rules []auth.Token, claims auth.Claims) (selected *auth.Token, mismatch error) {
	var names []string
	for index := range rules {
		if mismatch = rules[index].Rule.MatchClaims(claims); mismatch == nil {
			selected, names = &rules[index], append(names, rules[index].Name)
		}
	}
	switch {
	case len(names) == 1:
		return selected, nil
	case len(names) > 1:
		return nil, fmt.Errorf("%w: the JWT matches the OIDC rules %q; select one with --rule", core.ErrInvalid, names)
	case len(rules) > 1:
		return nil, fmt.Errorf("%w: the JWT matches no OIDC rule; select one with --rule to see why", core.ErrForbidden)
	}
	return nil, mismatch
}

// formatSubject returns the claim sub as a valid name, or "".
func formatSubject(claims auth.Claims) string {
	subject, _ := claims["sub"].(string)
	subject = strings.Join(strings.FieldsFunc(subject, unicode.IsControl), " ")
	return strings.ToValidUTF8(subject[:min(len(subject), auth.MaxNameLength)], "")
}
