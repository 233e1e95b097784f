package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	// From encodingHostCount hosts on, fragments replace most large replicas within moveDelayEpochs. Moving
	// those to a disk first would more than double the bytes that the disks write.
	encodingHostCount = 8
	moveDelayEpochs   = 30
)

var setDiskRoleMethod = rpc.NewMethod[diskRoleRequest, codec.Empty]("node.setDiskRole")

// configureDisks connects the blob store's disks to the node's identity and to the membership.
func (n *Node) configureDisks() {
	c := &n.config.Blob
	c.Disks.Node, c.Disks.GetCluster, c.Disks.IsNodeGone = n.ID(), n.Endpoint.Cluster, n.isMemberGone
	c.GetMoveDelay = n.computeMoveDelay
}

func (n *Node) isMemberGone(id core.NodeID) bool {
	member, _ := n.Mirror.GetMember(id)
	return member.Liveness == core.Dead || member.Role == core.Removed
}

func (n *Node) computeMoveDelay() core.Epoch {
	members, _ := n.Mirror.ListMembers()
	isUsable := func(member core.Member) bool { return !member.NeedsReplacement() }
	if core.CountHosts(slices.Values(members), encodingHostCount, isUsable) < encodingHostCount {
		return 0
	}
	return moveDelayEpochs
}

// SetDiskRole makes disk id of member owner core.Active, core.Draining or core.Removed. A removal fails with
// core.ErrPrecondition while the disk is active or has blobs.
func (n *Node) SetDiskRole(ctx context.Context, owner core.NodeID, id disk.ID, role core.Role) error {
	if _, isMember := n.Mirror.GetMember(owner); !isMember {
		return fmt.Errorf("%w: node %s is not a member", core.ErrNotFound, owner)
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, err := setDiskRoleMethod.Call(ctx, n.Endpoint, owner, &diskRoleRequest{Disk: id, Role: role})
	return err
}

func (n *Node) serveSetDiskRole(_ context.Context, request *diskRoleRequest) (*codec.Empty, error) {
	if request.Role == core.Removed {
		return &codec.Empty{}, n.Blobs.RemoveDisk(request.Disk)
	}
	return &codec.Empty{}, n.Blobs.SetDiskDraining(request.Disk, request.Role == core.Draining)
}
