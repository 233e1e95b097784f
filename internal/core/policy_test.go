package core

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMatchEqualsLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generatePath := func() (path Path) {
		for range random.IntN(5) {
			path += []Path{"a", "b", "/"}[random.IntN(3)]
		}
		return path
	}
	for range 2000 {
		var prefixes, expected, matched []Path
		for range random.IntN(20) {
			prefixes = append(prefixes, generatePath())
		}
		slices.Sort(prefixes)
		var policies Policies
		path := generatePath()
		for _, prefix := range slices.Compact(prefixes) {
			policies = append(policies, Policy{Prefix: prefix})
			if path.HasPrefix(prefix) {
				expected = slices.Insert(expected, 0, prefix)
			}
		}
		for policy := range policies.Match(path) {
			matched = append(matched, policy.Prefix)
		}
		require.Equal(t, expected, matched, "path %q, policies %v", path, policies)
	}
}

func TestPrefixesCoverRepositoriesAndNoOtherHiddenPath(t *testing.T) {
	policies := Policies{{Prefix: ""}, {Prefix: "team/"}, {Prefix: "team/app/"}, {Prefix: "team/app/x"}}
	for path, expectedCount := range map[Path]int{
		RegistryPrefix + "team:tags/v1":        2,
		RegistryPrefix + "team/app:tags/v1":    3,
		RegistryPrefix + "team/apps:tags/v1":   2,
		RegistryPrefix + ":uploads/team/app:1": 0,
		HiddenPrefix + "s3/team/app":           0,
	} {
		require.Len(t, slices.Collect(policies.Match(path)), expectedCount, "%q", path)
	}
}
