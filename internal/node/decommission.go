package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A removal has three steps, so that no entry lists a removed node however late a command arrives:
//
//  1. The member becomes core.Retiring. That cannot be undone, because step 2 cannot.
//  2. The member stops sealing, and every namespace shard starts to refuse links to its new blobs. Once the
//     watermark has passed the earlier links, so that the index knows all linked blobs of the member, every
//     index shard starts to refuse further ones.
//  3. The member becomes core.Removed once nothing lists it. Until then it serves the blobs that were
//     listed before step 2, and repair moves them.
//
// The control leader performs steps 2 and 3, so an interrupted removal completes unaided.

const (
	// removalTimeout bounds the wait of RemoveMember for steps 2 and 3.
	removalTimeout       = 5 * time.Minute
	removalRetryInterval = time.Second
	refreshTimeout       = 5 * time.Second
)

// refreshMethod returns once the callee knows its current role.
var refreshMethod = rpc.NewMethod[codec.Empty, codec.Empty]("node.refresh")

// DrainMember makes the cluster move all blobs and shard replicas off member id.
func (n *Node) DrainMember(ctx context.Context, id core.NodeID) error {
	return n.Control.SetRole(ctx, id, core.Draining)
}

// RemoveMember removes a draining or dead member permanently. It fails with core.ErrPrecondition while
// a shard or an index entry still lists a replica on it, or it may have last copies. It can be repeated.
func (n *Node) RemoveMember(ctx context.Context, id core.NodeID) error {
	if err := n.Mirror.Refresh(ctx); err != nil {
		return err
	}
	member, isKnown := n.Mirror.GetMember(id)
	if isKnown && !member.NeedsReplacement() {
		return fmt.Errorf("%w: node %s is active; run `dedupvol node drain %[2]s` first", core.ErrPrecondition, id)
	}
	if member.Role == core.Removed {
		return n.banFormerMember(ctx, id)
	}
	if member.IsAwaited() { // The operator does not expect its return.
		if err := n.Control.EndDeferral(ctx, id); err != nil {
			return err
		}
	}
	if err := n.checkRemovable(ctx, id); err != nil {
		return err
	}
	if member.Role != core.Retiring {
		if err := n.Control.SetRole(ctx, id, core.Retiring); err != nil {
			return err
		}
	}
	return n.waitForRemoval(ctx, id)
}

// banFormerMember keeps a member that lost its address to another node from ever returning.
func (n *Node) banFormerMember(ctx context.Context, id core.NodeID) error {
	if err := n.checkRemovable(ctx, id); err != nil {
		return err
	}
	if err := n.Control.SetRole(ctx, id, core.Removed); err != nil {
		return err
	}
	if err := n.retireNodes(ctx, []core.NodeID{id}); err != nil {
		return err
	}
	return n.checkUnreferenced(ctx, id)
}

func (n *Node) waitForRemoval(ctx context.Context, id core.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	for {
		_, changed := n.Mirror.ListMembers()
		if member, _ := n.Mirror.GetMember(id); member.Role == core.Removed {
			return nil
		}
		select {
		case <-changed:
		case <-n.group.Context().Done():
			return core.ErrStopped
		case <-ctx.Done():
			return fmt.Errorf("%w: the removal of node %s continues in the background; see `dedupvol status`",
				core.ErrUnavailable, id)
		}
	}
}

// checkUnreferenced fails with core.ErrPrecondition if a shard or an index entry lists a replica on id.
func (n *Node) checkUnreferenced(ctx context.Context, id core.NodeID) error {
	for _, kind := range []shard.Kind{shard.Control, shard.Namespace, shard.Index} {
		for _, descriptor := range n.Router.Map().List(kind) {
			if _, ok := descriptor.FindReplica(id); ok {
				return fmt.Errorf("%w: node %s still holds a replica of %s shard %s; retry when it has moved",
					core.ErrPrecondition, id, kind, descriptor.ID)
			}
		}
	}
	return n.checkBlobsUnlisted(ctx, id)
}

func (n *Node) checkBlobsUnlisted(ctx context.Context, id core.NodeID) error {
	for blobs, err := range index.NewClient(n.Router).ListNodeBlobs(ctx, id) {
		if err != nil {
			return err
		}
		if len(blobs) > 0 {
			return fmt.Errorf("%w: node %s still holds a needed copy of content %x; retry when it has moved",
				core.ErrPrecondition, id, blobs[0].Key)
		}
	}
	return nil
}

// completeRemovals is the control leader's task for steps 2 and 3.
func (n *Node) completeRemovals(ctx context.Context, leader *multiraft.Leader) {
	for isRetired := map[core.NodeID]bool{}; ctx.Err() == nil; {
		members, changed := n.Mirror.ListMembers()
		err := n.retireMembers(ctx, members, isRetired)
		if err == nil {
			err = n.removeRetiredMembers(ctx, members)
		}
		if err != nil {
			leader.LogFailure(ctx, "remove members", err)
			core.Sleep(ctx, removalRetryInterval)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// retireMembers performs step 2 for those of members that isRetired lacks, and adds them to it. It
// includes the members that were removed without step 1, as by a forced recovery.
func (n *Node) retireMembers(ctx context.Context, members []core.Member, isRetired map[core.NodeID]bool) error {
	var nodes []core.NodeID
	for _, member := range members {
		if !isRetired[member.ID] && (isRetiring(member) || n.Mirror.CheckAdmission(member.ID) != nil) {
			nodes = append(nodes, member.ID)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	n.stopSeals(ctx, members)
	err := n.retireNodes(ctx, nodes)
	for _, node := range nodes {
		isRetired[node] = err == nil
	}
	return err
}

// retireNodes returns once each blob on nodes is listed, or can be neither linked nor listed anymore.
func (n *Node) retireNodes(ctx context.Context, nodes []core.NodeID) error {
	if err := namespace.NewClient(n.Router).RetireNodes(ctx, nodes); err != nil {
		return err
	}
	// The blobs of a removed node count as lost, so only those of a retiring one are worth the wait.
	if members, _ := n.Mirror.ListMembers(); slices.ContainsFunc(members, isRetiring) {
		// The responses have raised the local epoch to that of every link which the shards had accepted.
		if err := n.watermark.WaitUntilAbove(ctx, n.Endpoint.Epochs().Now()); err != nil {
			return err
		}
	}
	return index.NewClient(n.Router).RetireNodes(ctx, nodes)
}

// stopSeals tells the retiring members their role, so that few saves are refused for sealing on them.
func (n *Node) stopSeals(ctx context.Context, members []core.Member) {
	var calls sync.WaitGroup
	for _, member := range members {
		if isRetiring(member) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
				defer cancel()
				_, _ = refreshMethod.Call(ctx, n.Endpoint, member.ID, &codec.Empty{})
			})
		}
	}
	calls.Wait()
}

func (n *Node) serveRefresh(ctx context.Context, _ *codec.Empty) (*codec.Empty, error) {
	ctx, cancel := n.group.BindContext(ctx)
	defer cancel()
	return &codec.Empty{}, n.Mirror.Refresh(ctx)
}

// removeRetiredMembers performs step 3.
func (n *Node) removeRetiredMembers(ctx context.Context, members []core.Member) (joined error) {
	for _, member := range members {
		if !isRetiring(member) {
			continue
		}
		err := n.checkRemovable(ctx, member.ID)
		if err == nil {
			err = n.Control.SetRole(ctx, member.ID, core.Removed)
		}
		joined = errors.Join(joined, err)
	}
	return joined
}

func isRetiring(member core.Member) bool { return member.Role == core.Retiring }
