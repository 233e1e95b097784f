package blob

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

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

	// Residual garbage, which is below these ratios, costs many copied bytes per freed byte. A pass
	// over it starts every residualInterval, and takes residualTimePerSegment to copy SegmentSize
	// bytes. They set the delete rate up to which P5 holds: see journal/residual-garbage.md.
	residualInterval       = 30 * time.Second
	residualTimePerSegment = 2 * time.Second

	// The output of a compaction is a fragment if it is below SegmentSize/fragmentDivisor.
	fragmentDivisor = 16
)

func (u segmentUsage) getGarbageRatio() float64 {
	return float64(u.GarbageBytes) / float64(u.GarbageBytes+u.LiveBytes)
}

// compactionPolicy selects the sources of a compaction, and limits its rate in bytes per second.
type compactionPolicy struct {
	isDue   func(segment uint64, usage segmentUsage) bool
	limiter *rate.Limiter
}

func (s *Store) runCompactor(ctx context.Context) {
	ticker := time.NewTicker(residualInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.compactionTrigger:
			s.compactExcessGarbage(ctx, compactionDelay)
		case <-ticker.C:
			s.compactResidualGarbage(ctx)
		}
	}
}

// compactExcessGarbage waits for delay, then compacts until every segment is below the garbage threshold.
func (s *Store) compactExcessGarbage(ctx context.Context, delay time.Duration) {
	for core.Sleep(ctx, delay) {
		start, threshold := time.Now(), highGarbageRatio
		if totals := s.getState().Totals; float64(totals.GarbageBytes) > storeGarbageRatio*float64(totals.ContentBytes) {
			threshold = lowGarbageRatio
		}
		removedCount, err := s.compactSegments(ctx, compactionPolicy{
			isDue:   func(_ uint64, usage segmentUsage) bool { return usage.getGarbageRatio() >= threshold },
			limiter: rate.NewLimiter(rate.Inf, 0),
		})
		delay = time.Since(start) // leaves at least half of the disk's time to clients
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("segment compaction failed", "error", err)
			delay = compactionRetryDelay
		} else if removedCount == 0 {
			return
		}
	}
}

// compactResidualGarbage compacts the segments that have garbage now. Other segments wait for the
// next pass, so later deletes cannot starve a segment with a low garbage ratio.
func (s *Store) compactResidualGarbage(ctx context.Context) {
	if s.getState().Totals.GarbageBytes == 0 {
		return
	}
	s.mu.Lock()
	snapshot := maps.Clone(s.segments)
	s.mu.Unlock()
	policy := compactionPolicy{
		isDue:   func(segment uint64, _ segmentUsage) bool { return snapshot[segment].GarbageBytes > 0 },
		limiter: rate.NewLimiter(rate.Limit(s.config.SegmentSize)*rate.Every(residualTimePerSegment), headerSize+s.config.BlockSize),
	}
	for ctx.Err() == nil {
		removedCount, err := s.compactSegments(ctx, policy)
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("compaction of residual garbage failed", "error", err)
		}
		if removedCount == 0 {
			return
		}
		s.compactExcessGarbage(ctx, 0) // A pass can take minutes, and a full disk must not wait for its end.
	}
}

// planCompaction selects segments with garbage that are due under policy, whose live records fit
// into one segment and into half of the free space. That includes the reserve, so compaction
// proceeds on a disk that refuses new blobs. Fragments join any compaction that has an output, because
// each occasional delete would otherwise leave one more file.
func (s *Store) planCompaction(policy compactionPolicy) (sources []uint64, _ error) {
	availableBytes := int64(math.MaxInt64)
	if disk, err := s.fs.GetDiskUsage(s.config.Directory); err == nil {
		availableBytes = int64(disk.AvailBytes / 2)
	}
	s.mu.Lock()
	candidates, hasGarbage := map[uint64]segmentUsage{}, false
	for segment, usage := range s.segments {
		if usage.GarbageBytes > 0 && policy.isDue(segment, usage) {
			candidates[segment], hasGarbage = usage, true
		} else if segment%2 == compactedSegment && usage.GarbageBytes == 0 && usage.LiveBytes < s.config.SegmentSize/fragmentDivisor {
			candidates[segment] = usage
		}
	}
	s.mu.Unlock()

	var outputSize int64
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
		return nil, fmt.Errorf("%w: the live records of no segment fit into %d bytes", core.ErrNoSpace, availableBytes)
	}
	return sources, nil
}
