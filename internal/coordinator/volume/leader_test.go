package volume_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func leadsContent(member *node.Node, data []byte) bool {
	return slices.ContainsFunc(member.Shards.ListStatuses(), func(status multiraft.Status) bool {
		return status.IsLeader && status.Descriptor.Kind == shard.Index &&
			status.Descriptor.Contains(index.EncodeKey(sha256.Sum256(data)))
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

func (c testCluster) isolateNode(isolated int) {
	for position, address := range c.Addresses {
		c.Network.SetBlocked(c.Addresses[isolated], address, position != isolated)
		c.Network.SetBlocked(address, c.Addresses[isolated], position != isolated)
	}
}

func TestMissOnDeposedIndexLeaderIsNotFinal(t *testing.T) {
	for _, claimant := range []string{"", "duplicate"} {
		t.Run("claimant="+claimant, func(t *testing.T) {
			runCluster(t, func(c testCluster) {
				data := generateData(100)
				time.Sleep(2 * time.Minute)
				deposed := c.waitForIndexLeader(data, -1)
				_, err := c.getVolume(deposed).Link(c.Context(), newLink("early", data)) // sets the route to the leader
				require.ErrorIs(c, err, core.ErrContentMissing)
				time.Sleep(5 * time.Second) // The leader of an idle shard is slow to notice the loss of its quorum.
				c.isolateNode(deposed)
				c.putFile(deposed+1, "original", data)
				require.True(c, leadsContent(c.Nodes[deposed], data), "the deposed leader has stepped down")
				time.AfterFunc(500*time.Millisecond, c.Network.Heal)
				link := newLink("duplicate", data)
				link.Claimant = claimant
				_, err = c.getVolume(deposed).Link(c.Context(), link)
				require.NoError(c, err)
			})
		})
	}
}
