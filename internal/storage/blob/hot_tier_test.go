package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

func runWithHotTier(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.epochInterval = time.Second
		f.restartWithDisks(diskA)
		test(t, f)
	})
}

// readForEpochs reads key readCount times in each of epochCount epochs.
func (f *fixture) readForEpochs(key Key, priority disk.Priority, readCount, epochCount int) {
	for range epochCount {
		for range readCount {
			reader, err := f.OpenReader(key)
			require.NoError(f.t, err)
			require.NoError(f.t, reader.PrefetchBlock(f.t.Context(), 0, priority))
			reader.Close()
		}
		time.Sleep(f.epochInterval)
		f.config.Epochs.Advance()
	}
	synctest.Wait()
}

func TestNewAndPopularBlobsStayOffTheDisksOnlyUnderReads(t *testing.T) {
	runWithHotTier(t, func(t *testing.T, f *fixture) {
		popular := f.addPackedBlobs(1)[0]
		f.readForEpochs(popular, disk.Background, 10, 20)
		f.readForEpochs(popular, disk.Foreground, 4, 20)
		require.True(t, f.isInDirectory(popular, diskA))

		f.readForEpochs(popular, disk.Foreground, 10, 20)
		require.True(t, f.isInDirectory(popular, testDirectory))
		require.Empty(t, f.listExtentPaths(), "the blob is moved, and not copied")
		unread := f.addConfirmedBlobs(1)[0]
		f.readForEpochs(popular, disk.Foreground, 10, hotEpochs-1)
		require.True(t, f.isInDirectory(unread, testDirectory))
		f.readForEpochs(popular, disk.Foreground, 10, 10)
		require.True(t, f.isInDirectory(unread, diskA) && f.isInDirectory(popular, testDirectory))
		require.Zero(t, f.CountQueuedMoves())

		f.requireSettled([]Key{popular, unread})
		require.Zero(t, f.sumFileSizes())
	})
}

func TestHotBlobsAreNoBacklogAndNeedNoScan(t *testing.T) {
	runWithHotTier(t, func(t *testing.T, f *fixture) {
		popular := f.addPackedBlobs(1)[0]
		f.readForEpochs(popular, disk.Foreground, 10, 20)
		observer := &mover{source: f.data}
		require.NoError(t, observer.moveDueFiles(t.Context()))
		keys := append(f.addConfirmedBlobs(3), popular)
		require.Zero(t, f.CountQueuedMoves())
		f.readForEpochs(popular, disk.Foreground, 10, 20)
		require.False(t, observer.needsScan())
		report, err := f.Audit(t.Context(), false)
		require.NoError(t, err)
		require.Zero(t, report.UnmovedBlobs)
		require.True(t, f.isInDirectory(keys[0], testDirectory))

		f.requireSettled(keys)
		require.Zero(t, f.sumFileSizes())
	})
}

func TestLeastRecentlyUsedBlobsLeaveAFillingDataDirectory(t *testing.T) {
	runWithHotTier(t, func(t *testing.T, f *fixture) {
		popular := f.addPackedBlobs(1)[0]
		f.readForEpochs(popular, disk.Foreground, 10, 20)
		older := f.addConfirmedBlobs(1)[0]
		f.readForEpochs(popular, disk.Foreground, 10, 100)
		newer := f.addConfirmedBlobs(1)[0]
		f.usedPercents.Store(testDirectory, 70)
		f.readForEpochs(popular, disk.Foreground, 10, 10)
		require.True(t, f.isInDirectory(older, diskA) && f.isInDirectory(newer, testDirectory))
		f.usedPercents.Store(testDirectory, 80)
		f.readForEpochs(popular, disk.Foreground, 10, 20)
		require.Zero(t, f.sumFileSizes())
	})
}

func TestPromotionSurvivesCrashAtEveryStep(t *testing.T) {
	runWithHotTier(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(3)
		images := f.captureEveryStep(func() { f.readForEpochs(keys[1], disk.Foreground, 10, 20) })
		require.True(t, f.isInDirectory(keys[1], testDirectory))
		for _, image := range images {
			f.restart(image)
			require.NoError(t, f.CheckPresence(keys[1]))
			f.requireSettled(keys)
		}
	})
}
