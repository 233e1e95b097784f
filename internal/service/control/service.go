package control

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/load"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/platform/traffic"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// DefaultDeadTimeout is the default of Config.DeadTimeout.
const DefaultDeadTimeout = 3 * time.Minute

// OnlyVoterAction tells the operator how to end the wait that IsWaitingAsOnlyVoter reports.
const OnlyVoterAction = "if its disk was restored or cloned, restart it with a current member in `--join`; " +
	"otherwise run `dedupvol recover confirm-only-voter` on it"

const (
	defaultHeartbeatFanout = 8
	maxSuspectTimeout      = 5 * time.Second
	// peerTimeout bounds a call that the peer answers from memory.
	peerTimeout = 2 * time.Second
	// isolationTimeout is how long a node that reaches no other member stays ready.
	isolationTimeout = 10 * time.Second
)

var (
	identifyMethod = rpc.NewMethod[codec.Empty, Identity]("control.identify")

	errNotJoined = fmt.Errorf("%w: the node has not joined a cluster; "+
		"check --join, or run `dedupvol init` to create one", core.ErrUnavailable)
	errOnlyVoter = fmt.Errorf("%w: the node has restarted as the only voter of the control shard; %s",
		core.ErrUnavailable, OnlyVoterAction)
)

// Config configures a Service.
type Config struct {
	Mirror *Mirror
	Router *routing.Router
	// Self holds the ID, addresses, host and zone of the local node.
	Self core.Member
	// JoinAddresses are peer addresses to ask for the cluster, in addition to the known members.
	JoinAddresses []string
	// DeadTimeout is the silence after which this node, as the control leader, marks a member dead.
	DeadTimeout time.Duration
	// RepairDelay is the silence until which it lets the repair of content with a margin wait.
	RepairDelay time.Duration
	// HeartbeatFanout is the number of children of a node in the heartbeat tree (8).
	HeartbeatFanout int
	// AdoptCluster durably makes the node part of a peer's cluster, or fails if it is part of another.
	AdoptCluster func(context.Context, Identity) error
	// DescribeNode returns the contents of the node's Report without blocking.
	DescribeNode func() (Usage, []multiraft.Status)
	// CheckDisk, if not nil, stops the heartbeats and the reports while it fails.
	CheckDisk func() error
	Logger    *slog.Logger
}

// Service keeps a node's Mirror current, submits control commands and, on the control leader,
// detects failures. It is safe for concurrent use.
type Service struct {
	// Traffic is where the front ends count their requests.
	Traffic traffic.Meter
	// Requests is where they record the time of each.
	Requests load.RequestMeter
	// CPU is where Config.DescribeNode may record the CPU time of the process.
	CPU load.CPUMeter
	// replicas is set by Run.
	replicas *multiraft.Store

	config            Config
	mirror            *Mirror
	endpoint          *rpc.Endpoint
	suspectTimeout    time.Duration
	heartbeatInterval time.Duration
	heartbeatTimeout  time.Duration
	startedAt         time.Time
	children          *childTable
	publicationSlot   chan struct{}

	leader atomic.Pointer[leaderView]
	// syncedAt is the time of the last exchange with a member, or nil before the first.
	syncedAt atomic.Pointer[time.Time]
	// lastCallerAddress is that of the last peer that synced with this node other than by a heartbeat.
	lastCallerAddress atomic.Pointer[string]
	// newerCallerAddress is the same for peers with newer records, so that empty nodes cannot displace it.
	newerCallerAddress atomic.Pointer[string]
	// outage is nil unless the node reaches too few hosts or shards (minority.go).
	outage atomic.Pointer[outage]
	// detector is set while this node leads the control shard.
	detector atomic.Pointer[detector]

	lastReport            atomic.Pointer[Report]
	reportVersion         atomic.Uint64
	peerHasUnrecordedLoss atomic.Bool
	isStopping            atomic.Bool
	unreachable           atomic.Pointer[nodeList]
}

// NewService returns a Service and registers its handlers.
func NewService(config Config) *Service {
	config.DeadTimeout = cmp.Or(config.DeadTimeout, DefaultDeadTimeout)
	config.RepairDelay = cmp.Or(config.RepairDelay, DefaultRepairDelay)
	config.HeartbeatFanout = cmp.Or(config.HeartbeatFanout, defaultHeartbeatFanout)
	suspectTimeout := min(config.DeadTimeout, maxSuspectTimeout)
	s := &Service{
		config: config, mirror: config.Mirror, endpoint: config.Router.Endpoint(),
		publicationSlot: make(chan struct{}, 1),
		suspectTimeout:  suspectTimeout, heartbeatInterval: suspectTimeout * 3 / 10, startedAt: time.Now(),
	}
	s.heartbeatTimeout = s.heartbeatInterval + max(s.heartbeatInterval, time.Second)
	s.children = newChildTable(s.heartbeatTimeout - s.heartbeatInterval/2)
	s.reportVersion.Store(rand.Uint64())
	s.unreachable.Store(&nodeList{})
	s.leader.Store(&leaderView{replaced: make(chan struct{})})
	identifyMethod.Handle(s.endpoint, func(context.Context, *codec.Empty) (*Identity, error) {
		return new(s.getIdentity()), nil
	})
	surveyMethod.Handle(s.endpoint, func(ctx context.Context, _ *codec.Empty) (*Survey, error) {
		return s.pollMembers(ctx), nil
	})
	syncMethod.Handle(s.endpoint, s.serveSync)
	trafficMethod.Handle(s.endpoint, s.serveTraffic)
	awaitRevocationMethod.Handle(s.endpoint, s.mirror.awaitRevocation)
	checkLinksMethod.Handle(s.endpoint, s.serveCheckLinks)
	return s
}

// Run joins the cluster and syncs the mirror until ctx ends. Config.DescribeNode is not called before.
func (s *Service) Run(ctx context.Context, replicas *multiraft.Store) {
	s.replicas = replicas
	reportMethod.Handle(s.endpoint, func(context.Context, *codec.Empty) (*Report, error) {
		if err := s.checkDisk(); err != nil {
			return nil, err
		}
		return s.buildSurveyReport(), nil
	})
	subtreeMethod.Handle(s.endpoint, s.serveSubtree)
	var loops sync.WaitGroup
	loops.Go(func() { s.runRefreshes(ctx) })
	loops.Go(func() { s.runPeerSyncs(ctx, replicas) })
	loops.Go(func() { s.runLinkChecks(ctx, replicas) })
	loops.Go(func() { s.runMajorityChecks(ctx) })
	s.runHeartbeats(ctx)
	loops.Wait()
}

func (s *Service) getIdentity() Identity {
	return Identity{
		Node: s.config.Self.ID, Cluster: s.endpoint.Cluster(), Address: s.config.Self.Address,
		Version: s.endpoint.Versions().GetActive(),
	}
}

// Identify asks which node listens at a peer address.
func (s *Service) Identify(ctx context.Context, address string) (*Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return identifyMethod.CallAddress(ctx, s.endpoint, address, &codec.Empty{})
}

// CheckMembership returns nil if the node is in contact with its cluster and is recorded as a live
// member under its current addresses. It does not need the control shard's quorum.
func (s *Service) CheckMembership() error {
	recorded, _ := s.mirror.view.Load().findMember(s.config.Self.ID)
	isControlDown := !s.HasLeader() && time.Since(s.startedAt) > maxSuspectTimeout
	switch syncedAt := s.syncedAt.Load(); {
	case s.endpoint.Cluster() == 0:
		return errNotJoined
	case s.IsWaitingAsOnlyVoter():
		return errOnlyVoter
	case syncedAt == nil || time.Since(*syncedAt) > isolationTimeout:
		return fmt.Errorf("%w: the node reaches no other member", core.ErrUnavailable)
	case needsRegistration(recorded, s.config.Self) || (recorded.Liveness != core.Alive && !isControlDown):
		return fmt.Errorf("%w: the control shard has not yet recorded the node as alive at %s",
			core.ErrUnavailable, s.config.Self.Address)
	}
	return nil
}

// WaitForMembership returns nil once CheckMembership does, or its last error when ctx ends.
func (s *Service) WaitForMembership(ctx context.Context) error {
	for delay := retryBackoff.Min; ; delay = retryBackoff.GetNextDelay(delay) {
		if err := s.CheckMembership(); err == nil || !core.Sleep(ctx, delay) {
			return err
		}
	}
}

// HasLeader reports whether the last heartbeat reached a control leader, directly or through relays.
func (s *Service) HasLeader() bool { return s.leader.Load().node != 0 }

// IsWaitingAsOnlyVoter reports whether the control shard has no leader although this node is its only
// voter. The node cannot tell a restart from the restore of an image that predates the other voters.
func (s *Service) IsWaitingAsOnlyVoter() bool {
	known, _ := s.mirror.shards.Lookup(shard.Control, "")
	return !s.HasLeader() && known.HasOnlyVoter(s.config.Self.ID)
}

// IsReclaimSuspended reports whether nothing may be reclaimed. That holds after a forced recovery,
// and after every start until the node has had the chance to learn of one.
func (s *Service) IsReclaimSuspended() bool {
	return s.syncedAt.Load() == nil || s.IsSuspendedByRecovery()
}

// IsSuspendedByRecovery reports whether the node knows of a forced recovery that suspends reclamation.
func (s *Service) IsSuspendedByRecovery() bool {
	return s.peerHasUnrecordedLoss.Load() || s.mirror.isReclaimSuspended()
}

func needsRegistration(recorded, actual core.Member) bool {
	return recorded.Role == core.Removed || recorded.Address != actual.Address ||
		recorded.Endpoint != actual.Endpoint ||
		cmp.Or(recorded.DefaultHost, recorded.Host) != actual.Host || recorded.Zone != actual.Zone
}
