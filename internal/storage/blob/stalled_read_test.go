package blob

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// hangReads blocks each read that starts in the first bytes of the blob of key, until resume is called.
func (f *fixture) hangReads(key Key) (resume func()) {
	path, offset := f.locateBlob(key)
	resumed := make(chan struct{})
	f.setInterceptor(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == path && op.Offset >= offset-headerSize && op.Offset <= offset {
			<-resumed
		}
		return nil
	})
	return func() { close(resumed) }
}

func TestHungReadOfACompactionStopsNoErasure(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(10, smallSize)
		func() {
			defer f.hangReads(keys[0])()
			require.NoError(t, f.Delete(keys[1:]))
			time.Sleep(time.Minute)
			require.NoError(t, f.Delete([]Key{f.addBlob(smallSize)}))
			time.Sleep(20 * time.Second)
			require.Zero(t, f.GetUsage().GarbageBytes)
			f.requireAuditReport(false)
		}()
		f.requireErasure()
		require.Equal(t, keys[:1], f.requireConsistent())
	})
}

func TestHungReadOfAMoveStopsNoOtherMove(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(4, largeSize)
		func() {
			defer f.hangReads(keys[0])()
			require.NoError(t, f.Confirm(keys))
			time.Sleep(2 * time.Minute)
			for index, key := range keys {
				require.Equal(t, index == 0, f.isInDirectory(key, testDirectory))
			}
			f.requireAuditReport(false)
		}()
		waitForDisks()
		require.False(t, f.isInDirectory(keys[0], testDirectory))
		f.requireReadable(keys...)
	})
}

func TestVerifyingAuditReportsAHungReadAndMarksNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := f.addBlob(largeSize)
		defer f.hangReads(key)()
		report := f.requireAuditReport(true)
		require.EqualValues(t, 1, report.CorruptBlobs)
		require.Equal(t, []string{"a read of blob " + key.String() + " has not returned within 30s"}, report.Examples)
		require.NoError(t, f.CheckPresence(key))
	})
}

func TestReadThatFailsAfterItsTimeoutMarksTheBlob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := f.addBlob(largeSize)
		path, _ := f.locateBlob(key)
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileReadAt || op.Path != path || op.Offset > headerSize {
				return nil
			}
			time.Sleep(backgroundReadTimeout + 2*time.Second)
			return syscall.EIO
		})
		require.Contains(t, f.requireAuditReport(true).Examples[0], "has not returned")
		require.ErrorIs(t, f.CheckPresence(key), core.ErrCorrupt)
	})
}
