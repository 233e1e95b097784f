package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// serveRequest runs operations on a local replica, and redirects those that it does not serve.
func (s *Store) serveRequest(ctx context.Context, received *routing.Request) (*routing.Response, error) {
	if replacement, isReplaced := s.findReplacement(received.Origin); isReplaced {
		// The sender's replica then removes itself.
		return &routing.Response{Descriptors: []shard.Descriptor{replacement}}, nil
	}
	reply := &routing.Response{}
	if r := s.findReplica(received.Shard); r != nil {
		if received.Suspect != 0 {
			r.awaitSuccessor(ctx, received.Suspect, len(received.Operations) == 0)
		}
		switch current := r.view.Load(); {
		case len(received.Operations) == 0 && received.WitnessGeneration != 0:
			reply.Term = r.reportTerm(current, received.WitnessGeneration)
		case len(received.Operations) > 0 && r.machine.Handlers[received.Operations[0].Code].RunsOnFollowers:
			if !current.isRecovering {
				reply.Results = r.runQueries(ctx, &r.machine.Handlers[received.Operations[0].Code], received.Operations)
			}
		case len(received.Operations) == 0 && received.CallerTime != nil && current.isLeader:
			reply.LeaderTime = r.readWriteTime(ctx)
		case len(received.Operations) == 0:
		case !current.isLeader:
			r.enqueueWake()
		case received.CallerTime != nil:
			reply.Results, reply.LeaderTime = r.executeAwaitedCommands(ctx, received)
		default:
			var err error
			reply.Term = r.reportLeaderTerm(received.WitnessGeneration)
			if reply.Results, err = r.executeOperations(ctx, received, reply.Term != nil); err != nil {
				return nil, err
			}
		}
		reply.IsOverloaded = reply.Results != nil && r.isOverloaded()
		reply.IsHot = r.isHot()
		r.attachEstimate(reply)
		latest := r.view.Load()
		reply.Leader, reply.LeaderTerm = latest.leader, latest.term
		r.attachStripedRanges(reply, received.Operations)
	}
	for index := range received.Operations {
		if reply.Results != nil && !reply.Results[index].IsMisrouted {
			continue
		}
		owner, ok := s.shards.Lookup(received.Kind, received.Operations[index].Key)
		if ok && !slices.ContainsFunc(reply.Descriptors, func(d shard.Descriptor) bool { return d.ID == owner.ID }) {
			reply.Descriptors = append(reply.Descriptors, owner)
		}
	}
	return reply, nil
}

// attachStripedRanges tells the caller of an operation that may cover a range of keys which of those the shard lacks.
func (r *replica) attachStripedRanges(reply *routing.Response, operations []routing.Operation) {
	descriptor := &r.view.Load().state.Descriptor
	if len(descriptor.StripedRanges) > 0 && reply.Results != nil && !r.machine.Handlers[operations[0].Code].FollowsStripes {
		reply.Descriptors = append(reply.Descriptors, *descriptor)
	}
}

// executeOperations returns no results if the replica does not lead, or stops leading first.
// hasWitnesses means that the router confirms the leadership for a query.
func (r *replica) executeOperations(
	ctx context.Context, received *routing.Request, hasWitnesses bool,
) ([]routing.Result, error) {
	operations := received.Operations
	first := &operations[0]
	r.recordLoad(operations)
	switch registered := &r.machine.Handlers[first.Code]; {
	case registered.Query != nil:
		arrivedAt := time.Now()
		defer r.load.reads.RecordSince(arrivedAt, len(operations))
		// A new leader may not have applied what its predecessor acknowledged.
		current := r.view.Load()
		needsBarrier := !registered.IsStale || current.state.Applied.Term != current.term
		if needsBarrier && !hasWitnesses && !r.runSubmission(ctx, &submission{arrivedAt: arrivedAt}) {
			return nil, nil
		}
		if hasWitnesses && !r.waitUntilCommitApplied(ctx) {
			return nil, nil
		}
		if first.Code == fsm.CodeReadIndex {
			return r.serveReadIndex(ctx, registered, operations), nil
		}
		return r.runQueries(ctx, registered, operations), nil
	case registered.Apply != nil || fsm.ChangesDescriptor(first):
		submitted := &submission{operations: operations, maxDelay: received.MaxDelay}
		if r.executeCommands(ctx, submitted) {
			return submitted.results, nil
		}
		return nil, nil
	}
	return nil, fmt.Errorf("%w: unknown %s operation %d", core.ErrInvalid, r.machine.Kind, first.Code)
}

// executeCommands reports whether submitted has its results.
func (r *replica) executeCommands(ctx context.Context, submitted *submission) bool {
	if submitted.maxDelay == 0 {
		submitted.arrivedAt = time.Now()
		defer r.load.writes.RecordSince(submitted.arrivedAt, len(submitted.operations))
	}
	if r.machine.Handlers[submitted.operations[0].Code].WaitsForOutbox {
		r.backlog.waitForCapacity(ctx, r.store.config.MaxOutboxRows)
	}
	r.fenceCommands(submitted.operations)
	if !r.refreshClockReports(ctx) || !r.submitCommands(ctx, submitted) {
		return false
	}
	r.machine.CheckSuccesses(submitted.operations, submitted.results)
	return true
}

func (r *replica) recordLoad(operations []routing.Operation) {
	count := len(operations)
	if r.machine.HasScatteredKeys {
		count = (count + scatteredKeysPerOperation - 1) / scatteredKeysPerOperation
	}
	r.load.recordRequest(operations[rand.IntN(len(operations))].Key, count)
	if r.machine.Handlers[operations[0].Code].AllowsFollowerReads {
		r.load.recordReads(len(operations), 0)
	}
}

func (r *replica) runQueries(
	ctx context.Context, registered *fsm.Handler, operations []routing.Operation,
) []routing.Result {
	results := make([]routing.Result, len(operations))
	err := r.readRows(func(reader *fsm.Reader, current *fsm.State) {
		for index, query := range operations {
			if !current.ServesOperation(registered, query.Key) {
				results[index].IsMisrouted = true
				continue
			}
			payload, err := registered.Query(ctx, reader, query.Key, query.Payload)
			results[index] = routing.Result{Payload: payload, Failure: core.NewFailure(err)}
		}
	})
	if err != nil {
		r.logger.Debug("query discarded", "error", err)
		return nil
	}
	return results
}
