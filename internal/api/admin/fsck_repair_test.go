package admin_test

import (
	"crypto/sha256"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// The catalog lacks the blob, so its node has nothing to mark as corrupt.
func TestMissingBlobIsRepairedAfterTheCheck(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		const settleTime = time.Minute + 333*time.Millisecond // ends between two passes of the background work
		content := strings.Repeat("content", 100)
		f.saveFile("file", content)
		time.Sleep(settleTime)
		fingerprint := core.Fingerprint(sha256.Sum256([]byte(content)))
		entry, err := index.NewClient(f.Nodes[0].Router).Lookup(t.Context(), fingerprint)
		require.NoError(t, err)
		for _, holder := range f.Nodes {
			if holder.ID() == entry.Replicas[0].Node {
				require.NoError(t, holder.Blobs.Delete([]blob.Key{{Fingerprint: fingerprint, ID: entry.Replicas[0].Blob}}))
			}
		}

		require.Contains(t, fetchJSON[fsck.Report](f, "GET /v1/fsck").Problems, string(fsck.MissingBlobs))
		time.Sleep(settleTime)
		require.Empty(t, fetchJSON[fsck.Report](f, "GET /v1/fsck?verify=true").Problems)
	})
}
