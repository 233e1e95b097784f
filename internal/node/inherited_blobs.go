package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// A node that has lost its metadata keeps the blobs that the index lists under its former ID, and a forced
// recovery can unlist blobs. Both kinds may be the last copies, although nothing lists the node itself.

// checkAdoptionMethod returns core.ErrPrecondition while the callee may have such blobs.
var checkAdoptionMethod = rpc.NewMethod[codec.Empty, codec.Empty]("node.check-adoption")

// checkRemovable is checkUnreferenced that also fails while member id may have such blobs, unless it is dead.
func (n *Node) checkRemovable(ctx context.Context, id core.NodeID) error {
	if err := n.checkUnreferenced(ctx, id); err != nil {
		return err
	}
	if _, isKnown := n.Mirror.GetMember(id); !isKnown || n.isMemberGone(id) {
		return nil
	}
	callCtx, cancel := context.WithTimeout(ctx, 2*refreshTimeout)
	defer cancel()
	_, err := checkAdoptionMethod.Call(callCtx, n.Endpoint, id, &codec.Empty{})
	if err == nil || errors.Is(err, core.ErrPrecondition) {
		return err
	}
	if n.Control.IsReclaimSuspended() {
		return fmt.Errorf("%w: node %s does not answer, and may hold needed blobs that the forced recovery has unlisted; "+
			"start it, or retry when it is dead", core.ErrPrecondition, id)
	}
	// A silent member can have inherited needed blobs only from one that is gone and still listed.
	members, _ := n.Mirror.ListMembers()
	for _, former := range members {
		if !n.isMemberGone(former.ID) {
			continue
		}
		if err := n.checkBlobsUnlisted(ctx, former.ID); errors.Is(err, core.ErrPrecondition) {
			return fmt.Errorf("%w: node %s does not answer, and its disks may hold needed blobs of node %s; "+
				"start it, or retry when it is dead", core.ErrPrecondition, id, former.ID)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) serveCheckAdoption(ctx context.Context, _ *codec.Empty) (*codec.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return &codec.Empty{}, n.Maintenance.CheckNoLastCopies(ctx)
}
