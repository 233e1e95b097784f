package blob

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestBatchOfProbesMeasuresEachFileOnce(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		small, file := f.addBlobs(20, smallSize), f.addBlob(largeSize)
		keys := slices.Concat(small, f.addPackedBlobs(20), []Key{file})
		var operationCount atomic.Int64
		f.setInterceptor(func(errorfs.Op) error {
			operationCount.Add(1)
			return nil
		})
		require.NoError(t, errors.Join(f.CheckPresences(keys, time.Second)...))
		require.EqualValues(t, 3, operationCount.Load())

		f.setInterceptor(nil)
		path, offset := f.locateBlob(small[10])
		f.writeFile(path, f.readFile(path)[:offset])
		require.NoError(t, f.memory.Remove(f.data.getFilePath(file)))
		unknown, _ := f.generateBlob(1)
		keys = append(keys, unknown)
		for index, err := range f.CheckPresences(keys, time.Second) {
			require.Equal(t, index >= 10 && index < 20 || index >= 40, IsLost(err), "blob %d: %v", index, err)
		}
	})
}

func TestHungDiskWithholdsNoOtherPresence(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		all, onDiskA := f.addMovedBlobs()
		resumed := make(chan struct{})
		defer close(resumed)
		f.interceptDiskA(func(errorfs.Op) error {
			<-resumed
			return nil
		})
		for _, expected := range []error{core.ErrUnavailable, core.ErrContentMissing} {
			for index, err := range f.CheckPresences(all, time.Second) {
				if slices.Contains(onDiskA, all[index]) {
					require.ErrorIs(t, err, expected)
				} else {
					require.NoError(t, err)
				}
			}
			time.Sleep(time.Minute) // The disk goes offline.
		}
	})
}
