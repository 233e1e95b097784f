// Package balance decides where shards are replicated, who leads them, and when they split and merge.
//
// There is no central scheduler. The leader of each shard plans for that shard alone, from its
// node's mirror of the control state, so repairs continue while the control shard has no quorum.
// The planners (plan.go, resize.go, hot_node.go, split_key.go) do no I/O; task.go executes what they return.
// Each node also watches the load of the shards that it leads (monitor.go), and directs their tasks.
package balance

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// The least number of voters of a shard, if the cluster has that many hosts. voter_count.go adds to it.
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
	// SplitRate is the number of operations per second above which a shard splits even if its node is not hot.
	SplitRate float64
	// LargeClusterHosts is the host count from which shards survive the loss of two hosts.
	LargeClusterHosts int
	// CheckInterval is the period of the checks for a split by size and for a merge (10 s).
	CheckInterval time.Duration
	// LearnerTimeout is how long a learner may take to catch up (1 minute). It doubles on each expiry.
	LearnerTimeout time.Duration
}

// Config configures a Balancer.
type Config struct {
	Thresholds
	Endpoint *rpc.Endpoint
	Mirror   *control.Mirror
	Control  *control.Service
	Logger   *slog.Logger
	// MeasureCPUTime, if not nil, returns the total of the process.
	MeasureCPUTime func() time.Duration
}

// Balancer balances the shards that one node leads. It is safe for concurrent use.
type Balancer struct {
	config    Config
	summaries summaryCache

	mu sync.Mutex
	// shards, windows and busyStarts are the state of monitor.go.
	shards  map[*multiraft.Leader]*trackedShard
	windows []nodeLoad
	// busyStarts holds the first keys of the busy shards that the node's last splits create.
	busyStarts map[shardStart]bool
}

// New returns a Balancer, which answers its peers at once.
func New(config Config) *Balancer {
	config.SplitRows = cmp.Or(config.SplitRows, DefaultSplitRows)
	config.SplitRate = cmp.Or(config.SplitRate, DefaultSplitRate)
	config.LargeClusterHosts = cmp.Or(config.LargeClusterHosts, DefaultLargeClusterHosts)
	config.CheckInterval = cmp.Or(config.CheckInterval, 10*time.Second)
	config.LearnerTimeout = cmp.Or(config.LearnerTimeout, time.Minute)
	b := &Balancer{config: config, shards: map[*multiraft.Leader]*trackedShard{}, busyStarts: map[shardStart]bool{}}
	loadMethod.Handle(config.Endpoint, b.serveLoad)
	return b
}

// RunTask is the multiraft.Task of the leader of every shard.
func (b *Balancer) RunTask(ctx context.Context, leader *multiraft.Leader) {
	thresholds, descriptor := b.config.Thresholds, leader.GetStatus().Descriptor
	t := &task{
		Thresholds: thresholds, balancer: b, mirror: b.config.Mirror, leader: leader,
		unpublished: make(chan control.DirectoryEntry, 1), startedAt: time.Now(),
		resizer: resizePlanner{Thresholds: thresholds, operationCount: leader.CountOperations()},
	}
	t.startMeasurement()
	t.resizer.SplitRows = computeSplitRows(&descriptor, thresholds.SplitRows)
	t.directives, t.resizer.isBusy = b.trackShard(leader)
	defer b.untrackShard(leader)
	// Publication has its own goroutine, because it blocks while control has no quorum.
	var publisher sync.WaitGroup
	publisher.Go(func() {
		var published control.DirectoryEntry
		var publishedAt time.Time
		for entry := range t.unpublished {
			if isSameEntry(&entry, &published) && time.Since(publishedAt) < thresholds.CheckInterval {
				continue // only the mirror is behind, and repeats would add to its backlog
			}
			err := b.config.Control.Publish(ctx, entry)
			if leader.LogFailure(ctx, "publish the descriptor", err); err == nil {
				published, publishedAt = entry, time.Now()
			}
		}
	})
	t.runSteps(ctx)
	close(t.unpublished)
	publisher.Wait()
}
