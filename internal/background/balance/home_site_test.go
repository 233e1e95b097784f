package balance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestLeaderMovesToItsHomeSiteAndStays(t *testing.T) {
	for nodes, expected := range map[string]action{
		"voter site=a, voter site=b, voter site=home leading":                     {transferLeadership, 3, true},
		"voter site=a, voter site=b dead, voter site=home":                        {transferLeadership, 3, true},
		"voter site=a, voter site=b, voter site=home slow":                        {},
		"voter site=home leading, voter site=a, voter site=b":                     {},
		"voter site=home slow, voter site=a, voter site=b leading":                {transferLeadership, 2, false},
		"voter site=a, voter site=b, voter site=home draining, learner site=home": {swapVoter, 3, false},
	} {
		p := parsePlanInput(t, nodes)
		p.homeSite = "home"
		require.Equal(t, expected, p.planAction(), nodes)
	}
}

func TestShardsFollowTheRangesOfHomeSites(t *testing.T) {
	members := []core.Member{{Host: "1", Site: "a"}, {Host: "2", Site: "a"}, {Host: "3", Site: "b"}, {Host: "4", Site: "c"}}
	striped := control.DirectoryEntry{Descriptor: shard.Descriptor{StripedRanges: []shard.KeyRange{{Start: "x/5", End: "x/6"}}}}
	policies := core.Policies{{Prefix: "x/", HomeSite: "a"}, {Prefix: "x/q", QuotaBytes: 1}, {Prefix: "x/y/", HomeSite: "b"}}
	homes := newHomeMap(members, policies, []control.DirectoryEntry{striped})
	for start, expected := range map[core.Path]string{
		"": "", "x/": "a", "x/q": "a", "x/y/": "b", "x/y0": "a", "x0": "",
		core.RegistryPrefix + "x:": "a", core.RegistryPrefix + "x/y:": "b", core.FormatStripe(3) + "x/5": "a",
	} {
		require.Equal(t, expected, homes.findSite(&shard.Descriptor{Kind: shard.Namespace, Start: shard.Key(start)}), "%q", start)
	}
	for start, expected := range map[shard.Key]string{"": "a", "\x40": "a", "\x80": "b", "\xff": "c"} {
		require.Equal(t, expected, homes.findSite(&shard.Descriptor{Kind: shard.Index, Start: start}), "%q", start)
	}
	for keys, expected := range map[shard.KeyRange]resize{
		{Start: "w", End: "x/a"}: {splitKey: "x/"}, {Start: "x/", End: "x/a"}: {}, {Start: "x/a", End: "x/y/"}: {mergesLeft: true},
	} {
		descriptor := &shard.Descriptor{Kind: shard.Namespace, Start: keys.Start, End: keys.End}
		require.Equal(t, expected, homes.adjustResize(descriptor, resize{mergesLeft: true}), "%q", keys)
	}
}
