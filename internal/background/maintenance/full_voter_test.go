package maintenance_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const longPathCount, longPathSize = 100, 1000

func formatLongPath(index int) core.Path { return core.Path(fmt.Sprintf("%0*d", longPathSize, index)) }

// runWithFullVoter starts test once node 2 has used 90% of its reserve, and has missed the saves of the long paths.
func runWithFullVoter(t *testing.T, test func(*testing.T, *spaceCluster)) {
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		c.setFreeBytes(-reserveBytes*9/10, 2)
		initialBytes := c.fileSystems[2].loggedBytes.Load()
		for index := range longPathCount {
			_, err := c.saveBody(formatLongPath(index), strings.NewReader(""), 0)
			require.NoError(t, err)
		}
		require.Less(t, c.fileSystems[2].loggedBytes.Load()-initialBytes, int64(longPathCount*longPathSize))
		test(t, c)
	})
}

func TestSingleFullVoterWithoutBlobsGetsNoFurtherMetadata(t *testing.T) {
	runWithFullVoter(t, func(t *testing.T, c *spaceCluster) {
		for _, status := range c.Nodes[2].Shards.ListStatuses() {
			require.Equal(t, status.Descriptor.Kind != shard.Control, status.IsRecovering)
		}
		c.setFreeBytes(capacityBytes/2, 2)
		for _, status := range c.Nodes[2].Shards.ListStatuses() {
			require.False(t, status.IsRecovering)
			if status.Descriptor.Kind == shard.Namespace {
				require.EqualValues(t, longPathCount, status.Counters.Items)
			}
		}
	})
}

func TestFullVoterReplicatesOnceTheQuorumNeedsIt(t *testing.T) {
	for name, injectFault := range map[string]func(*spaceCluster){
		"crash": func(c *spaceCluster) { c.StopNode(1) },
		"broken link": func(c *spaceCluster) {
			c.Network.SetBlocked(c.Addresses[0], c.Addresses[1], true)
			c.Network.SetBlocked(c.Addresses[1], c.Addresses[0], true)
		},
		"second full host": func(c *spaceCluster) {
			c.setFreeBytes(-reserveBytes*9/10, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFullVoter(t, func(t *testing.T, c *spaceCluster) {
				injectFault(c)
				require.NoError(t, c.Nodes[2].Volume.Delete(t.Context(), volume.DeleteRequest{Path: formatLongPath(0)}))
			})
		})
	}
}

func TestReplicasOfAFullVoterMoveToANewHost(t *testing.T) {
	runWithFullVoter(t, func(_ *testing.T, c *spaceCluster) {
		c.AddNode()
		c.WaitUntil(func() error {
			if slices.ContainsFunc(c.Nodes[2].Shards.ListStatuses(), func(status shard.Status) bool {
				return status.Descriptor.Kind != shard.Control
			}) {
				return errors.New("the full node still has a replica")
			}
			return nil
		})
	})
}
