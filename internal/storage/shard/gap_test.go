package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func (c *testCluster) findGaps(lost ...core.NodeID) []Gap {
	var live []Descriptor
	for _, store := range c.stores {
		descriptors, err := store.ListLiveDescriptors(c.Context())
		require.NoError(c, err)
		live = append(live, descriptors...)
	}
	return c.stores[3].FindGaps(live, lost)
}

// Node 3 learns of a merge and removes the right shard, but its left replica never receives the rows.
func TestGapOfALostMergeIsClosed(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		for _, key := range []Key{"a", "m", "z"} {
			c.incrementCounter(key, 2)
		}
		require.NoError(c, c.findLeader("").Split(c.Context(), "z"))
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		time.Sleep(time.Second)
		require.Empty(c, c.findGaps())
		c.isolateNode(3)
		require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
		c.waitUntil("the merge is applied", func() bool { return c.findLeader("").GetStatus().Descriptor.End == "z" })
		c.stores[3].shards.Update(c.findLeader("").GetStatus().Descriptor)
		require.Empty(c, c.findGaps())
		lost := []core.NodeID{1, 2}
		for _, node := range lost {
			c.crashNode(node)
		}
		c.network.Heal()
		_, err := c.stores[3].DeclareLost(c.Context(), lost)
		require.NoError(c, err)
		c.addVoter("", 4)
		c.addVoter("z", 4)

		gaps := c.findGaps(lost...)
		require.Len(c, gaps, 1)
		require.NoError(c, c.stores[3].CloseGap(c.Context(), gaps[0]))
		c.incrementCounter("m", 1)
		require.NoError(c, c.stores[3].CloseGap(c.Context(), gaps[0]))
		require.Empty(c, c.findGaps(lost...))
		require.NoError(c, c.findLeader("z").MergeLeft(c.Context()))
		c.waitForShardCount(1)
		for key, expected := range map[Key]counter{"a": 2, "m": 1, "z": 2} {
			c.requireCounter(key, expected)
		}
	})
}

func TestFindGaps(t *testing.T) {
	describe := func(id ID, start, end Key, node core.NodeID) Descriptor {
		return Descriptor{ID: id, Kind: Index, Start: start, End: end, Generation: 1, Replicas: []Replica{{Node: node}}}
	}
	const lostNode = 2
	known := []Descriptor{
		describe(1, "", "b", 1), describe(2, "b", "c", 1), describe(3, "c", "d", 1),
		describe(4, "d", "e", lostNode), describe(5, "e", "", 1),
	}
	store := &Store{shards: new(Map)}
	for _, descriptor := range known {
		store.shards.Update(descriptor)
	}
	findGaps := func(live ...Descriptor) []Gap {
		return store.FindGaps(append(slices.Clone(live), Descriptor{ID: 9, Kind: Namespace}), []core.NodeID{lostNode})
	}
	newGap := func(start, end Key, next ID) Gap {
		return Gap{Descriptor{Kind: Index, Start: start, End: end, Generation: 1 + generationGap}, next}
	}
	require.Empty(t, findGaps(known...))
	require.Empty(t, findGaps(known[0], describe(1, "", "d", 1), known[1], known[3], known[4]), "a parent covers c")
	require.Empty(t, findGaps(known[0], known[1], known[4]), "shard 4 was only on the lost node")
	require.Equal(t, []Gap{newGap("b", "d", 4)}, findGaps(known[4], known[3], known[0], known[0]))
	require.Equal(t, []Gap{newGap("b", "c", 3), newGap("e", "", 0)}, findGaps(known[0], known[2], known[3]))
}
