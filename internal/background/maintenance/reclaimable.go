package maintenance

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// measurementSpacing is the time between two measurements of a shard, as a multiple of the duration
// of one. It bounds their cost to 0.5% of a core.
const measurementSpacing = 200

// GetReclaimableBytes returns the size of the content without refs in the shards that this node leads.
func (s *Service) GetReclaimableBytes() int64 { return s.reclaimableBytes.Load() }

// measureReclaimableBytes is the task that keeps an index shard's part of GetReclaimableBytes current.
func (s *Service) measureReclaimableBytes(ctx context.Context, leader *multiraft.Leader) {
	var reportedBytes int64
	for ctx.Err() == nil {
		changed, start := leader.Changed(), time.Now()
		byteCount, err := index.MeasureUnreferencedBytes(leader)
		if err == nil {
			s.reclaimableBytes.Add(byteCount - reportedBytes)
			reportedBytes = byteCount
		}
		core.Sleep(ctx, max(time.Second, s.epochs.Interval()/2, measurementSpacing*time.Since(start)))
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	s.reclaimableBytes.Add(-reportedBytes)
}
