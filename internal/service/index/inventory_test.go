package index_test

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const inventoryNode core.NodeID = 77

// generateKeys returns sorted keys with blobsPerContent for each fingerprint. Most are in the first bucket.
func generateKeys(random *rand.ChaCha8, contentCount, blobsPerContent int) (keys []blob.Key) {
	for number := range contentCount {
		var key blob.Key
		if _, _ = random.Read(key.Fingerprint[:]); number%4 > 0 {
			clear(key.Fingerprint[:3])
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

// sortedCatalog is an index.Catalog of sorted keys.
type sortedCatalog []blob.Key

func (c sortedCatalog) selectBuckets(first, end blob.Bucket) []blob.Key {
	findIndex := func(bucket blob.Bucket) int {
		return sort.Search(len(c), func(position int) bool {
			return blob.FindBucket(c[position].Fingerprint) >= bucket
		})
	}
	return c[findIndex(first):findIndex(end)]
}

func (c sortedCatalog) SumKeys(first, end blob.Bucket) (blob.KeySums, error) {
	sums := blob.KeySums{}
	for _, key := range c.selectBuckets(first, end) {
		sums.AddKey(key, 1)
	}
	return sums, nil
}

func (c sortedCatalog) ListBucket(bucket blob.Bucket) (infos []blob.Info, _ error) {
	for _, key := range c.selectBuckets(bucket, bucket+1) {
		infos = append(infos, blob.Info{Key: key})
	}
	return infos, nil
}

func compareKeys(t *testing.T, inventory *index.Inventory, local []blob.Key) (absent, unlisted []blob.Key) {
	inventory.Node, inventory.RowCount = inventoryNode, 0
	inventory.Catalog = sortedCatalog(slices.SortedFunc(slices.Values(local), blob.Key.Compare))
	require.NoError(t, inventory.Compare(t.Context(), func(keys []blob.Key, infos []blob.Info) error {
		absent = append(absent, keys...)
		for _, info := range infos {
			unlisted = append(unlisted, info.Key)
		}
		return nil
	}))
	return absent, unlisted
}

func TestInventoryFindsExactlyTheDifferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobsPerContent = 50
		member, source := nodetest.Start(t, 2).Nodes[0], rand.NewChaCha8([32]byte{1})
		client, random := index.NewClient(member.Router), rand.New(source)
		listed := generateKeys(source, 460, blobsPerContent) // more than one response in the first bucket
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
				absent, unlisted := compareKeys(t, &index.Inventory{Router: member.Router}, local)
				require.Equal(t, expectedAbsent, absent)
				require.Equal(t, expectedUnlisted, unlisted)
			}
		}
	})
}

// An old disk differs in most buckets of every shard, which takes several requests to each.
func TestInventoryComparesAllDifferingBucketsOfAShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var local []blob.Key
		for bucket := blob.Bucket(0); bucket < blob.BucketCount; bucket += 25 {
			local = append(local, blob.Key{Fingerprint: bucket.GetStart(), ID: core.BlobID{1}})
		}
		_, unlisted := compareKeys(t, &index.Inventory{Router: nodetest.Start(t, 2).Nodes[0].Router}, local)
		require.True(t, slices.Equal(local, unlisted), "found %d of %d blobs", len(unlisted), len(local))
	})
}

func TestCommandsUpdateTheSumsOfALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 2).Nodes[0]
		client, epoch := index.NewClient(member.Router), member.Endpoint.Epochs().Now()
		keys := generateKeys(rand.NewChaCha8([32]byte{1}), 2, 2)
		local, inventory := keys[:2], &index.Inventory{Router: member.Router}
		commitKeys(t, client, epoch, local)
		absent, unlisted := compareKeys(t, inventory, local)
		require.Empty(t, slices.Concat(absent, unlisted))

		commitKeys(t, client, epoch, keys[2:])
		entry, err := client.Lookup(t.Context(), local[0].Fingerprint)
		require.NoError(t, err)
		stored := entry.ToContent(local[0].Fingerprint)
		change := index.Relisting{Expected: stored, Content: stored, IsFinal: true, Epoch: epoch}
		change.Content.Replicas = stored.Replicas[:1]
		require.NoError(t, client.Relist(t.Context(), change))
		absent, unlisted = compareKeys(t, inventory, local)
		require.Equal(t, keys[2:], absent)
		require.Equal(t, local[1:], unlisted)
	})
}
