package fsck_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// The catalog lacks the blob, so its node has nothing to mark as corrupt.
func TestMissingBlobIsRepairedAfterTheCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		missing := blob.Key{Fingerprint: f.ref.Fingerprint, ID: f.entry.Replicas[0].Blob}
		require.NoError(t, f.Nodes[0].Blobs.Delete([]blob.Key{missing}))
		report, err := f.Nodes[0].Fsck.RunAndRepair(t.Context(), false)
		require.NoError(t, err)
		require.Contains(t, report.Problems, string(fsck.MissingBlobs))
		time.Sleep(time.Minute + 333*time.Millisecond)
		require.Empty(t, f.listProblems())
	})
}
