package routing

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

var noLocalReplica = core.NewFailure(fmt.Errorf("%w: this node has no replica that serves the key", core.ErrUnavailable))

// ExecuteLocally sets the result of every call, which must be a query that any replica may answer. It asks only the replicas
// on this node, and sends no message.
func (r *Router) ExecuteLocally(ctx context.Context, kind shard.Kind, calls []*Call) {
	callsByShard := map[shard.ID][]*Call{}
	for _, call := range calls {
		id := r.shards.FindID(kind, call.Operation.Key)
		call.Result, callsByShard[id] = Result{Failure: noLocalReplica}, append(callsByShard[id], call)
	}
	for id, shardCalls := range callsByShard {
		sent := &Request{Kind: kind, Shard: id, Operations: batching.Map(shardCalls, func(call *Call) Operation { return call.Operation })}
		received, err := ExecuteMethod.Call(ctx, r.endpoint, r.endpoint.Self(), sent)
		if err != nil {
			continue
		}
		for index, result := range received.Results {
			if !result.IsMisrouted {
				shardCalls[index].Result, shardCalls[index].IsAnswered = result, true
			}
		}
	}
}
