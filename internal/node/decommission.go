package node

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// DrainMember makes the cluster move all blobs and shard replicas off member id.
func (n *Node) DrainMember(ctx context.Context, id core.NodeID) error {
	return n.Control.SetRole(ctx, id, core.Draining)
}

// RemoveMember removes a draining or dead member for good. It fails with core.ErrPrecondition while
// a shard or an index entry still lists a replica on it.
func (n *Node) RemoveMember(ctx context.Context, id core.NodeID) error {
	if err := n.Mirror.Refresh(ctx); err != nil {
		return err
	}
	if member, ok := n.Mirror.GetMember(id); ok && !member.NeedsReplacement() {
		return fmt.Errorf("%w: node %s is active; run `dedupvol node drain %[2]s` first", core.ErrPrecondition, id)
	}
	if err := n.checkUnreferenced(ctx, id); err != nil {
		return err
	}
	return n.Control.SetRole(ctx, id, core.Removed)
}

// checkUnreferenced fails with core.ErrPrecondition if a shard or an index entry lists a replica on id.
func (n *Node) checkUnreferenced(ctx context.Context, id core.NodeID) error {
	for _, kind := range []shard.Kind{shard.Control, shard.Namespace, shard.Index} {
		for _, descriptor := range n.Router.Map().List(kind) {
			if _, ok := descriptor.FindReplica(id); ok {
				return fmt.Errorf("%w: node %s still holds a replica of %s shard %s; retry when it has moved", core.ErrPrecondition, id, kind, descriptor.ID)
			}
		}
	}
	for blobs, err := range index.NewClient(n.Router).ListNodeBlobs(ctx, id) {
		if err != nil {
			return err
		}
		if len(blobs) > 0 {
			return fmt.Errorf("%w: node %s still holds a needed copy of content %x; retry when it has moved", core.ErrPrecondition, id, blobs[0].Key)
		}
	}
	return nil
}
