package routing

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

var errNoFollower = errors.New("no follower has answered")

// ExecuteOnFollowers sets the result of every call, which must be a query that any replica may answer. It asks one
// follower of each shard, once.
func (r *Router) ExecuteOnFollowers(ctx context.Context, kind shard.Kind, calls []*Call) {
	callsByRoute := map[*route][]*Call{}
	for _, call := range calls {
		target := r.shards.findRoute(kind, call.Operation.Key)
		callsByRoute[target] = append(callsByRoute[target], call)
	}
	failCalls(kind, calls, errNoFollower)
	delete(callsByRoute, nil)
	batching.ProcessAll(slices.Collect(maps.Keys(callsByRoute)), ComputeParallelism(len(callsByRoute)), func(target *route) {
		for part := range batching.SplitBySize(callsByRoute[target], MaxRequestBytes, (*Call).getSize) {
			r.askFollower(ctx, target, part)
		}
	})
}

func (r *Router) askFollower(ctx context.Context, target *route, calls []*Call) {
	followers := selectWitnesses(&target.descriptor, target.getLeader(), r.endpoint)
	if len(followers) == 0 {
		return
	}
	sent := &Request{Kind: target.descriptor.Kind, Shard: target.descriptor.ID}
	sent.Operations = batching.Map(calls, func(call *Call) Operation { return call.Operation })
	received, err := ExecuteMethod.Call(ctx, r.endpoint, followers[0].Node, sent)
	if err != nil || len(received.Results) != len(calls) {
		return
	}
	for index, result := range received.Results {
		if !result.IsMisrouted {
			calls[index].Result, calls[index].IsAnswered = result, true
		}
	}
}
