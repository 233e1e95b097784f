package routing

import (
	"cmp"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// sortBySite orders followers so that their first few cross one boundary between sites, together with leader: those in the
// caller's site, then in the leader's, then in the nearest other. It changes nothing in a cluster without sites.
func sortBySite(followers []shard.Replica, leader core.NodeID, caller *rpc.Endpoint) {
	ownSite := caller.GetSite(caller.Self())
	if ownSite == "" {
		return
	}
	leaderSite := caller.GetSite(leader)
	getRank := func(site string) int {
		switch site {
		case ownSite:
			return 0
		case leaderSite:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(followers, func(a, b shard.Replica) int {
		siteA, siteB := caller.GetSite(a.Node), caller.GetSite(b.Node)
		return cmp.Or(getRank(siteA)-getRank(siteB), caller.CompareSites(siteA, siteB))
	})
}

// preferOwnSite returns those of nodes that are in the caller's site, or else all of them.
func preferOwnSite(nodes []core.NodeID, caller *rpc.Endpoint) []core.NodeID {
	if slices.ContainsFunc(nodes, func(node core.NodeID) bool { return !caller.IsInOtherSite(node) }) {
		return slices.DeleteFunc(nodes, caller.IsInOtherSite)
	}
	return nodes
}
