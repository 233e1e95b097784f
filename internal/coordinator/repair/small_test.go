package repair_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// The members predict that both other replicas stay, so only the probe after the copy can find that they are gone.
func TestBatchOfADrainUnlistsNothingWhileTheOtherReplicasAreMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const drained = 1
		c := startFilledCluster(t, 11, 22, 0)
		client := index.NewClient(c.Nodes[0].Router)
		require.Positive(t, c.countListing(c.small, drained))
		for _, fingerprint := range c.small {
			entry, err := client.Lookup(t.Context(), fingerprint)
			require.NoError(t, err)
			for _, replica := range entry.Replicas {
				if holder := slices.Index(c.ids, replica.Node); holder != drained && slices.Contains(core.ListNodes(entry.Replicas), c.ids[drained]) {
					require.NoError(t, c.Nodes[holder].Blobs.Delete([]blob.Key{{Fingerprint: fingerprint, ID: replica.Blob}}))
				}
			}
		}

		require.NoError(t, c.Nodes[0].DrainMember(t.Context(), c.ids[drained]))
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			for position, answer := range client.LookupEach(t.Context(), c.small) {
				require.NoError(t, answer.Err)
				if replicas := answer.Entry.Replicas; !slices.Contains(core.ListNodes(replicas), c.ids[drained]) {
					for _, replica := range replicas {
						holder := c.Nodes[slices.Index(c.ids, replica.Node)]
						require.NoError(t, holder.Blobs.CheckPresence(blob.Key{Fingerprint: c.small[position], ID: replica.Blob}))
					}
				}
			}
		}
		require.Zero(t, c.countListing(c.small, drained))
	})
}

// A source sends its stored bytes unverified, and the target stores them under the content's hash.
func TestBatchOfADrainCopiesNoDamagedReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const drained = 1
		c := startFilledCluster(t, 8, 64, 0)
		client := index.NewClient(c.Nodes[0].Router)
		original := client.LookupEach(t.Context(), c.small)
		for position, answer := range original {
			require.NoError(t, answer.Err)
			if replicas := answer.Entry.Replicas; slices.Contains(core.ListNodes(replicas), c.ids[drained]) {
				for _, replica := range replicas[1:] {
					require.Positive(t, c.CorruptBlobs(slices.Index(c.ids, replica.Node), c.bodies[position]))
				}
			}
		}

		require.NoError(t, c.Nodes[0].DrainMember(t.Context(), c.ids[drained]))
		addedCount := 0
		for range 200 { // A later repair would replace a damaged copy.
			time.Sleep(50 * time.Millisecond)
			for position, answer := range client.LookupEach(t.Context(), c.small) {
				require.NoError(t, answer.Err)
				for _, added := range core.SubtractLocations(answer.Entry.Replicas, original[position].Entry.Replicas) {
					stored, err := c.Nodes[slices.Index(c.ids, added.Node)].Blobs.OpenReader(blob.Key{Fingerprint: c.small[position], ID: added.Blob})
					require.NoError(t, err)
					_, err = stored.ReadBlock(0, make([]byte, stored.Layout().GetDataSize(0)))
					stored.Close()
					require.NoError(t, err)
					addedCount++
				}
				original[position] = answer
			}
		}
		require.Positive(t, addedCount)
		require.Zero(t, c.countListing(c.small, drained))
	})
}
