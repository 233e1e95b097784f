package blob

import (
	"crypto/sha256"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// combineDisks returns a disk with the catalog of one disk, if it has one, and the blobs of another.
func combineDisks(t *testing.T, catalog, blobs *vfs.MemFS) *vfs.MemFS {
	combined := vfs.NewCrashableMem()
	_, err := vfs.Clone(catalog, combined, "/db", "/db")
	require.NoError(t, err)
	_, err = vfs.Clone(blobs, combined, testDirectory, testDirectory)
	require.NoError(t, err)
	return combined.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRandom()})
}

// history is a store before and after seals, deletes, erasures and a compaction.
type history struct {
	before, after *vfs.MemFS
	// kept are on both disks, deleted only on the first, and added only on the second.
	kept, deleted, added []Key
}

func (f *fixture) recordHistory() (h history) {
	erased, compacted := f.addSegments(2), f.addBlobs(10, smallSize)
	h.deleted = slices.Concat(erased, compacted[2:], f.addBlobs(2, largeSize)[1:])
	require.NoError(f.t, f.Confirm(f.requireConsistent()))
	require.NoError(f.t, f.syncCatalog())
	h.before = f.captureDisk()

	require.NoError(f.t, f.Delete(h.deleted))
	f.requireErasure()
	h.kept = f.requireConsistent()
	require.NoError(f.t, f.Delete(f.addSegments(2)))
	for _, size := range []int{testBlockSize + 1, 2 * testBlockSize, largeSize} {
		f.addBlob(size)
	}
	f.requireErasure()
	h.added = slices.DeleteFunc(f.requireConsistent(), func(key Key) bool { return slices.Contains(h.kept, key) })
	require.NoError(f.t, f.syncCatalog())
	h.after = f.captureDisk()
	return h
}

// requireReconciliation checks that exactly the present blobs remain once the lost ones are deleted.
func (f *fixture) requireReconciliation(present, lost []Key) {
	f.t.Helper()
	require.NoError(f.t, f.WaitForAdoption(f.t.Context()))
	for _, key := range lost {
		require.True(f.t, IsLost(f.CheckPresence(key)), "blob %s has no bytes", key)
	}
	require.NoError(f.t, f.Delete(lost))
	f.requireErasure()
	require.ElementsMatch(f.t, present, f.requireConsistent())
	f.requireReadable(present...)
}

func (f *fixture) listAdoptedBlobs() (keys []Key) {
	infos, err := f.ListPending(Key{}, noLimit)
	require.NoError(f.t, err)
	for _, info := range infos {
		if info.Epoch == UnknownEpoch {
			keys = append(keys, info.Key)
		}
	}
	return keys
}

func TestCatalogAndFilesOfDifferentAges(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		h := f.recordHistory()
		current := slices.Concat(h.kept, h.added)
		for _, test := range []struct {
			catalog, blobs         *vfs.MemFS
			present, lost, adopted []Key
		}{
			{catalog: vfs.NewMem(), blobs: h.after, present: current, lost: h.deleted, adopted: current},
			{catalog: h.before, blobs: h.after, present: current, lost: h.deleted, adopted: h.added},
			{
				catalog: h.after, blobs: h.before, present: slices.Concat(h.kept, h.deleted), lost: h.added,
				adopted: h.deleted,
			},
			{catalog: h.after, blobs: vfs.NewMem(), lost: current},
		} {
			f.restart(combineDisks(t, test.catalog, test.blobs))
			f.requireReconciliation(test.present, test.lost)
			require.ElementsMatch(t, test.adopted, f.listAdoptedBlobs())
			require.NoError(t, f.Delete(test.present))
			f.requireErasure()
			require.Zero(t, f.sumFileSizes())
			require.Zero(t, f.GetUsage())
		}
	})
}

func TestCrashBeforeEveryStepOfRescan(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		h := f.recordHistory()
		f.close()
		f.memory = combineDisks(t, h.before, h.after)
		var mu sync.Mutex
		var images []*vfs.MemFS
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite || op.Kind == errorfs.OpFileStat {
				mu.Lock()
				defer mu.Unlock()
				images = append(images, f.captureDisk())
				return f.db.LogData(nil, pebble.Sync)
			}
			return nil
		})
		f.open()
		f.requireErasure()
		require.Greater(t, len(images), 10)
		for _, image := range images {
			f.restart(image)
			f.requireReconciliation(slices.Concat(h.kept, h.added), h.deleted)
		}
	})
}

func TestStoreServesRequestsBeforeAdoptionEnds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		h := f.recordHistory()
		f.close()
		f.memory = combineDisks(t, h.before, h.after)
		f.setInterceptor(func(op errorfs.Op) error {
			isFileScan := op.Kind == errorfs.OpList && strings.Contains(op.Path, "files-")
			if isFileScan || op.Kind == errorfs.OpFileStat && strings.Contains(op.Path, segmentDirectory) {
				return errorfs.ErrInjected
			}
			return nil
		})
		f.open()
		for _, key := range slices.Concat(h.kept, h.added) {
			if _, err := f.memory.Stat(f.data.getFilePath(key)); err == nil {
				f.requireReadable(key)
			} else if err := f.CheckPresence(key); err != nil {
				require.ErrorIs(t, err, core.ErrUnavailable)
			}
		}
		for _, key := range h.deleted {
			require.Error(t, f.CheckPresence(key))
		}
		sealed := []Key{f.addBlob(largeSize), f.addBlob(smallSize)}
		time.Sleep(time.Minute)
		require.True(t, f.IsRescanning())

		f.restart(f.captureDisk())
		f.requireReadable(sealed...)
		f.requireReconciliation(slices.Concat(h.kept, h.added, sealed), h.deleted)
	})
}

func TestRowOfErasedRecordCountsAsMissing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		markers := f.addSegments(1)
		require.NoError(t, f.syncCatalog())
		before := f.captureDisk()
		require.NoError(t, f.Delete(markers))
		f.requireErasure()
		present := f.requireConsistent()
		f.restart(combineDisks(t, before, f.captureDisk()))
		f.requireReconciliation(present, markers)
	})
}

func TestRowInPaddingOfOldSegmentCountsAsMissing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		present := f.addBlobs(1, 10)
		before := f.captureDisk()
		lost := f.addBlobs(3, 10)
		require.NoError(t, f.syncCatalog())
		f.restart(combineDisks(t, f.captureDisk(), before))
		f.requireReconciliation(present, lost)
	})
}

func TestDamagedFileIsAdoptedAsCorrupt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := f.addBlob(largeSize)
		f.flipBit(key, largeSize+3*entrySize)
		f.restart(combineDisks(t, vfs.NewMem(), f.captureDisk()))
		require.ErrorIs(t, f.CheckPresence(key), core.ErrCorrupt)
		f.requireReadable(key)
	})
}

func TestRescanIgnoresRecordInsideBlob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		inner, data := f.generateBlob(100)
		data = append(header{key: inner, size: 100}.appendTo(nil), data...)
		outer := Key{Fingerprint: sha256.Sum256(data)}
		require.NoError(t, writeBlob(f.Store, outer, data))
		f.restart(combineDisks(t, vfs.NewMem(), f.captureDisk()))
		f.requireReconciliation([]Key{outer}, []Key{inner})
	})
}

func TestUnlinkRowOfVersion1RemovesNoFile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := f.addBlob(largeSize)
		require.NoError(t, f.updateRecords([]Key{key}, func(t *transaction, key Key, current record) {
			t.state.Version = 1
			t.replaceRecord(key, &current, nil)
			t.setRow(encodeRowKey(tableUnlink, key), nil)
		}))
		f.restart(f.memory)
		f.requireReconciliation([]Key{key}, nil)
		rows, err := f.listKeys(tableUnlink)
		require.NoError(t, err)
		require.Empty(t, rows)
	})
}
