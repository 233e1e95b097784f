package routing

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// callTimeout bounds all attempts of one operation.
	callTimeout = 10 * time.Second
	// AttemptTimeout bounds one attempt.
	AttemptTimeout = 4 * time.Second
	// minBackoffDelay bounds the delay between attempts until computeBackoffDelay exceeds it.
	minBackoffDelay = 50 * time.Millisecond
	// A call to many shards has at least minParallelShards requests in flight, and enough to end in maxRoundTripCount.
	minParallelShards, maxRoundTripCount = 32, 8
	// MaxRequestBytes bounds the keys and payloads of a request with several operations. It keeps a request within
	// rpc.MaxFrameSize, and a log entry small enough for a merge.
	MaxRequestBytes = 256 << 10
)

var errNoLeader = errors.New("no replica accepts requests as the leader")

// Router sends operations to shard leaders. It is safe for concurrent use.
type Router struct {
	endpoint   *rpc.Endpoint
	shards     *Map
	chains     *chainTable
	estimate   atomic.Pointer[shard.TimeSample]
	congestion congestionMeter

	mu      sync.Mutex
	watches map[watchedLeader]*leaderWatch
}

// NewRouter returns a router that reads and updates shards. An endpoint can have only one.
func NewRouter(endpoint *rpc.Endpoint, shards *Map) *Router {
	return (&Router{endpoint: endpoint, chains: newChainTable(endpoint)}).WithMap(shards)
}

// WithMap returns a router on the same endpoint that reads and updates shards.
func (r *Router) WithMap(shards *Map) *Router {
	return &Router{endpoint: r.endpoint, chains: r.chains, shards: shards, watches: map[watchedLeader]*leaderWatch{}}
}

// Endpoint returns the endpoint that the router calls through.
func (r *Router) Endpoint() *rpc.Endpoint { return r.endpoint }

// Map returns the router's shard map.
func (r *Router) Map() *Map { return r.shards }

// Call is an Operation and, after Router.ExecuteCalls, its Result.
type Call struct {
	Operation Operation
	IsCommand bool
	IsStale   bool
	// AllowsFollowerReads marks a linearizable query that a follower may answer (follower_read.go).
	AllowsFollowerReads bool
	// FollowsStripes marks an operation for one path, whose key the router replaces in a striped range (stripes.go).
	FollowsStripes bool
	wasSent        bool
	IsAnswered     bool
	Result         Result
	// Clock accompanies the Result of a namespace shard.
	Clock *core.ShardClock
	// unreachable is the node on which the last attempt failed without an answer, or zero.
	unreachable core.NodeID
	// Caller is Header.Caller. isContended and tolerance belong to it (abandoned.go).
	Caller      context.Context
	isContended bool
	tolerance   time.Duration
}

func (c *Call) getSize() int64 { return int64(len(c.Operation.Key) + len(c.Operation.Payload)) }

// DecodeResult returns the failure of the call, or decodes its payload into response.
func (c *Call) DecodeResult(response codec.Message) error {
	if err := c.Result.Failure.Err(); err != nil {
		return err
	}
	return codec.Decode(c.Result.Payload, response)
}

// ExecuteCalls sets the result of every call.
func (r *Router) ExecuteCalls(ctx context.Context, kind shard.Kind, calls []*Call) {
	r.executeUntil(ctx, time.Now().Add(callTimeout), kind, calls)
}

func (r *Router) executeUntil(ctx context.Context, deadline time.Time, kind shard.Kind, calls []*Call) {
	var cause error
	for attempt := 0; len(calls) > 0; attempt++ {
		// The first retries follow redirects, so they do not wait.
		if attempt > 2 {
			maxDelay := max(minBackoffDelay, r.computeBackoffDelay(callTimeout-time.Until(deadline)))
			core.Sleep(ctx, min(time.Duration(attempt*attempt)*time.Millisecond/4, maxDelay))
		}
		if ctx.Err() != nil || (attempt > 0 && !time.Now().Before(deadline)) {
			failCalls(kind, calls, errors.Join(cause, ctx.Err()))
			return
		}
		r.shards.moveToStripes(kind, calls)
		target := r.shards.findRoute(kind, calls[0].Operation.Key)
		switch {
		case !r.fitsOneRequest(kind, target, calls):
			r.executeByShard(ctx, deadline, kind, calls)
			return
		case target == nil:
			cause = errors.New("the shard map does not cover the key")
		case attempt == 0 && calls[0].AllowsFollowerReads && target.followerReads.isHot.Load() && getTaskOrigin(ctx) == nil:
			calls, cause = r.readFromFollower(ctx, target, calls), errNoFollower
		case isExemptFromWindow(ctx, kind, calls):
			calls, cause = r.sendAttempt(ctx, deadline, target, calls)
		case target.window.acquireSlot(ctx, len(calls)):
			calls, cause = r.sendAttempt(ctx, deadline, target, calls)
			target.window.releaseSlot()
		default:
			failCalls(kind, calls, errors.Join(errOverloaded, ctx.Err()))
			return
		}
	}
}

// fitsOneRequest takes the route of the first of calls.
func (r *Router) fitsOneRequest(kind shard.Kind, target *route, calls []*Call) bool {
	size := calls[0].getSize()
	for _, call := range calls[1:] {
		if size += call.getSize(); size > MaxRequestBytes || r.shards.findRoute(kind, call.Operation.Key) != target {
			return false
		}
	}
	return true
}

// ComputeParallelism returns the number of concurrent requests for an operation on shardCount shards. It grows with
// shardCount, so that the duration of the operation does not.
func ComputeParallelism(shardCount int) int {
	return max(minParallelShards, (shardCount+maxRoundTripCount-1)/maxRoundTripCount)
}

// executeByShard sends the requests for one shard in turn, so that the calls for one key keep their order.
func (r *Router) executeByShard(ctx context.Context, deadline time.Time, kind shard.Kind, calls []*Call) {
	callsByRoute := map[*route][]*Call{}
	for _, call := range calls {
		target := r.shards.findRoute(kind, call.Operation.Key)
		callsByRoute[target] = append(callsByRoute[target], call)
	}
	var group errgroup.Group
	if GetMaxDelay(ctx) == 0 { // Otherwise each request may last that long without being work.
		group.SetLimit(ComputeParallelism(len(callsByRoute)))
	}
	for _, shardCalls := range callsByRoute {
		group.Go(func() error {
			for part := range batching.SplitBySize(shardCalls, MaxRequestBytes, (*Call).getSize) {
				r.executeUntil(ctx, deadline, kind, part)
			}
			return nil
		})
	}
	_ = group.Wait() // each call has its own result
}

// failCalls implements safety rule 4: a command that may have been received has an unknown outcome.
func failCalls(kind shard.Kind, calls []*Call, cause error) {
	for _, call := range calls {
		class := core.ErrUnavailable
		if call.IsCommand && call.wasSent {
			class = core.ErrOutcomeUnknown
		}
		// cause contributes only its text: its own class must not reach the caller.
		call.Result = Result{
			Failure: core.NewFailure(fmt.Errorf("%w: the %s shard did not answer: %s", class, kind, cause.Error())),
		}
	}
}

// sendAttempt sends calls to the presumed leader. It returns those that remain, and why.
func (r *Router) sendAttempt(
	ctx context.Context, deadline time.Time, target *route, calls []*Call,
) ([]*Call, error) {
	if calls[0].Caller != nil {
		target.waitForPrefetch(ctx)
	}
	calls, callerTime := checkCallers(target, calls)
	if len(calls) == 0 {
		return nil, nil
	}
	sent := &Request{
		Kind: target.descriptor.Kind, Shard: target.descriptor.ID, Operations: make([]Operation, len(calls)),
		CallerTime: callerTime, Origin: getTaskOrigin(ctx),
	}
	maxDelay := GetMaxDelay(ctx)
	if r.endpoint.Versions().IsActive(core.Version5) {
		sent.MaxDelay = maxDelay
	}
	for index, call := range calls {
		sent.Operations[index] = call.Operation
	}
	leader := target.getLeader()
	sent.Suspect, calls[0].unreachable = calls[0].unreachable, 0
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := time.Now()
	watchdog := time.AfterFunc(maxDelay+r.endpoint.Silence().GetSuspicionDelay(), func() {
		defer cancel()
		r.waitForLeaderChange(ctx, min(AttemptTimeout, time.Until(deadline)), watchedLeader{target, leader})
	})
	var round *witnessRound
	if !calls[0].IsCommand && !calls[0].IsStale {
		round = r.startWitnessRound(ctx, target, leader)
	}
	if round != nil {
		defer r.chains.takeChain(round.chainID)
		sent.WitnessGeneration = target.descriptor.Generation
	}
	received, err := ExecuteMethod.Call(ctx, r.endpoint, leader, sent)
	watchdog.Stop()
	for _, call := range calls {
		call.wasSent = call.wasSent || !errors.Is(err, rpc.ErrNotSent)
	}
	if err != nil {
		if ctx.Err() == nil {
			calls[0].unreachable = leader
			target.rotateLeader(leader)
		}
		return calls, err
	}
	if maxDelay == 0 {
		r.endpoint.Silence().RecordCallLatency(time.Since(start))
		target.window.recordAnswer(start, received.IsOverloaded, r.endpoint.CountMembers())
		r.congestion.recordAnswer(received.IsOverloaded)
	}
	if received.Leader == 0 {
		target.rotateLeader(leader)
	} else {
		target.recordLeaderTerm(received.LeaderTerm)
	}
	r.followRedirect(target, received)
	r.RecordEstimate(received, start)
	if received.Term != nil && !r.confirmTerm(round, received.Term) {
		return calls, errUnconfirmedTerm
	}
	target.followerReads.recordAnswer(received)
	remaining := recordResults(calls, received, start)
	if received.LeaderTime != nil {
		target.leaderTime.Store(received.LeaderTime)
		recordContention(remaining, time.Since(start))
	}
	return remaining, errNoLeader
}

// recordResults returns the calls that received does not answer.
func recordResults(calls []*Call, received *Response, sentAt time.Time) (remaining []*Call) {
	clock := newShardClock(received, sentAt)
	for index, call := range calls {
		if index < len(received.Results) && !received.Results[index].IsMisrouted {
			call.Result, call.IsAnswered, call.Clock = received.Results[index], true, clock
		} else {
			remaining = append(remaining, call)
		}
	}
	return remaining
}

func (r *Router) followRedirect(target *route, received *Response) {
	if received.Leader != 0 {
		target.presumeLeader(received.Leader)
	}
	for _, descriptor := range received.Descriptors {
		r.shards.Update(descriptor)
	}
}

// ExecuteMethod carries every Request.
var ExecuteMethod = rpc.NewMethod[Request, Response]("shard.execute")
