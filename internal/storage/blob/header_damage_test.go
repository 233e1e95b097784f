package blob

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// No read uses the headers of a record, so their damage shows only once the length of the extent is unexpected.
func TestDamagedHeaderLosesNoIntactRecordInACrash(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(2)
		f.flipBit(keys[0], -1)
		f.flipBit(keys[1], f.config.getFileSize(f.getRow(keys[1]))-1)
		// A closed extent gets an index, and the catalog records the new length last.
		images := f.captureEveryStep(func() {
			f.listDiskMounts()[0].extents.abandonExtent(f.getRow(keys[0]).Extent)
			waitForDisks()
		})
		for _, image := range images {
			f.restart(image)
			for _, key := range keys {
				require.NoError(t, f.CheckPresence(key))
			}
			waitForDisks()
			f.requireReadable(keys...)
		}
		require.Contains(t, f.readLog(), "an extent does not match")
		require.NotContains(t, f.readLog(), "blob is corrupt")
	})
}
