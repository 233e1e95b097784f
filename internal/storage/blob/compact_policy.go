package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// compactionDelay lets a burst of deletions finish before its survivors are copied.
	compactionDelay      = time.Second
	compactionRetryDelay = 10 * time.Second

	// While the store's slack exceeds maxStoreSlackRatio of its content, the segments with the most
	// slack are compacted, down to minSegmentSlackRatio. With their headers, blobs of 1 KiB then
	// occupy less than 1.1 times their size. See journal/erasure-in-place.md.
	maxStoreSlackRatio   = 0.025
	minSegmentSlackRatio = 0.02

	// The output of a compaction is a fragment if it is below SegmentSize/fragmentDivisor.
	fragmentDivisor = 16
)

// getLiveRatio returns the share of the segment's allocated bytes that a compaction would copy.
func (u segmentUsage) getLiveRatio() float64 {
	return float64(u.LiveBytes) / float64(max(u.LiveBytes+u.GarbageBytes+u.SlackBytes, 1))
}

// needsCompaction reports whether the segment has garbage that cannot be erased in place, or a copy
// would write no more bytes than were deleted.
func (u segmentUsage) needsCompaction() bool {
	return u.GarbageBytes > u.QueuedBytes || u.GarbageBytes+u.SlackBytes+u.HoleBytes >= u.LiveBytes
}

func (u segmentUsage) hasExcessSlack() bool {
	return float64(u.SlackBytes) > minSegmentSlackRatio*float64(u.LiveBytes)
}

func (s *Store) runCompactor(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.compactionTrigger:
		}
		for delay, isFinished := compactionDelay, false; !isFinished && core.Sleep(ctx, delay); {
			start := time.Now()
			removedCount, err := s.collectGarbage(ctx)
			switch {
			case err != nil && ctx.Err() == nil:
				s.config.Logger.Warn("erasure or compaction of segments failed", "error", err)
				delay = compactionRetryDelay
			case removedCount > 0:
				delay = time.Since(start) // leaves at least half of the disk's time to clients
			default:
				delay, isFinished = compactionDelay, s.getState().Totals.GarbageBytes == 0
			}
		}
	}
}

// collectGarbage runs one round of compaction and erasure, and returns the number of removed segments.
// A round copies at most one segment's worth of records, so a backlog of copying delays no erasure.
func (s *Store) collectGarbage(ctx context.Context) (removedCount int, err error) {
	removedCount, compactionErr := s.compactSegments(ctx, segmentUsage.needsCompaction)
	erasureErr := s.eraseSegments(ctx, s.listSegments(func(usage segmentUsage) bool {
		// Erasing a segment that awaits compaction is wasted work, unless a full disk prevents compaction.
		return usage.QueuedBytes > 0 && (compactionErr != nil || !usage.needsCompaction())
	}))
	if err := errors.Join(compactionErr, erasureErr); err != nil || removedCount > 0 {
		return removedCount, err
	}
	totals := s.getState().Totals
	hasExcessSlack := float64(totals.SlackBytes) > maxStoreSlackRatio*float64(totals.ContentBytes)
	return s.compactSegments(ctx, func(usage segmentUsage) bool {
		return usage.awaitsCompression() || hasExcessSlack && usage.hasExcessSlack()
	})
}

// planCompaction selects segments that satisfy isDue, and whose live records fit
// into one segment and into half of the free space. That includes the reserve, so compaction
// proceeds on a disk that refuses new blobs. Fragments join any compaction that has an output, because
// each occasional delete would otherwise leave one more file.
func (s *Store) planCompaction(isDue func(segmentUsage) bool) (sources []uint64, _ error) {
	availableBytes := int64(math.MaxInt64)
	if disk, err := s.fs.GetDiskUsage(s.config.Directory); err == nil {
		availableBytes = int64(disk.AvailBytes / 2)
	}
	var due, fragments []uint64
	usages := map[uint64]segmentUsage{}
	s.mu.Lock()
	for segment, usage := range s.segments {
		if isDue(usage) {
			due, usages[segment] = append(due, segment), usage
		} else if segment%2 == compactedSegment && usage.LiveBytes < s.config.SegmentSize/fragmentDivisor {
			fragments, usages[segment] = append(fragments, segment), usage
		}
	}
	s.mu.Unlock()

	var outputSize int64
	addSources := func(segments []uint64) {
		slices.SortFunc(segments, func(a, b uint64) int {
			return cmp.Or(cmp.Compare(usages[a].getLiveRatio(), usages[b].getLiveRatio()), cmp.Compare(a, b))
		})
		for _, segment := range segments {
			size := outputSize + usages[segment].LiveBytes
			if size <= availableBytes && (size <= s.config.SegmentSize || len(sources) == 0) {
				sources, outputSize = append(sources, segment), size
			}
		}
	}
	if addSources(due); outputSize > 0 {
		addSources(fragments)
	}
	if len(sources) == 0 && len(due) > 0 {
		return nil, fmt.Errorf("%w: the live records of no segment fit into %d bytes", core.ErrNoSpace, availableBytes)
	}
	return sources, nil
}
