package blob

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// compactionDelay lets a burst of deletions finish before its survivors are copied.
	compactionDelay      = time.Second
	compactionRetryDelay = 10 * time.Second

	// A segment is compacted at highGarbageRatio. While the store's garbage exceeds
	// storeGarbageRatio of its content, a segment is compacted at lowGarbageRatio.
	highGarbageRatio  = 0.5
	lowGarbageRatio   = 0.06
	storeGarbageRatio = 0.015

	// Residual garbage, which is below these ratios, costs many copied bytes per freed byte. After
	// each compaction of it the store waits residualDelay, and residualDelayPerSegment for each
	// SegmentSize bytes copied. See journal/residual-garbage.md.
	residualDelay           = 10 * time.Second
	residualDelayPerSegment = 5 * time.Minute

	// The output of a compaction is a fragment if it is below SegmentSize/fragmentDivisor.
	fragmentDivisor = 16
)

func (u segmentUsage) getGarbageRatio() float64 {
	return float64(u.GarbageBytes) / float64(u.GarbageBytes+u.LiveBytes)
}

func (s *Store) runCompactor(ctx context.Context) {
	residualTimer := time.NewTimer(residualDelay)
	defer residualTimer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.compactionTrigger:
			s.compactExcessGarbage(ctx)
		case <-residualTimer.C:
			residualTimer.Reset(residualDelay + s.compactResidualGarbage())
		}
	}
}

// compactExcessGarbage compacts until every segment is below the garbage threshold.
func (s *Store) compactExcessGarbage(ctx context.Context) {
	for delay := compactionDelay; core.Sleep(ctx, delay); {
		start, threshold := time.Now(), highGarbageRatio
		if totals := s.getState().Totals; float64(totals.GarbageBytes) > storeGarbageRatio*float64(totals.ContentBytes) {
			threshold = lowGarbageRatio
		}
		removedCount, _, err := s.compactSegments(threshold)
		delay = time.Since(start) // leaves at least half of the disk's time to clients
		if err != nil {
			s.config.Logger.Warn("segment compaction failed", "error", err)
			delay = compactionRetryDelay
		} else if removedCount == 0 {
			return
		}
	}
}

// compactResidualGarbage runs one compaction without a threshold, and returns the delay for its copy.
func (s *Store) compactResidualGarbage() time.Duration {
	if s.getState().Totals.GarbageBytes == 0 {
		return 0
	}
	_, liveBytes, err := s.compactSegments(0)
	if err != nil {
		s.config.Logger.Warn("compaction of residual garbage failed", "error", err)
		return 0
	}
	return time.Duration(float64(residualDelayPerSegment) * float64(liveBytes) / float64(s.config.SegmentSize))
}

// planCompaction selects segments with a garbage ratio of at least threshold, whose live records fit
// into one segment and into half of the free space. That includes the reserve, so compaction
// proceeds on a disk that refuses new blobs. Fragments join any compaction that has an output, because
// each occasional delete would otherwise leave one more file.
func (s *Store) planCompaction(threshold float64) (sources []uint64, outputSize int64, _ error) {
	availableBytes := int64(math.MaxInt64)
	if disk, err := s.fs.GetDiskUsage(s.config.Directory); err == nil {
		availableBytes = int64(disk.AvailBytes / 2)
	}
	s.mu.Lock()
	candidates, hasGarbage := map[uint64]segmentUsage{}, false
	for segment, usage := range s.segments {
		if usage.GarbageBytes > 0 && usage.getGarbageRatio() >= threshold {
			candidates[segment], hasGarbage = usage, true
		} else if segment%2 == compactedSegment && usage.GarbageBytes == 0 && usage.LiveBytes < s.config.SegmentSize/fragmentDivisor {
			candidates[segment] = usage
		}
	}
	s.mu.Unlock()

	for _, segment := range slices.SortedFunc(maps.Keys(candidates), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(candidates[b].getGarbageRatio(), candidates[a].getGarbageRatio()), cmp.Compare(a, b))
	}) {
		if candidates[segment].GarbageBytes == 0 && outputSize == 0 {
			break // only fragments remain
		}
		size := outputSize + candidates[segment].LiveBytes
		if size <= availableBytes && (size <= s.config.SegmentSize || len(sources) == 0) {
			sources, outputSize = append(sources, segment), size
		}
	}
	if len(sources) == 0 && hasGarbage {
		return nil, 0, fmt.Errorf("%w: the live records of no segment fit into %d bytes", core.ErrNoSpace, availableBytes)
	}
	return sources, outputSize, nil
}
