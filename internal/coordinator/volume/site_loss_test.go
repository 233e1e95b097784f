package volume_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// The other sites take longer than all hedges, so hosts in the coordinator's own site would seal first.
// Only in abcaaa must the hedges choose such a host.
func TestSaveWaitsForAReplicaInASecondSite(t *testing.T) {
	// The first blob of a host takes two fsyncs. The write that follows a timed-out offer may wait for those and for
	// its own, and all three must end within blobrpc.ProgressTimeout.
	const syncDelay = 3 * time.Second
	for _, sites := range []string{"abcabc", "abcabcabc", "ababab", "abcaaa"} {
		for _, size := range []int{1000, 3 << 20} {
			synctest.Test(t, func(t *testing.T) {
				var isDelayed atomic.Bool
				c := testCluster{t, nodetest.Start(t, len(sites), nodetest.AssignSites(sites),
					delayBlobSyncs(func(config *node.Config) time.Duration {
						if isDelayed.Load() && config.Site != "a" {
							return syncDelay
						}
						return 0
					}))}
				time.Sleep(10 * time.Second)
				isDelayed.Store(true)
				data := generateData(size)
				c.putFile(0, "file", data)
				isElsewhere := false
				for _, location := range c.lookUpEntry(data).Replicas {
					member, _ := c.Nodes[0].Mirror.GetMember(location.Node)
					isElsewhere = isElsewhere || member.Site != "a"
				}
				require.True(t, isElsewhere, "%d bytes in the sites %s", size, sites)
				isDelayed.Store(false)
			})
		}
	}
}

// The six hosts that remain could take all voters, but four of those would be in one site.
func TestNoSiteGetsAMajorityOfVotersWhileAnotherIsDead(t *testing.T) {
	const sites = "aaaabbccccc"
	synctest.Test(t, func(t *testing.T) {
		c := testCluster{t, nodetest.Start(t, len(sites), nodetest.AssignSites(sites), func(config *node.Config) {
			config.DeadTimeout = 10 * time.Second
		})}
		requireVoterCounts := func(expected map[string]int) {
			time.Sleep(4 * time.Minute)
			for _, descriptor := range c.Nodes[0].Router.Map().List(shard.Namespace) {
				voterCounts := map[string]int{}
				for _, replica := range descriptor.Replicas {
					member, _ := c.Nodes[0].Mirror.GetMember(replica.Node)
					voterCounts[member.Site]++
				}
				require.Equal(t, expected, voterCounts)
			}
		}
		requireVoterCounts(map[string]int{"a": 2, "b": 2, "c": 2})
		var stopped []core.NodeID
		for position := strings.Index(sites, "c"); position < len(sites); position++ {
			stopped = append(stopped, c.Nodes[position].ID())
			c.StopNode(position)
		}
		requireVoterCounts(map[string]int{"a": 3, "b": 2, "c": 1})
		for _, id := range stopped {
			require.NoError(t, c.Nodes[0].DrainMember(t.Context(), id))
		}
		requireVoterCounts(map[string]int{"a": 4, "b": 2})
	})
}
