package auth

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestClaimCannotWidenAPrefix(t *testing.T) {
	rule := TrustRule{Templates: []string{"read:shared/", "write:builds/{project}/{repository:2}/"}}
	for value, expected := range map[any]core.Path{
		"a": "a", "*": "*", "{repository:2}": "{repository:2}", "a,admin:": "a,admin:", "%2F": "%2F", true: "true",
		json.Number("12345678901234567890"): "12345678901234567890",
	} {
		scopes, err := rule.ExpandScopes(Claims{"project": value, "repository": "acme/app"})
		require.NoError(t, err)
		require.Equal(t, []Scope{{Read, "shared/"}, {Write, "builds/" + expected + "/acme/app/"}}, scopes)
	}
	for _, value := range []any{
		nil, "", ".", "..", "/", "a/", "/a", "a/b", "../b", "a\x00", "a\n", "\ufffd",
		[]any{"a"},
		map[string]any{},
		strings.Repeat("a", core.MaxPathLength),
	} {
		_, err := rule.ExpandScopes(Claims{"project": value, "repository": "acme/app"})
		require.Error(t, err, "%q", value)
	}
	for _, value := range []string{"acme", "acme/", "acme/..", "acme/app/x"} {
		_, err := rule.ExpandScopes(Claims{"project": "a", "repository": value})
		require.ErrorIs(t, err, core.ErrForbidden, value)
	}
}

func TestMatchClaims(t *testing.T) {
	rule := TrustRule{Audience: "store", Conditions: []string{"owner=acme", "ref=main", "ref=tags/*"}}
	for text, isExpected := range map[string]bool{
		`{"aud": "store", "owner": "acme", "ref": "main"}`:                     true,
		`{"aud": ["x", "store"], "owner": ["x", "acme"], "ref": "tags/v1"}`:    true,
		`{"aud": "stores", "owner": "acme", "ref": "main"}`:                    false,
		`{"owner": "acme", "ref": "main"}`:                                     false,
		`{"aud": "store", "owner": "acme2", "ref": "main"}`:                    false,
		`{"aud": "store", "owner": "*", "ref": "main"}`:                        false,
		`{"aud": "store", "owner": "acme", "ref": "x/tags/v1"}`:                false,
		`{"aud": "store", "owner": "acme"}`:                                    false,
		`{"aud": "store", "owner": [["acme"], {"acme": true}], "ref": "main"}`: false,
	} {
		var claims Claims
		require.NoError(t, json.Unmarshal([]byte(text), &claims))
		require.Equal(t, isExpected, rule.MatchClaims(claims) == nil, text)
	}
}

func TestValidateRefusesUnsafeRules(t *testing.T) {
	validateRule := func(conditions []string, template string) error {
		_, err := (&TrustRule{Audience: "store", Conditions: conditions, Templates: []string{template}}).Validate()
		return err
	}
	require.NoError(t, validateRule([]string{"owner=acme"}, "read:a/pr-{number}/{path:3}/"))
	for _, template := range []string{"read:a/{b}", "read:{a}-{b}/", "read:{a}{b}/", "read:{}/", "read:{a/", "admin"} {
		require.ErrorIs(t, validateRule([]string{"owner=acme"}, template), core.ErrInvalid, template)
	}
	for _, conditions := range [][]string{
		nil, {"owner"}, {"owner="}, {"owner=*"}, {"owner=*a"}, {"=a"}, {"aud=store"},
	} {
		require.ErrorIs(t, validateRule(conditions, "read"), core.ErrInvalid, conditions)
	}
}
