package index

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file retire.go -o retire_gen.go -io=false -tests=false -unexported
//msgp:vartuple retiredNodes
//msgp:ignore listingRequest

// retiredNodes is the setting of an index shard: the nodes whose blobs no command may list anymore.
//
// A floor cannot stand in for it. A node that was paused while it was removed adopts the current
// epoch from its first message, and may seal a blob before it learns of its removal.
type retiredNodes struct {
	Nodes []core.NodeID
}

var retireCommand = shard.NewCommand[retiredNodes, shard.Key](shard.Index, 40)

// RetireNodes makes every index shard refuse, with core.ErrFenced and for good, the commands that
// would list a further blob on one of nodes.
func (c *Client) RetireNodes(ctx context.Context, nodes []core.NodeID) (err error) {
	for header := (shard.Header{}); ; {
		header.Key, err = retireCommand.Call(ctx, c.router, header, &retiredNodes{Nodes: nodes})
		if err != nil || header.Key == "" {
			return err
		}
	}
}

// applyRetire returns the start of the next shard.
func applyRetire(tx *shard.Transaction, _ shard.Key, added *retiredNodes) (shard.Key, error) {
	var retired retiredNodes
	tx.GetSetting(&retired)
	nodes := slices.Concat(retired.Nodes, added.Nodes)
	slices.Sort(nodes)
	tx.SetSetting(&retiredNodes{Nodes: slices.Compact(nodes)})
	return tx.Descriptor().End, nil
}

// listingRequest is the request of a command that can list blobs.
type listingRequest interface {
	listAddedReplicas() []core.Location
}

func (r *addRefRequest) listAddedReplicas() []core.Location { return r.Replicas }

func (r *setReplicasRequest) listAddedReplicas() []core.Location {
	isListed := func(location core.Location) bool { return slices.Contains(r.Expected, location) }
	return slices.DeleteFunc(slices.Clone(r.Replicas), isListed)
}

// refuseRetiredNodes wraps apply, so that it never lists a blob on a retired node.
func refuseRetiredNodes[Request listingRequest, Response any](
	apply func(*shard.Transaction, shard.Key, Request) (Response, error),
) func(*shard.Transaction, shard.Key, Request) (Response, error) {
	return func(tx *shard.Transaction, key shard.Key, request Request) (response Response, _ error) {
		if err := checkRetirement(tx, request.listAddedReplicas()); err != nil {
			return response, err
		}
		return apply(tx, key, request)
	}
}

func checkRetirement(tx *shard.Transaction, added []core.Location) error {
	if len(added) == 0 {
		return nil
	}
	var retired retiredNodes
	tx.GetSetting(&retired)
	for _, location := range added {
		if slices.Contains(retired.Nodes, location.Node) {
			return fmt.Errorf("%w: node %s takes no replicas since its removal began", core.ErrFenced, location.Node)
		}
	}
	return nil
}
