// Package maintenance runs the background half of the protocol: it resolves pending blobs,
// delivers the outboxes, reclaims unreferenced content, reconciles a node's disk with the index, finds
// misplaced replicas and evens out disk usage.
//
// Removal goes top-down (link, ref, entry, blob), and each step follows a committed log entry of
// the shard above. A shard that is missing, slow or failing therefore never causes a removal.
package maintenance

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/coordinator/repair"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// pendingEpochCount is the number of whole epochs after which a new blob is looked up.
	pendingEpochCount = 1
	batchSize         = 256
	// auditPause separates the batches of an audit.
	auditPause = 20 * time.Millisecond
)

// Config configures a Service.
type Config struct {
	DB        *pebble.DB
	Router    *routing.Router
	Blobs     *blob.Store
	Content   *content.Service
	Members   core.Membership
	Repairer  *repair.Repairer
	Trees     *trees.Coordinator
	Watermark *watermark.Tracker
	Logger    *slog.Logger
	// ReclaimDelay is how long content without refs stays linkable, rounded up to whole epochs.
	ReclaimDelay time.Duration
	// AuditInterval is the mean time between audits of the refs and confirmed blobs (24 hours).
	AuditInterval time.Duration
	// AuditsPerScrub is the number of audits of which one reads all rows (30).
	AuditsPerScrub int
	// RefreshMembers returns once Members has every change that preceded the call.
	RefreshMembers func(context.Context) error
	// CountDomainChanges returns how often a member has changed its host or zone.
	CountDomainChanges func(core.NodeID) uint64
	// IsReclaimSuspended stops the removal of refs, entries and blobs while it returns true.
	IsReclaimSuspended func() bool
	// GetSuspensionVersion reveals a suspension that has begun and ended since an earlier call.
	GetSuspensionVersion func() control.SuspensionVersion
}

// Service is the background work of one node.
type Service struct {
	config Config
	self   core.NodeID
	epochs *core.EpochClock
	index  *index.Client
	// failureCount counts the failed attempts to resolve, audit or move blobs.
	failureCount atomic.Int64
	// resumedEpoch is the core.Epoch at the start of this node, or at the end of its last pause.
	resumedEpoch atomic.Uint64
	// auditedRowCount counts the rows that the comparisons of the catalog with the index have read.
	auditedRowCount atomic.Int64
	// These hold the receivers of outbox rows whose last delivery failed.
	failingNodes  circuitBreaker[core.NodeID]
	failingShards circuitBreaker[shard.ID]
	// resolution covers the passes over the pending blobs, and erasure the garbage of the blob store.
	resolution, erasure failureTimer
	mayLackBlobs        atomic.Bool
	// mayHaveUnlistedBlobs holds from a comparison that found such candidates until their removal begins.
	mayHaveUnlistedBlobs atomic.Bool
	// hasRetainedBlobs means that unlisted fragments were kept for content that is unreadable even with them.
	hasRetainedBlobs  atomic.Bool
	foundMissingBlobs chan struct{}
	hasStrayFiles     atomic.Bool
	reclaimableBytes  atomic.Int64
	placement         placementAudit
}

// New returns a Service. Its deliveries and tasks run on shard leaders, and Run maintains the local disk.
func New(config Config) *Service {
	config.AuditInterval = cmp.Or(config.AuditInterval, 24*time.Hour)
	config.AuditsPerScrub = cmp.Or(config.AuditsPerScrub, 30)
	endpoint := config.Router.Endpoint()
	s := &Service{
		config: config, self: endpoint.Self(), epochs: endpoint.Epochs(), index: index.NewClient(config.Router),
	}
	s.resumedEpoch.Store(uint64(s.epochs.Now()))
	s.foundMissingBlobs = make(chan struct{}, 1)
	s.placement.confinements = make(chan struct{}, 1)
	s.placement.markerLock, s.placement.initialMarker = make(chan struct{}, 1), readPlacementMarker(config.DB)
	_, isRestart := config.Members.GetMember(s.self)
	s.mayLackBlobs.Store(isRestart)
	s.placement.auditedDomain.Store(new(s.getFailureDomain()))
	return s
}

// ListIndexTasks returns the tasks of an index leader.
func (s *Service) ListIndexTasks() []multiraft.Task {
	return []multiraft.Task{
		s.runDeletions,
		index.NewPendingRefTask(s.ResolveRefs),
		index.NewReclaimTask(s.config.Watermark, s.config.Content.Pacers.Removals, s.getReclaimEpoch),
		index.NewSubtreeReclaimTask(s.config.Watermark, s.config.Content.Pacers.Removals, s.getSubtreeReclaimEpoch),
		multiraft.NewOutboxTask(index.Drops, s.deliverDrops),
		s.measureReclaimableBytes,
	}
}

// Run maintains the local blob store until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { s.watchBlobs(ctx) })
	loops.Go(func() { s.watchOfflineDisks(ctx) })
	loops.Go(func() { s.watchPlacement(ctx) })
	loops.Go(func() { s.auditInventory(ctx) })
	loops.Go(func() { s.watchMissingBlobs(ctx) })
	loops.Go(func() { s.watchRetainedBlobs(ctx) })
	loops.Go(func() { s.auditLateCommits(ctx) })
	loops.Go(func() { s.auditStrayFiles(ctx) })
	loops.Go(func() { s.rebalanceBlobs(ctx) })
	loops.Wait()
}

// CountFailures returns the number of background actions that have failed since the node started.
func (s *Service) CountFailures() int64 { return s.failureCount.Load() }

// getResolveEpoch returns the epoch below which pending blobs are resolved.
func (s *Service) getResolveEpoch() core.Epoch { return s.getEpochBefore(pendingEpochCount) }

// getReclaimEpoch returns the epoch below which released entries are reclaimed.
func (s *Service) getReclaimEpoch() core.Epoch {
	switch interval := s.epochs.Interval(); {
	case s.config.IsReclaimSuspended():
		return 0
	case s.config.ReclaimDelay <= 0:
		return math.MaxUint64
	default:
		return s.getEpochBefore(core.Epoch((s.config.ReclaimDelay + interval - 1) / interval))
	}
}

func (s *Service) getEpochBefore(count core.Epoch) core.Epoch {
	return max(s.epochs.Now(), count) - count
}

func (s *Service) logFailure(ctx context.Context, action string, err error) {
	if err != nil && ctx.Err() == nil {
		s.failureCount.Add(1)
		s.config.Logger.Warn("background action failed", "action", action, "error", err)
	}
}
