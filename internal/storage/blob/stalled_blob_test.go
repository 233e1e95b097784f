package blob

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestVerifyingAuditContinuesAfterAStalledBlob(t *testing.T) {
	kinds := map[string]errorfs.OpKind{"stat": errorfs.OpStat, "open": errorfs.OpOpen, "read": errorfs.OpFileReadAt}
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				stalled, damaged := f.addBlob(largeSize), f.addBlob(smallSize) // Files are audited before segments.
				f.flipBit(damaged, 0)
				resume := f.hangOperations(stalled, kind)
				defer resume()
				report := f.requireAuditReport(true)
				require.EqualValues(t, 2, report.CorruptBlobs)
				require.Contains(t, report.Examples, "a read of blob "+stalled.String()+" has not returned within 30s")
				resume()
				time.Sleep(time.Second)
				require.EqualValues(t, 1, f.requireAuditReport(true).CorruptBlobs)
			})
		})
	}
}

// hangOperations blocks each operation of kind on the file of the blob of key, until resume is called.
func (f *fixture) hangOperations(key Key, kind errorfs.OpKind) (resume func()) {
	path, _ := f.locateBlob(key)
	ctx, resume := context.WithCancel(f.t.Context())
	f.setInterceptor(func(op errorfs.Op) error {
		if op.Kind == kind && op.Path == path {
			<-ctx.Done()
		}
		return nil
	})
	return resume
}

// requireAuditReport returns the report of an audit that must succeed within a minute.
func (f *fixture) requireAuditReport(verifiesBytes bool) (report AuditReport) {
	result := make(chan error, 1)
	go func() {
		var err error
		report, err = f.Audit(f.t.Context(), verifiesBytes)
		result <- err
	}()
	time.Sleep(time.Minute)
	require.Len(f.t, result, 1, "the audit has not returned")
	require.NoError(f.t, <-result)
	return report
}

func TestVerifyingAuditReportsAFragmentWhoseTrailerHangs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		defer f.hangOperations(f.addFragment(largeSize), errorfs.OpFileReadAt)()
		require.EqualValues(t, 1, f.requireAuditReport(true).CorruptBlobs)
	})
}

func TestAuditEndsIfAllReadsHang(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		defer f.hangOperations(f.addBlobs(maxAuditStalls+1, smallSize)[0], errorfs.OpFileReadAt)()
		_, err := f.Audit(t.Context(), true)
		require.ErrorContains(t, err, "has not returned")
	})
}

func TestStalledBlobDelaysOnlyTheCompactionOfItsSegment(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(testSegmentSize/smallSize+10, smallSize)
		stalled, other := keys[0], keys[len(keys)-1]
		getPath := func(key Key) string {
			path, _ := f.locateBlob(key)
			return path
		}
		stalledPath, otherPath := getPath(stalled), getPath(other)
		require.NotEqual(t, stalledPath, otherPath)
		func() {
			defer f.hangReads(stalled)()
			require.NoError(t, f.Delete(keys[1:len(keys)-1]))
			time.Sleep(time.Minute)
			require.NotEqual(t, otherPath, getPath(other))
			require.Zero(t, f.GetUsage().GarbageBytes)
		}()
		f.requireErasure()
		require.NotEqual(t, stalledPath, getPath(stalled))
		f.requireReadable(stalled, other)
	})
}

// fsck asks for the presence of each blob after the audit, and waits less than backgroundReadTimeout for the answer.
func TestPresenceCheckDoesNotRepeatAStalledStat(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := f.addBlob(largeSize)
		func() {
			defer f.hangOperations(key, errorfs.OpStat)()
			require.EqualValues(t, 1, f.requireAuditReport(false).CorruptBlobs)
			start := time.Now()
			require.ErrorIs(t, f.CheckPresence(key), errStalled)
			require.Zero(t, time.Since(start))
		}()
		time.Sleep(time.Second)
		require.NoError(t, f.CheckPresence(key))
	})
}

func TestReadThatAlwaysOutlastsItsTimeoutStopsNoOtherCompaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(testSegmentSize/smallSize+10, smallSize)
		slowPath, _ := f.locateBlob(keys[0])
		otherPath, _ := f.locateBlob(keys[len(keys)-1])
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == slowPath {
				time.Sleep(backgroundReadTimeout + 5*time.Second)
			}
			return nil
		})
		require.NoError(t, f.Delete(keys[1:len(keys)-1]))
		time.Sleep(3 * time.Minute)
		f.setInterceptor(nil)
		path, _ := f.locateBlob(keys[len(keys)-1])
		time.Sleep(time.Minute) // The last slow read ends.
		require.NotEqual(t, otherPath, path)
	})
}

// The read in each slow segment returns while the compaction waits for that in the other.
func TestTwoSlowSegmentsStopNoOtherCompaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(2*testSegmentSize/smallSize+10, smallSize)
		last := keys[len(keys)-1]
		otherPath, _ := f.locateBlob(last)
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path < otherPath && strings.Contains(op.Path, segmentDirectory) {
				time.Sleep(backgroundReadTimeout + 5*time.Second)
			}
			return nil
		})
		require.NoError(t, f.Delete(slices.Concat(keys[1:len(keys)*2/3], keys[len(keys)*2/3+1:len(keys)-1])))
		time.Sleep(3 * time.Minute)
		f.setInterceptor(nil)
		path, _ := f.locateBlob(last)
		time.Sleep(time.Minute) // The last slow read ends.
		require.NotEqual(t, otherPath, path)
	})
}
