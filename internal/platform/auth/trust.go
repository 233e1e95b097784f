package auth

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/wutong-build/dedupvol/internal/core"
)

//msgp:vartuple TrustRule
//msgp:ignore Claims

// TrustRule maps the claims of an OIDC token to scopes.
type TrustRule struct {
	Issuer, Audience string
	// Conditions have the form CLAIM=VALUE, where a final "*" matches any suffix. Each claim must match one of its
	// conditions.
	Conditions []string
	// Templates are scopes whose prefixes may contain {CLAIM} for one path segment, or {CLAIM:N} for exactly N.
	Templates   []string
	MaxLifetime time.Duration
}

// Claims is the verified payload of an OIDC token. Its numbers are of type json.Number.
type Claims map[string]any

// placeholderPattern includes the slash, without which the value "a" would cover the paths of the value "ab".
var placeholderPattern = regexp.MustCompile(`\{([^{}]+?)(?::([1-9]))?\}/`)

// Validate returns the union of the rule's grants, or core.ErrInvalid.
func (r *TrustRule) Validate() (grants Grant, _ error) {
	if r.Audience == "" {
		return 0, fmt.Errorf("%w: audience is empty", core.ErrInvalid)
	}
	isRestricted := false
	for _, condition := range r.Conditions {
		name, pattern, _ := strings.Cut(condition, "=")
		literal := strings.TrimSuffix(pattern, "*")
		if name == "" || literal == "" || strings.Contains(literal, "*") {
			return 0, fmt.Errorf("%w: claim %.200q is not NAME=VALUE or NAME=PREFIX*", core.ErrInvalid, condition)
		}
		isRestricted = isRestricted || name != "iss" && name != "aud"
	}
	if !isRestricted {
		return 0, fmt.Errorf("%w: the rule needs a claim such as repository_owner=acme, because a shared issuer signs "+
			"tokens with any audience for all of its users", core.ErrInvalid)
	}
	scopes, err := ParseScopes(r.Templates)
	for _, scope := range scopes {
		if strings.ContainsAny(placeholderPattern.ReplaceAllString(string(scope.Prefix), ""), "{}") {
			return 0, fmt.Errorf("%w: allow %q: a placeholder must be {CLAIM}/ or {CLAIM:N}/, with the slash",
				core.ErrInvalid, scope)
		}
		grants |= scope.Grants
	}
	if grants&Admin != 0 {
		return 0, fmt.Errorf("%w: a rule cannot allow the admin grant", core.ErrInvalid)
	}
	return grants, err
}

// MatchClaims returns core.ErrForbidden unless claims has the rule's audience and satisfies its conditions. The error
// omits the expected values, because any user of the issuer can read it.
func (r *TrustRule) MatchClaims(claims Claims) error {
	if !slices.Contains(claims.listValues("aud"), r.Audience) {
		return fmt.Errorf("%w: the audience %.200q does not match", core.ErrForbidden, claims.listValues("aud"))
	}
	isMatched := map[string]bool{}
	for _, condition := range r.Conditions {
		name, pattern, _ := strings.Cut(condition, "=")
		literal, hasWildcard := strings.CutSuffix(pattern, "*")
		isMatched[name] = isMatched[name] || slices.ContainsFunc(claims.listValues(name), func(value string) bool {
			return value == literal || hasWildcard && strings.HasPrefix(value, literal)
		})
	}
	for _, condition := range r.Conditions {
		if name, _, _ := strings.Cut(condition, "="); !isMatched[name] {
			return fmt.Errorf("%w: the claim %s=%.200q does not match",
				core.ErrForbidden, name, claims.listValues(name))
		}
	}
	return nil
}

// ExpandScopes substitutes claims in the rule's templates. A placeholder has a fixed number of segments, so
// different values give disjoint prefixes.
func (r *TrustRule) ExpandScopes(claims Claims) ([]Scope, error) {
	scopes, err := ParseScopes(r.Templates)
	for index := range scopes {
		template := string(scopes[index].Prefix)
		expanded := placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
			match := placeholderPattern.FindStringSubmatch(placeholder)
			segmentCount, _ := strconv.Atoi(match[2])
			value, valueErr := claims.getSegments(match[1], max(segmentCount, 1))
			if valueErr != nil {
				err = valueErr
			}
			return value + "/"
		})
		if err != nil {
			return nil, err
		}
		if scopes[index].Prefix, err = core.ParsePrefix(expanded); err != nil {
			return nil, err
		}
	}
	return scopes, err
}

// getSegments returns the value of the claim name if it consists of segmentCount ordinary path segments.
func (c Claims) getSegments(name string, segmentCount int) (string, error) {
	value, isScalar := formatScalar(c[name])
	if !isScalar {
		return "", fmt.Errorf("%w: the claim %s is missing, or is not a string, number or boolean",
			core.ErrForbidden, name)
	}
	segments := strings.Split(value, "/")
	isIrregular := func(segment string) bool {
		// A JSON decoder maps all invalid encodings to the replacement character, so it would merge values.
		return segment == "" || segment == "." || segment == ".." ||
			strings.ContainsFunc(segment, unicode.IsControl) || strings.ContainsRune(segment, unicode.ReplacementChar)
	}
	if slices.ContainsFunc(segments, isIrregular) {
		return "", fmt.Errorf(`%w: the claim %s=%.200q has a control character, or an empty, "." or ".." segment`,
			core.ErrForbidden, name, value)
	}
	if len(segments) != segmentCount {
		return "", fmt.Errorf("%w: the claim %s=%.200q has %d path segments, but the rule has {%s:%d}",
			core.ErrForbidden, name, value, len(segments), name, segmentCount)
	}
	return value, nil
}

// listValues returns the value of a scalar claim, or the scalar elements of an array.
func (c Claims) listValues(name string) (values []string) {
	elements, isArray := c[name].([]any)
	if !isArray {
		elements = []any{c[name]}
	}
	for _, element := range elements {
		if value, isScalar := formatScalar(element); isScalar {
			values = append(values, value)
		}
	}
	return values
}

func formatScalar(value any) (_ string, isScalar bool) {
	switch value.(type) {
	case nil, []any, map[string]any:
		return "", false
	}
	return fmt.Sprint(value), true
}
