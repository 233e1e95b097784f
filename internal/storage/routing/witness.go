package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A linearizable query needs proof that no later leader was elected before it began. Raft's ReadIndex
// gets that proof by a second round trip, from the leader to its followers. The router instead asks
// followers, its witnesses, for their terms while it asks the leader for the answer. If a majority of
// the voters is still in the leader's term, none of them has voted in a later one.
//
// Each report carries its sender's crash vector, so a superseded process is not counted (incarnation.go).
// After any doubt, the router repeats the query with ReadIndex.

const (
	// A router uses ReadIndex for a shard for shortReadIndexPeriod after its witnesses have failed. That costs over twice
	// the frames, and a busy cluster has a late witness in every few dozen rounds. So only a second failure within
	// recurrenceRoundCount rounds, as a dead witness causes, starts longReadIndexPeriod.
	shortReadIndexPeriod = 200 * time.Millisecond
	longReadIndexPeriod  = 5 * time.Second
	recurrenceRoundCount = 8
	// witnessLatencyFactor lengthens the wait for witnesses while calls are slow, to at most about 0.5 s. A chain has twice
	// the hops of a call, and ReadIndex would have as many.
	witnessLatencyFactor = 4
)

var errUnconfirmedTerm = errors.New("no majority has confirmed the leader's term")

// witnessRound is the requests to the witnesses of one attempt. A nil report stands for a failed call.
type witnessRound struct {
	witnesses []shard.Replica
	history   *witnessHistory
	reports   chan *TermReport
	// chainID is zero if no chain was started (witness_chain.go).
	chainID uint64
}

// witnessHistory decides when the queries of a route use ReadIndex. It is safe for concurrent use.
type witnessHistory struct {
	mu           sync.Mutex
	readIndexEnd time.Time
	// remainingRoundCount is the number of further successes after which the last failure is forgotten.
	remainingRoundCount int
}

func (h *witnessHistory) requiresReadIndex() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Now().Before(h.readIndexEnd)
}

// recordRound counts the failures of concurrent rounds as one.
func (h *witnessHistory) recordRound(isConfirmed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if isConfirmed {
		h.remainingRoundCount = max(h.remainingRoundCount-1, 0)
	} else if now := time.Now(); !now.Before(h.readIndexEnd) {
		period := shortReadIndexPeriod
		if h.remainingRoundCount > 0 {
			period = longReadIndexPeriod
		}
		h.readIndexEnd, h.remainingRoundCount = now.Add(period), recurrenceRoundCount
	}
}

// selectWitnesses returns the voters that form a majority with leader. It prefers the caller's own node and site, and
// avoids impaired ones.
func selectWitnesses(d *shard.Descriptor, leader core.NodeID, caller *rpc.Endpoint) []shard.Replica {
	isExcluded := func(member shard.Replica) bool { return member.IsLearner || member.Node == leader }
	followers := slices.DeleteFunc(slices.Clone(d.Replicas), isExcluded)
	rand.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	sortBySite(followers, leader, caller)
	getCost := func(member shard.Replica) int {
		switch {
		case member.Node == caller.Self():
			return 0
		case !caller.IsImpaired(member.Node):
			return 1
		}
		return 2
	}
	slices.SortStableFunc(followers, func(a, b shard.Replica) int { return getCost(a) - getCost(b) })
	return followers[:d.CountVoters()/2]
}

// startWitnessRound returns nil if the query must use ReadIndex. On the leader's node, that takes one
// round trip too, and is shared by more queries.
func (r *Router) startWitnessRound(ctx context.Context, target *route, leader core.NodeID) *witnessRound {
	self := r.endpoint.Self()
	if leader == self || target.witnessHistory.requiresReadIndex() {
		return nil
	}
	witnesses := selectWitnesses(&target.descriptor, leader, r.endpoint)
	round := &witnessRound{witnesses: witnesses, history: &target.witnessHistory, reports: make(chan *TermReport, len(witnesses))}
	if len(witnesses) > 0 && witnesses[0].Node == self {
		round.reports <- r.requestTerm(ctx, target, witnesses[0])
		witnesses = witnesses[1:]
	}
	if len(witnesses) > 0 && r.endpoint.Versions().IsActive(core.Version5) {
		round.chainID = r.chains.startChain(&target.descriptor, witnesses, round.reports)
		return round
	}
	for _, witness := range witnesses {
		go func() {
			core.GrowStack()
			round.reports <- r.requestTerm(ctx, target, witness)
		}()
	}
	return round
}

func (r *Router) requestTerm(ctx context.Context, target *route, witness shard.Replica) *TermReport {
	descriptor := &target.descriptor
	sent := &Request{Kind: descriptor.Kind, Shard: descriptor.ID, WitnessGeneration: descriptor.Generation}
	received, err := ExecuteMethod.Call(ctx, r.endpoint, witness.Node, sent)
	if err != nil || received.Term == nil || received.Term.Replica != witness.ID {
		return nil
	}
	return received.Term
}

// confirmTerm reports whether all witnesses of round are in the term of leader, and no report is from a
// process that another report shows to be superseded.
func (r *Router) confirmTerm(round *witnessRound, leader *TermReport) (isConfirmed bool) {
	defer func() { round.history.recordRound(isConfirmed) }()
	var timeout <-chan time.Time
	if len(round.reports) < len(round.witnesses) {
		silence := r.endpoint.Silence()
		timeout = time.After(rpc.SuspicionDelay + witnessLatencyFactor*silence.GetExcessDelay() + silence.GetSiteAllowance())
	}
	reports := append(make([]*TermReport, 0, 3), leader)
	for range round.witnesses {
		select {
		case received := <-round.reports:
			if received == nil || received.Term != leader.Term {
				return false
			}
			reports = append(reports, received)
		case <-timeout:
			return false
		}
	}
	incarnations := r.endpoint.Incarnations()
	for _, received := range reports {
		for _, process := range received.Vector {
			incarnations.Observe(process)
		}
	}
	return !slices.ContainsFunc(reports, func(received *TermReport) bool {
		return !incarnations.Observe(received.Sender)
	})
}
