package multiraft

import (
	"context"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// reportTimeoutTicks is how long one round of the handshake waits for a silent node.
const reportTimeoutTicks = 10

// maxLearnerRepeats bounds the rounds that a learner discards. A change that it has not heard of may have made it a voter.
const maxLearnerRepeats = 3

// reportMethod needs no nonce: the transport pairs each response with its call, so every report
// was made after the caller started.
var reportMethod = rpc.NewMethod[reportRequest, report]("shard.report")

// survey is one round of reports about a shard.
type survey struct {
	// descriptor is the newest one known after the round.
	descriptor shard.Descriptor
	reports    map[core.NodeID]*report
	// lost lists the nodes that the operator has declared lost. Nothing else proves that a disk is
	// gone: another node at its address does not, because addresses are swapped and reused.
	lost []core.NodeID
	// mayLackVoters means that descriptor has one voter, and that a newer one was not ruled out.
	mayLackVoters bool
	// wasConfirmed means that descriptor was known as confirmed before the round, whose reports list their changes.
	wasConfirmed bool
}

// bounds is what a survey proves about the past of one replica.
type bounds struct {
	isProven    bool
	abstainTerm uint64
	required    shard.Position
	awaited     []core.NodeID
}

func (s *Store) serveReport(ctx context.Context, received *reportRequest) (*report, error) {
	// A report promises to refuse the caller's earlier processes, also after a crash of this node.
	if err := s.SyncIncarnations(); err != nil {
		return nil, err
	}
	if s.config.CheckBootID != nil && received.BootID != "" {
		if err := s.config.CheckBootID(received.Caller, received.BootID); err != nil {
			return nil, err
		}
	}
	r := s.findReplica(received.Shard)
	if r == nil {
		absent := &report{}
		_, err := database.Get(s.config.DB, fsm.MakeReplicaKey(tombstonePrefix, received.Shard), &absent.Descriptor)
		return absent, err
	}
	return callReplica(ctx, r, func() *report {
		r.markActive()
		var changes []replicaChange
		if received.ListsChanges {
			changes = r.listPendingChanges()
		}
		return &report{
			Replica: r.state.Self, Descriptor: r.state.Descriptor, Term: r.hardState.Term, Last: r.last,
			IsSettledLeader: r.isSettledLeader(), Changes: changes,
			Vector: buildVector(&r.state.Descriptor, s.endpoint.Incarnations().GetTable()),
		}
	})
}

// collectReports asks the members of descriptor, of any newer one in the shard map, and otherNodes.
func (s *Store) collectReports(ctx context.Context, descriptor shard.Descriptor, otherNodes []core.NodeID) *survey {
	return s.requestReports(ctx, descriptor, otherNodes, &reportRequest{Shard: descriptor.ID})
}

// requestReports is collectReports with request.
func (s *Store) requestReports(
	ctx context.Context, descriptor shard.Descriptor, otherNodes []core.NodeID, request *reportRequest,
) *survey {
	ctx, cancel := context.WithTimeout(ctx, reportTimeoutTicks*s.config.TickInterval)
	defer cancel()
	newest := s.findOwner(&descriptor)
	request.ListsChanges = newest.IsConfirmed
	nodes := otherNodes
	for _, member := range newest.Replicas {
		nodes = append(nodes, member.Node)
	}
	slices.Sort(nodes)
	collected := &survey{reports: map[core.NodeID]*report{}, lost: s.endpoint.Losses().ListNodes()}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, node := range slices.DeleteFunc(slices.Compact(nodes), collected.isLost) {
		calls.Go(func() {
			received, err := reportMethod.Call(ctx, s.endpoint, node, request)
			if err != nil {
				return
			}
			s.mergeVector(received.Vector)
			if received.Descriptor.ID != 0 {
				s.shards.Update(received.Descriptor)
			}
			mu.Lock()
			defer mu.Unlock()
			collected.reports[node] = received
		})
	}
	calls.Wait()
	collected.descriptor = s.findOwner(&descriptor)
	collected.wasConfirmed = newest.IsConfirmed && collected.descriptor.Generation == newest.Generation
	return collected
}

func (s *survey) isLost(node core.NodeID) bool { return slices.Contains(s.lost, node) }

// computeBounds needs a report from another member of every quorum that self was ever part of. journal/six-voters.md
// proves that of both rules.
func (s *survey) computeBounds(self shard.ReplicaID) bounds {
	var computed bounds
	var leaderTerm uint64
	otherCount, reportCount := 0, 0
	for _, member := range s.descriptor.Replicas {
		if member.ID == self || !s.descriptor.IsVoter(member) {
			continue
		}
		otherCount++
		received := s.reports[member.Node]
		if received == nil {
			if !s.isLost(member.Node) {
				computed.awaited = append(computed.awaited, member.Node)
			}
			continue
		}
		reportCount++
		computed.abstainTerm = max(computed.abstainTerm, received.Term)
		if received.Last.Compare(computed.required) > 0 {
			computed.required = received.Last
		}
		if received.IsSettledLeader && received.Descriptor.Generation == s.descriptor.Generation {
			leaderTerm = max(leaderTerm, received.Term)
		}
	}
	own, isMember := s.descriptor.FindReplicaByID(self)
	computed.isProven = isMember && (s.hasMajority(self, computed.awaited) || s.hasConfirmedHalf(self))
	hasNeverVoted := !s.descriptor.IsVoter(own) && leaderTerm == computed.abstainTerm
	if reportCount < otherCount && !hasNeverVoted {
		// A voter that did not report may hold this replica's vote for the next term.
		computed.abstainTerm++
	}
	return computed
}

// hasMajority reports whether a majority of each configuration, not counting self, is outside awaited. Those intersect
// the quorums of a configuration with one voter more or fewer too.
func (s *survey) hasMajority(self shard.ReplicaID, awaited []core.NodeID) bool {
	return !slices.ContainsFunc(s.descriptor.ListConfigurations(), func(voters []shard.Replica) bool {
		majority := len(voters)/2 + 1
		others := slices.DeleteFunc(voters, func(member shard.Replica) bool { return member.ID == self })
		return len((&shard.Descriptor{Replicas: others}).ListReplicasExcept(awaited)) < min(majority, len(others))
	})
}

// hasConfirmedHalf reports whether half of each configuration has reported, not counting self. Of an even number of
// voters, that is one fewer than a majority, and it intersects only the quorums of that very configuration. The
// confirmation rules out earlier ones, and a reporter has the change to any later one in its log.
func (s *survey) hasConfirmedHalf(self shard.ReplicaID) bool {
	var reporters []shard.ReplicaID
	var changes []replicaChange
	for _, member := range s.descriptor.Replicas {
		if received := s.reports[member.Node]; received != nil && member.ID != self && s.descriptor.IsVoter(member) {
			reporters, changes = append(reporters, member.ID), append(changes, received.Changes...)
		}
	}
	hasHalf := func(voters []shard.Replica) bool {
		isReporter := func(member shard.Replica) bool { return slices.Contains(reporters, member.ID) }
		return 2*len(slices.DeleteFunc(slices.Clone(voters), isReporter)) <= len(voters)
	}
	lacksHalf := func(voters []shard.Replica) bool { return !hasHalf(voters) }
	mayEvadeReporters := func(change replicaChange) bool {
		// A quorum of a joint descriptor includes one of each configuration.
		return change.Generation > s.descriptor.Generation || change.Generation == s.descriptor.Generation &&
			!slices.ContainsFunc(change.computeResult(s.descriptor).ListConfigurations(), hasHalf)
	}
	return s.wasConfirmed && !slices.ContainsFunc(s.descriptor.ListConfigurations(), lacksHalf) &&
		!slices.ContainsFunc(changes, mayEvadeReporters)
}

// startHandshake begins a round of reports, unless one is running or the bounds are already met.
func (r *replica) startHandshake() {
	if r.hasOutdatedProof() {
		r.recovery.phase = awaitingReports
	}
	if r.recovery.isProbing || r.hasRequiredLog() {
		return
	}
	r.recovery.isProbing = true
	descriptor := r.state.Descriptor
	var senders []core.NodeID
	for _, sender := range r.peers {
		senders = append(senders, sender.node)
	}
	self, request := r.state.Self, &reportRequest{Shard: descriptor.ID}
	if descriptor.Kind == shard.Namespace { // isReplicated counts hosts by the registered boot IDs.
		request.Caller, request.BootID = r.store.endpoint.Self(), r.store.config.BootID
	}
	r.store.group.Go(func() {
		collected := r.store.requestReports(r.ctx, descriptor, senders, request)
		if collected.descriptor.IsOnlyVoter(self) {
			collected = r.store.searchOtherVoters(r.ctx, collected)
		}
		r.postFunction(func() { r.finishHandshake(collected) })
	})
}

// mayRepeatHandshake lets a learner wait for the report of a busy leader, which it would depose by an abstainTerm above
// all reported terms.
func (r *replica) mayRepeatHandshake(collected *survey, abstainTerm uint64) bool {
	for _, received := range collected.reports {
		if received.Term >= abstainTerm {
			return false
		}
	}
	own, _ := collected.descriptor.FindReplicaByID(r.state.Self)
	return !collected.descriptor.IsVoter(own) && r.recovery.repeatCount < maxLearnerRepeats
}

func (r *replica) finishHandshake(collected *survey) {
	r.recovery.isProbing, r.recovery.awaited = false, nil
	computed := collected.computeBounds(r.state.Self)
	switch {
	case !computed.isProven || collected.descriptor.ID != r.id || collected.mayLackVoters:
		// Without a leader, the required log may be only on a voter that has failed since its report.
		if r.recovery.phase == awaitingReports || !r.hasRequiredLog() && r.leaderID == 0 {
			r.recovery.awaited = computed.awaited
		}
	case r.recovery.phase == awaitingReports && r.mayRepeatHandshake(collected, computed.abstainTerm):
		r.recovery.repeatCount++
	case r.recovery.phase == awaitingReports:
		r.recovery = recovery{
			phase: catchingUp, abstainTerm: computed.abstainTerm, required: computed.required,
			descriptor: collected.descriptor,
		}
		// A forgotten vote was also a promise to ignore the leaders of earlier terms.
		r.adoptTerm(computed.abstainTerm)
	case r.recovery.phase == catchingUp && computed.required.Compare(r.recovery.required) < 0:
		// Each round is a proof by itself. An earlier one may have named an entry that was never
		// durable and that no replica has any longer.
		r.recovery.required = computed.required
	}
	r.advanceRecovery()
	r.publishView()
}
