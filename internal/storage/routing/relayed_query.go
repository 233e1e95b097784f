package routing

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// The chain of witnesses can end at the leader, and carry the query there. That takes five frames instead of six, and wakes
// the router once. The router cannot tell which node is late, so it then calls the leader directly. See journal/relayed-queries.md.

const (
	// maxRelayedCalls bounds the bytes that the witnesses forward, and the time that the leader needs.
	maxRelayedCalls = 16
	// With fewer than minRelayedVoters, the chain is no longer than the call that it would follow.
	minRelayedVoters = 6
)

var errRelayFailed = errors.New("the witnesses have not relayed the query")

// canRelay reports whether calls read few paths, and a chain can take them to leader.
func (r *Router) canRelay(target *route, leader core.NodeID, calls []*Call) bool {
	return calls[0].AllowsFollowerReads && calls[0].FollowsStripes && len(calls) <= maxRelayedCalls &&
		leader != r.endpoint.Self() && target.descriptor.CountVoters() >= minRelayedVoters && !r.endpoint.IsImpaired(leader) &&
		!target.relayHistory.requiresReadIndex() && !target.witnessHistory.requiresReadIndex() &&
		r.endpoint.Versions().IsActive(core.Version5)
}

// relayQuery returns the answer of leader, and the round that must confirm its term.
func (r *Router) relayQuery(
	ctx context.Context, target *route, leader core.NodeID, sent *Request,
) (received *Response, round *witnessRound, err error) {
	round, remote := r.newWitnessRound(ctx, target, leader)
	sent.WitnessGeneration = target.descriptor.Generation
	responses := make(chan *Response, 1)
	defer r.chains.takeChain(r.chains.startChain(&target.descriptor, pendingChain{remote, round.reports, responses}, leader, sent))
	select {
	case received = <-responses:
	case <-time.After(r.computeChainTimeout()):
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	if target.relayHistory.recordRound(received != nil); received == nil {
		coverage.Mark("relayed query was repeated as a call")
		return nil, nil, errRelayFailed
	}
	return received, round, nil
}

// serveRelayedQuery runs on the last node of chain. A response would tell the router of the losses that this node knows,
// but a message does not.
func serveRelayedQuery(endpoint *rpc.Endpoint, chain *WitnessChain, serve func(*Request) *Response) {
	isLost := func(report TermReport) bool { return endpoint.Losses().Contains(report.Sender.Node) }
	if !slices.ContainsFunc(chain.Reports, isLost) {
		chain.Response = serve(chain.Request)
	}
	chain.Request = nil
	forwardChain(endpoint, chain)
}
