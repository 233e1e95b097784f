package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// A node that has lost its metadata keeps the blobs that the index lists under its former ID, and a forced
// recovery can unlist blobs. Both kinds may be the last copies, although nothing lists the node itself.

// checkAdoptionMethod returns core.ErrPrecondition while the callee may have such blobs.
var checkAdoptionMethod = rpc.NewMethod[codec.Empty, codec.Empty]("node.check-adoption")

// checkRemovable is checkUnreferenced that also fails while member id may have such blobs.
func (n *Node) checkRemovable(ctx context.Context, id core.NodeID) error {
	if err := n.checkUnreferenced(ctx, id); err != nil {
		return err
	}
	if _, isKnown := n.Mirror.GetMember(id); !isKnown || n.Mirror.CheckAdmission(id) != nil {
		return nil
	}
	if n.isMemberGone(id) {
		return n.checkContentReadable(ctx, id)
	}
	callCtx, cancel := context.WithTimeout(ctx, 2*refreshTimeout)
	defer cancel()
	_, err := checkAdoptionMethod.Call(callCtx, n.Endpoint, id, &codec.Empty{})
	if err == nil || errors.Is(err, core.ErrPrecondition) {
		return err
	}
	if err := n.checkContentReadable(ctx, id); err != nil {
		return err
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

// checkContentReadable fails with core.ErrPrecondition while any content with refs may be unreadable. Member id
// cannot be asked for its blobs, and would restore that content from them if it returned.
func (n *Node) checkContentReadable(ctx context.Context, id core.NodeID) error {
	newRefusal := func(remedy string) error {
		return fmt.Errorf("%w: node %s does not answer, and may hold the last copies of unreadable content; start it, or "+
			"%s; only if its disks are permanently lost, run `dedupvol recover declare-lost %[2]s`",
			core.ErrPrecondition, id, remedy)
	}
	if n.Control.IsReclaimSuspended() {
		return newRefusal("run `dedupvol recover resume` first")
	}
	var outage index.Outage
	members, _ := n.Mirror.ListMembers()
	for _, member := range members {
		if member.Liveness != core.Alive {
			outage.Unavailable = append(outage.Unavailable, member.ID)
		}
	}
	effect, err := index.NewClient(n.Router).EvaluateOutage(ctx, outage)
	if err != nil {
		return err
	}
	hasDamage, err := n.Maintenance.MayHaveUnreadableContent(ctx)
	if err != nil {
		return err
	}
	if len(effect.Unreadable) > 0 || hasDamage {
		return newRefusal("retry when repair has ended and `dedupvol fsck` lists no lost_entries")
	}
	return nil
}

func (n *Node) serveCheckAdoption(ctx context.Context, _ *codec.Empty) (*codec.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return &codec.Empty{}, n.Maintenance.CheckNoLastCopies(ctx)
}
