package volume_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestMembersThatWereSavedTogetherNeedFewLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testCluster{t, nodetest.Start(t, 8)}
		bodies := slices.Collect(slices.Chunk(generateData(300*100), 100))
		members := batching.Map(bodies, func(body []byte) volume.Member {
			return volume.Member{Fingerprint: sha256.Sum256(body), Size: int64(len(body))}
		})
		stored := c.Nodes[0].Volume.PutMembers(t.Context(), namespace.NewGroup(), bodies[:299])
		for _, evidence := range stored {
			require.NoError(t, evidence.Err)
		}
		requireMembers := func(reader *volume.Volume) {
			readCount := 0
			for position, outcome := range reader.ReadMembers(t.Context(), members, false) {
				if readCount++; position == 299 {
					require.ErrorIs(t, outcome.Err, core.ErrContentMissing)
				} else {
					require.NoError(t, outcome.Err)
					require.Equal(t, bodies[position], outcome.Data)
				}
			}
			require.Equal(t, len(members), readCount)
		}
		requireMembers(c.Nodes[1].Volume)
		require.Less(t, c.Nodes[1].Volume.CountCachedEntries(), len(members)/2)

		// Every host that the reader can choose has damaged replicas, but one of each member is intact.
		for index, body := range bodies[:30] {
			for nodeIndex, host := range c.Nodes {
				if host.ID() != stored[index].Blobs[index%2].Node {
					c.CorruptBlobs(nodeIndex, body)
				}
			}
		}
		requireMembers(c.Nodes[2].Volume)
	})
}
