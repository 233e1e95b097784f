package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestQuorumsSufficeWhileHalfOfTheRequestsHaveBoth(t *testing.T) {
	const reachedNode, silentNode = 1, 2
	newSample := func(silentCount int) (sample []shard.Descriptor) {
		for index := range 4 {
			voter := shard.Replica{ID: 1, Node: reachedNode}
			if index < silentCount {
				voter.Node = silentNode
			}
			sample = append(sample, shard.Descriptor{Replicas: []shard.Replica{voter}})
		}
		return sample
	}
	for silentCounts, expected := range map[[2]int]error{
		{0, 0}: nil, {0, 2}: nil, {1, 1}: nil, {0, 3}: errFewQuorums, {2, 1}: errFewQuorums, {4, 0}: errFewQuorums,
	} {
		samples := [][]shard.Descriptor{newSample(silentCounts[0]), newSample(silentCounts[1])}
		require.Equal(t, expected, checkQuorums(samples, func(node core.NodeID) bool { return node == reachedNode }), silentCounts)
	}
}
