// Package balance decides where shards are replicated, who leads them, and when they split and merge.
//
// There is no central scheduler. The leader of each shard plans for that shard alone, from its
// node's mirror of the control state, so repairs continue while the control shard has no quorum.
// The planners (plan.go, resize.go) do no I/O; task.go executes what they return.
package balance

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// The number of voters of a shard, if the cluster has that many hosts.
const (
	SmallClusterVoters = 3
	largeClusterVoters = 5
)

// The defaults of Thresholds.
const (
	DefaultSplitRows         = 1_000_000
	DefaultSplitRate         = 5000
	DefaultLargeClusterHosts = 8
)

// Thresholds tunes the balancer. A zero value selects its default.
type Thresholds struct {
	// SplitRows is the size above which a shard splits.
	SplitRows int64
	// SplitRate is the number of operations per second above which a shard splits.
	SplitRate float64
	// LargeClusterHosts is the host count from which shards have 5 voters.
	LargeClusterHosts int
	// CheckInterval is the period over which size and load are measured (10 s).
	CheckInterval time.Duration
	// LearnerTimeout is how long a learner may take to catch up (1 minute). It doubles on each expiry.
	LearnerTimeout time.Duration
}

// NewTask returns the Task that runs on the leader of every shard.
func NewTask(mirror *control.Mirror, service *control.Service, thresholds Thresholds) multiraft.Task {
	thresholds.SplitRows = cmp.Or(thresholds.SplitRows, DefaultSplitRows)
	thresholds.SplitRate = cmp.Or(thresholds.SplitRate, DefaultSplitRate)
	thresholds.LargeClusterHosts = cmp.Or(thresholds.LargeClusterHosts, DefaultLargeClusterHosts)
	thresholds.CheckInterval = cmp.Or(thresholds.CheckInterval, 10*time.Second)
	thresholds.LearnerTimeout = cmp.Or(thresholds.LearnerTimeout, time.Minute)
	summaries := new(summaryCache)
	return func(ctx context.Context, leader *multiraft.Leader) {
		t := &task{
			Thresholds: thresholds, mirror: mirror, leader: leader, unpublished: make(chan control.DirectoryEntry, 1),
			resizer:   resizePlanner{Thresholds: thresholds, operationCount: leader.GetLoad().OperationCount},
			summaries: summaries,
		}
		t.startMeasurement()
		descriptor := leader.GetStatus().Descriptor
		t.resizer.SplitRows = computeSplitRows(&descriptor, thresholds.SplitRows)
		t.resizer.isBusy = mirror.GetDirectoryEntry(descriptor.Kind, descriptor.Start).IsBusy
		// Publication has its own goroutine, because it blocks while control has no quorum.
		var publisher sync.WaitGroup
		publisher.Go(func() {
			var published control.DirectoryEntry
			var publishedAt time.Time
			for entry := range t.unpublished {
				if isSameEntry(&entry, &published) && time.Since(publishedAt) < thresholds.CheckInterval {
					continue // only the mirror is behind, and repeats would add to its backlog
				}
				err := service.Publish(ctx, entry)
				if leader.LogFailure(ctx, "publish the descriptor", err); err == nil {
					published, publishedAt = entry, time.Now()
				}
			}
		})
		t.runSteps(ctx)
		close(t.unpublished)
		publisher.Wait()
	}
}
