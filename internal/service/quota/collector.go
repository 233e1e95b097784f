package quota

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// measureTimeout keeps an unavailable shard from delaying the quotas of other prefixes for long.
const measureTimeout = 800 * time.Millisecond

// RegisterCollector makes machine, that of the namespace, measure the prefixes for the Guards of all nodes.
func (g *Guard) RegisterCollector(machine *fsm.Machine) {
	var latest atomic.Pointer[measurement]
	measurements := newRounds(measureTimeout, func(ctx context.Context) {
		// The status reports an unavailable shard.
		totals, _ := g.namespace.MeasureQuotas(ctx, g.listPolicies().Select((*core.Policy).HasQuota))
		measured := &measurement{BytesByPrefix: map[string]int64{}, UploadBytesByPrefix: map[string]int64{}}
		for prefix, total := range totals {
			measured.BytesByPrefix[string(prefix)] = total.LogicalBytes
			measured.UploadBytesByPrefix[string(prefix)] = total.UploadBytes
		}
		latest.Store(measured)
	})
	measureQuery.Handle(machine,
		func(ctx context.Context, _ *fsm.Reader, _ shard.Key, _ *codec.Empty) (measurement, error) {
			if err := measurements.awaitRound(ctx); err != nil {
				return measurement{}, err
			}
			return *latest.Load(), nil
		})
}
