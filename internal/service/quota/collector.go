package quota

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// measureTimeout keeps an unavailable shard from delaying the quotas of other prefixes for long.
const measureTimeout = 800 * time.Millisecond

// collector measures the prefixes for the Guards of all nodes, while this node leads the first namespace shard.
type collector struct {
	*Guard
	measurements *rounds
	latest       atomic.Pointer[measurement]
	// isLatestCurrent means that runRefreshes renews latest in each pollInterval.
	isLatestCurrent atomic.Bool
	// cache is replaced after each leadership, because the next collector gets the reports of the changes.
	cache atomic.Pointer[namespace.UsageCache]

	pendingMu sync.Mutex
	// pending joins the requests since the start of the last round.
	pending pollRequest
}

// RegisterCollector makes machine, that of the namespace, measure the prefixes for the Guards of all nodes.
func (g *Guard) RegisterCollector(machine *multiraft.HostedMachine) {
	c := &collector{Guard: g}
	c.measurements = newRounds(measureTimeout, c.measurePrefixes)
	c.cache.Store(g.namespace.NewUsageCache())
	pollQuery.Handle(machine.Machine, c.servePoll)
	measureQuery.Handle(machine.Machine,
		func(ctx context.Context, reader *fsm.Reader, key shard.Key, _ *codec.Empty) (measurement, error) {
			return c.servePoll(ctx, reader, key, &pollRequest{ExactPrefixes: g.listQuotaPrefixes()})
		})
	machine.Tasks = append(machine.Tasks, func(ctx context.Context, leader *multiraft.Leader) {
		if leader.GetStatus().Descriptor.Start == "" {
			c.runRefreshes(ctx)
		}
	})
}

// runRefreshes keeps latest current for one leadership.
func (c *collector) runRefreshes(ctx context.Context) {
	for core.Sleep(ctx, pollInterval) {
		c.isLatestCurrent.Store(len(c.listQuotaPrefixes()) > 0 && c.measurements.awaitRound(ctx) == nil)
	}
	c.isLatestCurrent.Store(false)
	c.cache.Store(c.namespace.NewUsageCache())
}

func (g *Guard) listQuotaPrefixes() (prefixes []core.Path) {
	for _, policy := range g.listPolicies().Select((*core.Policy).HasQuota) {
		prefixes = append(prefixes, policy.Prefix)
	}
	return prefixes
}

func (c *collector) servePoll(ctx context.Context, _ *fsm.Reader, _ shard.Key, request *pollRequest) (measurement, error) {
	// A poll that waited for a round would be late, and its router would have all followers check this node.
	if len(request.ExactPrefixes)+len(request.ChangedPaths) == 0 && c.isLatestCurrent.Load() {
		return *c.latest.Load(), nil
	}
	c.pendingMu.Lock()
	c.pending.ExactPrefixes = append(c.pending.ExactPrefixes, request.ExactPrefixes...)
	c.pending.ChangedPaths = append(c.pending.ChangedPaths, request.ChangedPaths...)
	c.pendingMu.Unlock()
	if err := c.measurements.awaitRound(ctx); err != nil {
		return measurement{}, err
	}
	return *c.latest.Load(), nil
}

// measurePrefixes omits a prefix with an unavailable shard, which the status reports.
func (c *collector) measurePrefixes(ctx context.Context) {
	c.pendingMu.Lock()
	requested := c.pending
	c.pending = pollRequest{}
	c.pendingMu.Unlock()
	slices.Sort(requested.ExactPrefixes)
	totals := c.cache.Load().Measure(ctx, c.listQuotaPrefixes(), slices.Compact(requested.ExactPrefixes), requested.ChangedPaths)
	measured := &measurement{BytesByPrefix: map[string]int64{}, UploadBytesByPrefix: map[string]int64{}}
	for prefix, total := range totals {
		measured.BytesByPrefix[string(prefix)] = total.LogicalBytes
		measured.UploadBytesByPrefix[string(prefix)] = total.UploadBytes
	}
	c.latest.Store(measured)
}
