package fsck_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// Node 0 has the last copies, which the index lists under the ID that it had before it lost its metadata.
func TestContentThatAwaitsItsAdoptionIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		deleteBlobs := func(store *blob.Store, limit int) {
			infos, err := store.Scan(blob.Key{}, limit)
			require.NoError(t, err)
			for _, info := range infos {
				require.NoError(t, store.Delete([]blob.Key{info.Key}))
			}
		}
		f.StopNode(0)
		deleteBlobs(f.Nodes[1].Blobs, 2)
		deleteBlobs(f.Nodes[2].Blobs, 2)
		require.NoError(t, f.Disks[0].RemoveAll("/data/metadata"))
		require.NoError(t, f.StartNode(0))
		time.Sleep(20 * time.Second)
		countProblems := func() []int64 {
			report, err := f.Nodes[1].Fsck.Run(t.Context(), false)
			require.NoError(t, err)
			problems := report.Problems
			return []int64{problems[string(fsck.LostEntries)].Count, problems[string(fsck.UnderReplicated)].Count}
		}
		require.Equal(t, []int64{0, 2}, countProblems())

		deleteBlobs(f.Nodes[0].Blobs, 1)
		require.Equal(t, []int64{1, 1}, countProblems())
		time.Sleep(5 * time.Minute)
		require.Equal(t, []int64{1, 0}, countProblems())
	})
}
