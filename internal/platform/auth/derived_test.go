package auth

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

var testTime = time.Unix(1_800_000_000, 0)

// singleSource is a TokenSource with one stored token.
type singleSource struct {
	stored *Token
	now    time.Time
}

func (s singleSource) LookupToken(ctx context.Context, keyID string) (*Token, error) {
	return ResolveKeyID(ctx, keyID, func() time.Time { return s.now }, func(_ context.Context, id string) (*Token, error) {
		if id != s.stored.ID {
			return nil, core.ErrUnauthenticated
		}
		return s.stored, nil
	})
}

func newTeamToken() *Token {
	token := NewToken("team", Read|Write)
	token.Prefixes = []core.Path{"team/"}
	return &token
}

func buildTerms(t *testing.T, lifetime time.Duration, allow ...string) Terms {
	scopes, err := ParseScopes(allow)
	require.NoError(t, err)
	return Terms{Name: "job", Scopes: scopes, Expires: core.NewTimestamp(testTime.Add(lifetime))}
}

func TestDerivedTokenHasGrantsForEachPrefix(t *testing.T) {
	stored := newTeamToken()
	terms := buildTerms(t, time.Hour, "read:team/builds/", " Write :team/a,b:c/", "write:team/builds/7/")
	issued, err := stored.Derive(terms)
	require.NoError(t, err)
	require.Regexp(t, `^[\w-]+\.\w+$`, issued.FormatBearer(), "no front end may need to escape it")
	keyID, secret := SplitBearer(issued.FormatBearer())
	token, err := Authenticate(t.Context(), singleSource{stored, testTime}, keyID, secret)
	require.NoError(t, err)
	require.Equal(t, issued, token)
	require.Equal(t, token.ID, RedactID(keyID))
	for path, expected := range map[core.Path]Grant{
		"team/builds/6/x": Read, "team/builds/7/x": Read | Write, "team/a,b:c/x": Write, "team/x": 0, "team/builds": 0,
	} {
		for grants := Read; grants <= AllGrants; grants++ {
			require.Equal(t, grants&^expected == 0, token.Authorize(grants, path) == nil, "%s on %s", grants, path)
		}
	}
	require.Equal(t, []core.Path{"team/builds/"}, token.IntersectPrefix(Read, ""))
}

func TestDeriveNeverWidensOrExtends(t *testing.T) {
	stored := newTeamToken()
	job, err := stored.Derive(buildTerms(t, time.Hour, "read:team/", "write:team/7/"))
	require.NoError(t, err)
	for _, allow := range []string{"read", "read:team", "write:team/", "write:team/7", "link:team/7/", "admin"} {
		_, err := job.Derive(buildTerms(t, time.Minute, allow))
		require.ErrorIs(t, err, core.ErrForbidden, allow)
	}
	step, err := job.Derive(buildTerms(t, 2*time.Hour, "read,write:team/7/x/"))
	require.NoError(t, err)
	require.Equal(t, job.Expires, step.Expires)
	require.Equal(t, stored.ID, step.GetStoredID())
	_, err = singleSource{stored, testTime.Add(time.Hour)}.LookupToken(t.Context(), step.GetKeyID())
	require.ErrorContains(t, err, "expired")
	long := "read:team/" + strings.Repeat("a", 900)
	_, err = stored.Derive(buildTerms(t, time.Hour, long, long+"b"))
	require.ErrorIs(t, err, core.ErrInvalid)
}

func TestChangedKeyIDIsRefused(t *testing.T) {
	stored := newTeamToken()
	job, err := stored.Derive(buildTerms(t, time.Hour, "read:team/7/"))
	require.NoError(t, err)
	keyID := job.GetKeyID()
	for index := range keyID {
		changed := []byte(keyID)
		changed[index] ^= 1
		for _, candidate := range []string{string(changed), keyID[:index], keyID[:index] + "\n" + keyID[index:]} {
			_, err := Authenticate(t.Context(), singleSource{stored, testTime}, candidate, job.Secret)
			require.ErrorIs(t, err, core.ErrUnauthenticated, candidate)
		}
	}
}

func TestParentBoundsTheTermsThatItsHolderComputes(t *testing.T) {
	stored := newTeamToken()
	stored.Expires = core.NewTimestamp(testTime.Add(time.Minute))
	terms := buildTerms(t, time.Hour, "admin", "read:other/", "read:team/7/")
	token, err := singleSource{stored, testTime}.LookupToken(t.Context(), stored.ID+"_AAAAAAAAAAAA_"+terms.encode())
	require.NoError(t, err)
	require.Equal(t, []Scope{{Read, "team/7/"}}, token.ListScopes())
	require.False(t, token.HasGrant(Admin))
	require.Equal(t, stored.Expires, token.Expires)
}

func TestParseScopesRefusesInvalidText(t *testing.T) {
	for _, text := range []string{"", ":a/", "read:", "builds/", "read,:a/", "admin:a/", "read:a\x00", "read:\xff"} {
		_, err := ParseScopes([]string{text})
		require.Error(t, err, "%q", text)
	}
}
