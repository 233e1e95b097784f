package index_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const inventoryNode core.NodeID = 77

// generateKeys returns sorted keys with blobsPerContent for each fingerprint. Most are in the first shard.
func generateKeys(random *rand.ChaCha8, contentCount, blobsPerContent int) (keys []blob.Key) {
	for number := range contentCount {
		var key blob.Key
		if _, _ = random.Read(key.Fingerprint[:]); number%4 > 0 {
			key.Fingerprint[0] %= 64
		}
		for range blobsPerContent {
			_, _ = random.Read(key.ID[:])
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, blob.Key.Compare)
	return keys
}

func commitKeys(t *testing.T, client *index.Client, epoch core.Epoch, keys []blob.Key) {
	sealed := core.Content{Fingerprint: keys[0].Fingerprint, Size: 1}
	for _, key := range keys {
		sealed.Replicas = append(sealed.Replicas, core.Location{Node: inventoryNode, Blob: key.ID})
	}
	ref := index.Ref{Fingerprint: sealed.Fingerprint, ID: core.NewID[core.RefID](), Epoch: epoch}
	outcome, err := client.Commit(t.Context(), index.Acquisition{Ref: ref, Sealed: sealed})
	require.NoError(t, err)
	require.Equal(t, index.Listed, outcome)
}

// compareKeys compares local, which is sorted, in pages of pageSize.
func compareKeys(t *testing.T, client *index.Client, local []blob.Key, pageSize int) (absent, unlisted []blob.Key) {
	for page := (index.BlobPage{}); !page.IsLast; {
		page.Blobs, page.IsLast = nil, len(local) < pageSize
		for ; len(local) > 0 && len(page.Blobs) < pageSize; local = local[1:] {
			page.Blobs = append(page.Blobs, blob.Info{Key: local[0]})
		}
		infos, err := client.CompareBlobs(t.Context(), inventoryNode, &page, 0, func(keys []blob.Key) error {
			absent = append(absent, keys...)
			return nil
		})
		require.NoError(t, err)
		for _, info := range infos {
			unlisted = append(unlisted, info.Key)
		}
		if !page.IsLast {
			page.After = page.Blobs[pageSize-1].Key
		}
	}
	return absent, unlisted
}

func TestCompareBlobsFindsExactlyTheDifferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobsPerContent = 50
		member, source := nodetest.Start(t, 2).Nodes[0], rand.NewChaCha8([32]byte{1})
		client, random := index.NewClient(member.Router), rand.New(source)
		listed := generateKeys(source, 120, blobsPerContent) // more than one response in the first shard
		for keys := range slices.Chunk(listed, blobsPerContent) {
			commitKeys(t, client, member.Endpoint.Epochs().Now(), keys)
		}
		for _, absentFraction := range []float64{0, 0.001, 0.5, 0.999, 1} {
			for _, unlistedCount := range []int{0, 3, 500} {
				expectedUnlisted := generateKeys(source, unlistedCount, 1)
				local := slices.Clone(expectedUnlisted)
				var expectedAbsent []blob.Key
				for _, key := range listed {
					if random.Float64() < absentFraction {
						expectedAbsent = append(expectedAbsent, key)
					} else {
						local = append(local, key)
					}
				}
				slices.SortFunc(local, blob.Key.Compare)
				absent, unlisted := compareKeys(t, client, local, []int{100, 1000, 10000}[random.IntN(3)])
				require.Equal(t, expectedAbsent, absent)
				require.Equal(t, expectedUnlisted, unlisted)
			}
		}
	})
}
