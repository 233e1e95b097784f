package volume_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// Two uploads are on the same two hosts, and the first has a corrupt replica. Eight hosts require a third one.
func TestCopyKeepsNoCorruptReplicaInPlaceOfASurplusOne(t *testing.T) {
	runCluster(t, func(c testCluster) {
		for range 4 {
			c.AddNode()
		}
		c.WaitUntilReady()
		var contents [][]byte
		for count := range 24 { // The copy may find the damage if it reads that replica.
			data := generateData(1000 + 100*count)[100*count:]
			acquisition := index.Acquisition{Sealed: core.Content{Size: int64(len(data))}}
			acquisition.Ref = index.Ref{Fingerprint: sha256.Sum256(data), ID: core.NewID[core.RefID](), Path: "file"}
			acquisition.Epoch = c.Nodes[0].Endpoint.Epochs().Now()
			for itemIndex := range 4 {
				holder := (count + itemIndex%2) % len(c.Nodes)
				key := blob.Key{Fingerprint: acquisition.Fingerprint, ID: core.NewID[core.BlobID]()}
				_, err := c.Nodes[holder].Blobs.PutBlock(key, blob.NewRawBlock(data))
				require.NoError(c, err)
				if itemIndex == 1 {
					c.corruptReplicas(data, []int{holder})
				}
				location := core.Location{Node: c.Nodes[holder].ID(), Blob: key.ID}
				acquisition.Sealed.Replicas = append(acquisition.Sealed.Replicas, location)
			}
			require.True(c, index.NewClient(c.Nodes[0].Router).AcquireRefs(c.Context(), []index.Acquisition{acquisition})[0])
			contents = append(contents, data)
		}
		time.Sleep(30 * time.Second)
		for _, data := range contents {
			replicas := c.lookUpReplicas(data)
			require.Len(c, replicas, 3)
			for _, replica := range replicas {
				holder := slices.IndexFunc(c.Nodes, func(n *node.Node) bool { return n.ID() == replica.Node })
				key := blob.Key{Fingerprint: sha256.Sum256(data), ID: replica.Blob}
				require.NoError(c, c.Nodes[holder].Blobs.VerifyBlob(c.Context(), key, func(int64) {}))
			}
		}
	}, disableScrubber)
}
