package volume_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/index"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/rpc/rpctest"
	"github.com/wutong-build/dedupvol/internal/shard"
)

func leadsContent(member *node.Node, data []byte) bool {
	return slices.ContainsFunc(member.Shards.ListStatuses(), func(status shard.Status) bool {
		return status.IsLeader && status.Descriptor.Kind == shard.Index && status.Descriptor.Contains(index.EncodeKey(sha256.Sum256(data)))
	})
}

// waitForIndexLeader returns a node other than excluded as soon as it leads the shard of data.
func (c testCluster) waitForIndexLeader(data []byte, excluded int) int {
	for start := time.Now(); ; time.Sleep(100 * time.Microsecond) {
		require.Less(c, time.Since(start), time.Minute)
		for position, member := range c.Nodes {
			if position != excluded && leadsContent(member, data) {
				return position
			}
		}
	}
}

func TestNewIndexLeaderFindsTheLatestContent(t *testing.T) {
	for round := range 5 {
		runCluster(t, func(c testCluster) {
			data := fmt.Append(nil, "content ", round)
			time.Sleep(2 * time.Minute)
			c.Network.SetFaults(rpctest.Faults{MaxDelay: 5 * time.Millisecond})
			previous := c.waitForIndexLeader(data, -1)
			c.putFile(previous, "original", data)
			c.StopNode(previous) // before any follower learns that the entry is committed
			link := newLink("duplicate", data)
			link.Claimant = "duplicate"
			_, err := c.getVolume(c.waitForIndexLeader(data, previous)).Link(c.Context(), link)
			require.NoError(c, err)
		})
	}
}
