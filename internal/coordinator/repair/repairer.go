// Package repair keeps every entry at its target scheme. It executes the plans of package redundancy: it
// encodes new content, replaces blobs that are damaged, unreachable or on departing nodes, and trims
// surplus ones.
//
// It follows safety rule 9. A copy or a fragment is a new pending blob, a blob is unlisted only while a
// freshly verified scheme or its own replacement remains, and every change is conditional on the exact
// list that was verified. Each index leader repairs its own shard, so many hosts share the work.
package repair

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

const (
	// maxBackgroundRepairs bounds the background repairs that one node directs at a time.
	maxBackgroundRepairs = 16
	// maxEncodings and maxRecodings do the same for the conversions of replicas and of codes.
	maxEncodings = 16
	maxRecodings = 8
)

// Config holds the dependencies of a Repairer.
type Config struct {
	Router  *routing.Router
	Content *content.Service
	Members core.Membership
	Logger  *slog.Logger
	// BlockSize is that of the blob stores.
	BlockSize int
}

// Repairer directs the repairs of one node.
type Repairer struct {
	*redundancy.TopologyCache
	Progress Progress

	config Config
	index  *index.Client
	epochs *core.EpochClock

	backgroundSlots              prioritySlots
	encodingSlots, recodingSlots *semaphore.Weighted

	// active has the core.Fingerprint of each background repair in progress.
	active             sync.Map
	conversionFailures *conversionFailures
	// isPassFailing holds from a failed repair of a batch until a successful one. Each retry would otherwise
	// prefetch all sources again.
	isPassFailing atomic.Bool
	// measurements maps the *shard.Leader of each led index shard to its last measurement.
	measurements sync.Map
	// oldestEpochs maps the *converter of replicas of each led index shard to the lowest commit epoch of its backlog.
	oldestEpochs sync.Map
	// farBehindCount is the number of those converters that are far behind.
	farBehindCount atomic.Int64
	// urgentJobs passes on-demand repairs to a leader's task, which owns their goroutines.
	urgentJobs chan *job

	mu   sync.Mutex
	jobs map[core.Fingerprint]*job
}

// New returns a Repairer.
func New(config Config) *Repairer {
	return &Repairer{
		config: config, index: index.NewClient(config.Router), epochs: config.Router.Endpoint().Epochs(),
		TopologyCache:      redundancy.NewTopologyCache(config.Members, config.BlockSize),
		backgroundSlots:    prioritySlots{freeCount: maxBackgroundRepairs},
		encodingSlots:      semaphore.NewWeighted(maxEncodings),
		recodingSlots:      semaphore.NewWeighted(maxRecodings),
		conversionFailures: newConversionFailures(),
		urgentJobs:         make(chan *job),
		jobs:               map[core.Fingerprint]*job{},
	}
}

// ListTasks returns the tasks of an index leader.
func (r *Repairer) ListTasks() []multiraft.Task {
	return []multiraft.Task{
		r.runUrgentJobs, r.evacuateNodes, r.repairRequested, r.convertReplicas, r.convertCodes, r.watchHealth,
	}
}

// countFailure reports whether err, the result of a background repair, is a failure, and counts it if so.
func (r *Repairer) countFailure(ctx context.Context, err error) bool {
	isFailure := err != nil && ctx.Err() == nil && !errors.Is(err, errDeferred)
	if isFailure {
		r.Progress.countFailure(err)
	}
	return isFailure
}

func waitForChange(ctx context.Context, membersChanged, shardChanged <-chan struct{}) {
	select {
	case <-membersChanged:
	case <-shardChanged:
	case <-ctx.Done():
	}
}
