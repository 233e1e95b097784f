package eviction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Each phase runs as a tree of calls, so that no node calls all shards of a prefix. A node serves up to fanOut parts of
// shards itself. It divides more among fanOut nodes, each of which has a replica of the first shard of its share.

const (
	fanOut = 8
	// queryTimeout keeps an unavailable shard from delaying the others for long.
	queryTimeout    = 3 * time.Second
	phaseTimeout    = time.Minute
	deleteBatchSize = 256
)

// runPhase returns the sum of the shards that have answered, and the error of any other.
func (e *Evictor) runPhase(ctx context.Context, request relayRequest) (relayResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	response := e.relayPhase(ctx, request)
	return response, response.Failure.Err()
}

func (e *Evictor) serveRelay(ctx context.Context, request *relayRequest) (*relayResponse, error) {
	response, _ := e.runPhase(ctx, *request) // The response has the error.
	return &response, nil
}

func (e *Evictor) relayPhase(ctx context.Context, request relayRequest) (sum relayResponse) {
	parts := e.namespace.DivideByShards(request.Ranges)
	if len(parts) == 0 {
		return sum
	}
	if len(parts) <= fanOut {
		sum = e.serveShards(ctx, &request)
		request.Ranges = e.namespace.ListStripes(request.Ranges)
		sum.addResponse(e.relayPhase(ctx, request))
	} else {
		coverage.Mark("eviction was relayed")
		shares := slices.Collect(slices.Chunk(parts, (len(parts)+fanOut-1)/fanOut))
		sum = sumConcurrently(shares, func(share []shard.KeyRange) relayResponse {
			relayed := request
			relayed.Ranges = shard.JoinRanges(share)
			return e.callRelay(ctx, &relayed)
		})
	}
	sum.Histogram = sum.Histogram.Compact(request.ExcessBytes, namespace.MaxHistogramPointCount)
	return sum
}

// callRelay serves request itself if no replica of the first shard answers. All phases may be repeated.
func (e *Evictor) callRelay(ctx context.Context, request *relayRequest) relayResponse {
	first, _ := e.router.Map().Lookup(shard.Namespace, request.Ranges[0].Start)
	for _, index := range rand.Perm(len(first.Replicas)) { // The parts of a split list the same node first.
		replica := first.Replicas[index]
		if member, isKnown := e.mirror.GetMember(replica.Node); isKnown && member.Liveness == core.Alive {
			if response, err := relayMethod.Call(ctx, e.router.Endpoint(), replica.Node, request); err == nil {
				return *response
			}
		}
	}
	return e.relayPhase(ctx, *request)
}

func (e *Evictor) serveShards(ctx context.Context, request *relayRequest) (response relayResponse) {
	queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var err error
	switch request.Phase {
	case pollPhase, measurePhase:
		response.Bytes, err = e.namespace.MeasureRanges(queryCtx, request.Ranges, request.Phase == pollPhase)
	case rankPhase:
		response.Histogram, err = e.namespace.ReadUseHistogram(queryCtx, request.Ranges, request.ExcessBytes, request.Now, request.RanksKeptLast)
	case evictPhase:
		var unused [][]namespace.UnusedFile
		unused, err = e.namespace.ListUnused(queryCtx, request.Ranges, request.Cutoff, request.Now)
		response = sumConcurrently(unused, func(files []namespace.UnusedFile) relayResponse {
			return e.deleteFiles(ctx, files, request.PolicyVersion)
		})
	}
	response.addError(err)
	return response
}

func (e *Evictor) deleteFiles(
	ctx context.Context, files []namespace.UnusedFile, version core.PolicyVersion,
) (response relayResponse) {
	for batch := range slices.Chunk(files, deleteBatchSize) {
		if _, known := e.mirror.GetVersionedPolicies(); known.IsAfter(version) || response.Failure.Err() != nil {
			break
		}
		for index, err := range e.files.DeleteAll(ctx, batching.Map(batch, buildDeleteRequest)) {
			switch {
			case err == nil:
				response.FileCount, response.Bytes = response.FileCount+1, response.Bytes+batch[index].Size
			case !errors.Is(err, core.ErrPrecondition) && !errors.Is(err, core.ErrImmutable): // used or protected meanwhile
				response.addError(err)
			}
		}
	}
	counters.EvictedFiles.Add(float64(response.FileCount))
	counters.EvictedBytes.Add(float64(response.Bytes))
	return response
}

// buildDeleteRequest deletes file unless it has been used since it was ranked.
func buildDeleteRequest(file namespace.UnusedFile) volume.DeleteRequest {
	return volume.DeleteRequest{Path: file.Path, Precondition: core.Precondition{Ref: file.Ref, MaxLastUse: file.LastUse}}
}

func sumConcurrently[Item any](items []Item, run func(Item) relayResponse) (sum relayResponse) {
	responses := make([]relayResponse, len(items))
	var group sync.WaitGroup
	for index, item := range items {
		group.Go(func() { responses[index] = run(item) })
	}
	group.Wait()
	for _, response := range responses {
		sum.addResponse(response)
	}
	return sum
}

func (r *relayResponse) addResponse(other relayResponse) {
	r.Bytes, r.FileCount = r.Bytes+other.Bytes, r.FileCount+other.FileCount
	r.Histogram, r.Failure = append(r.Histogram, other.Histogram...), cmp.Or(r.Failure, other.Failure)
}

func (r *relayResponse) addError(err error) {
	if err != nil {
		r.Failure = cmp.Or(r.Failure, core.NewFailure(fmt.Errorf("%w: %s", core.ErrUnavailable, err.Error())))
	}
}
