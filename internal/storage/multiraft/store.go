package multiraft

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// DefaultResultRetention is the default of Config.ResultRetention.
const DefaultResultRetention = 2 * time.Minute

const defaultMaxLogBytes = 32 << 20

// Config configures a Store. A zero duration or size selects its default.
type Config struct {
	DB *pebble.DB
	// FS is the file system of DB. SnapshotDirectory holds incoming snapshots, and Open empties it.
	FS                vfs.FS
	SnapshotDirectory string
	Router            *routing.Router
	Members           core.Membership
	Machines          []HostedMachine
	// Tasks run on the leaders of all kinds of shard.
	Tasks  []Task
	Clock  core.WallClock
	Logger *slog.Logger
	// OnFatal is called after a storage error has stopped the Store.
	OnFatal func(error)
	// HasCurrentMembers reports whether Members has been brought up to date since the start.
	HasCurrentMembers func() bool
	// BootID is that of the running kernel. CheckBootID, if not nil, fails while Members does not show that a node on
	// such a kernel shares its host with another.
	BootID      string
	CheckBootID func(node core.NodeID, bootID string) error
	// IsExpirySuspended, if not nil, returns true while nothing may be deleted for its age.
	IsExpirySuspended func() bool
	// IsProcessorSaturated, if not nil, replaces the measurement of the wait for a processor, which is zero on a
	// simulated clock.
	IsProcessorSaturated func() bool
	// AreAllShardsHot has the effect of Leader.SetHot on every shard. It is for tests, whose load makes none hot.
	AreAllShardsHot bool
	// NewObserver, if not nil, is called for each replica that is loaded.
	NewObserver func() Observer

	// TickInterval is the heartbeat interval (100 ms). An election starts after 6 to 12 ticks.
	TickInterval time.Duration
	// ResultRetention is how long the result of a command without an expiry is kept (2 minutes).
	ResultRetention time.Duration
	// MaxLogBytes bounds the log that a replica keeps for a lagging peer (32 MiB).
	MaxLogBytes int
	// MaxTotalLogBytes is the size of all logs together above which each keeps only its share (128 MiB).
	MaxTotalLogBytes int64
	// MaxBufferedBytes bounds the write-back tables of all replicas together (64 MiB).
	MaxBufferedBytes int64
	// MaxOutboxRows is the backlog of a shard above which its commands wait (32,768).
	MaxOutboxRows int64
}

// Store runs the shard replicas of one node.
type Store struct {
	config        Config
	endpoint      *rpc.Endpoint
	shards        *routing.Map
	machines      [shard.KindCount]HostedMachine
	deferred      deferredQueue
	writer        logWriter
	limiter       keyLimiter
	compactor     compactor
	work          workCounters
	snapshotSlots *semaphore.Weighted
	// rangeLock serializes the creation and removal of replicas and the changes to their ranges.
	rangeLock  *semaphore.Weighted
	isDraining atomic.Bool
	// bufferedBytes is the size of all write-back tables.
	bufferedBytes atomic.Int64
	// logBytes is the size of the applied entries of all logs, as of each replica's last tick or checkpoint.
	logBytes atomic.Int64
	// recoveredRanges belongs to the holder of rangeLock. See recordRecoveredRange.
	recoveredRanges []shard.Descriptor
	// areOnlyVotersConfirmed is set by the operator. See only_voter.go.
	areOnlyVotersConfirmed atomic.Bool
	// quietDivisor is the message.QuietDivisor of the shards that the node leads.
	quietDivisor atomic.Uint64
	// lastClockSample belongs to runTicker.
	lastClockSample shard.TimeSample
	// activated signals that a replica has started, or is no longer idle.
	activated chan struct{}
	// remnantAdded wakes runRemnantReleases.
	remnantAdded chan struct{}

	// group has the goroutines and RPC handlers that may use config.DB.
	group *core.Group

	mu       sync.RWMutex
	replicas map[shard.ID]*replica
}

// Open gives the process its incarnation, starts the stored replicas, all recovering, and serves the
// shard RPCs. The node must call no peer before.
func Open(config Config) (*Store, error) {
	config.TickInterval = cmp.Or(config.TickInterval, 100*time.Millisecond)
	config.ResultRetention = cmp.Or(config.ResultRetention, DefaultResultRetention)
	config.MaxLogBytes = cmp.Or(config.MaxLogBytes, defaultMaxLogBytes)
	config.MaxTotalLogBytes = cmp.Or(config.MaxTotalLogBytes, 128<<20)
	config.MaxBufferedBytes = cmp.Or(config.MaxBufferedBytes, 64<<20)
	config.MaxOutboxRows = cmp.Or(config.MaxOutboxRows, 32<<10)
	if config.IsProcessorSaturated == nil {
		config.IsProcessorSaturated = new(processorMeter).isSaturated
	}
	s := &Store{
		config:        config,
		endpoint:      config.Router.Endpoint(),
		shards:        config.Router.Map(),
		replicas:      map[shard.ID]*replica{},
		snapshotSlots: semaphore.NewWeighted(maxOutgoingSnapshots),
		rangeLock:     semaphore.NewWeighted(1),
		group:         core.NewGroup(),
		activated: make(
			chan struct{},
			1,
		),
		compactor:    compactor{wake: make(chan struct{}, 1), spans: map[shard.ID]fsm.Span{}},
		limiter:      keyLimiter{semaphores: map[shard.Key]keySemaphore{}},
		remnantAdded: make(chan struct{}, 1),
	}
	s.deferred = deferredQueue{endpoint: s.endpoint, appends: map[core.NodeID][]deferredAppend{}}
	s.writer = logWriter{store: s, wake: make(chan struct{}, 1)}
	for _, machine := range config.Machines {
		machine.RegisterBuiltins()
		s.machines[machine.Kind] = machine
	}
	s.registerChecksums()
	s.group.Go(s.writer.runWriteLoop)
	err := errors.Join(config.FS.RemoveAll(config.SnapshotDirectory),
		config.FS.MkdirAll(config.SnapshotDirectory, 0o700))
	if err == nil {
		err = s.startIncarnation()
	}
	if err == nil {
		err = s.startStoredReplicas()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	s.group.Go(s.runTicker)
	s.group.Go(s.runCompactions)
	s.group.Go(s.runRemnantReleases)
	// Only now may the node report that it has no replica of some shard.
	s.registerHandlers()
	return s, nil
}

func (s *Store) startStoredReplicas() error {
	if err := s.lockRanges(s.group.Context()); err != nil {
		return err
	}
	defer s.unlockRanges()
	return database.Scan(s.config.DB, []byte{fsm.StatePrefix}, []byte{fsm.StatePrefix + 1}, func(_, value []byte) error {
		var stored fsm.State
		err := codec.Decode(value, &stored)
		if err == nil {
			_, err = s.startReplica(stored, recovery{})
		}
		return err
	})
}

func (s *Store) registerHandlers() {
	messageMethod.Handle(s.endpoint, s.serveMessage)
	routing.ExecuteMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveRequest))
	routing.FollowerReadMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveFollowerRead))
	routing.HandleWitnessChains(s.endpoint, s.reportWitnessTerm)
	reportMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveReport))
	snapshotMethod.Handle(s.endpoint, func(ctx context.Context, header *snapshotHeader, stream *rpc.Stream) error {
		if !s.group.Enter() {
			return core.ErrStopped
		}
		defer s.group.Leave()
		return s.serveSnapshot(ctx, header, stream)
	})
}

// Drain hands the leadership of all shards to other nodes, and keeps this one from campaigning. It
// returns when the node leads no shard that has another voter, or when ctx ends.
func (s *Store) Drain(ctx context.Context) {
	s.isDraining.Store(true)
	for _, r := range s.listReplicas() {
		r.enqueueWake()
	}
	isLeading := func(status Status) bool { return status.IsLeader && status.Descriptor.CountVoters() > 1 }
	for slices.ContainsFunc(s.ListStatuses(), isLeading) {
		if !core.Sleep(ctx, s.config.TickInterval/4) {
			return
		}
	}
}

// Close stops all replicas. When it returns, the Store no longer uses Config.DB.
func (s *Store) Close() {
	s.group.Close()
}

// stopOnError stops the Store if err is not nil, and returns err.
func (s *Store) stopOnError(err error) error {
	if err != nil {
		s.group.Cancel()
		s.config.OnFatal(err)
	}
	return err
}

func (s *Store) lockRanges(ctx context.Context) error { return s.rangeLock.Acquire(ctx, 1) }
func (s *Store) unlockRanges()                        { s.rangeLock.Release(1) }

func (s *Store) findReplica(id shard.ID) *replica {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.replicas[id]
}

func (s *Store) listReplicas() []*replica {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Values(s.replicas))
}

// listOverlapping returns the local replicas of other shards that overlap descriptor.
func (s *Store) listOverlapping(descriptor *shard.Descriptor) []*replica {
	return slices.DeleteFunc(s.listReplicas(), func(r *replica) bool {
		return r.id == descriptor.ID || !descriptor.Overlaps(&r.view.Load().state.Descriptor)
	})
}
