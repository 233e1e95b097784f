package node

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// encodingWaitEpochs bounds how long a replica stays in the data directory for fragments to replace it.
const encodingWaitEpochs = 30

var setDiskRoleMethod = rpc.NewMethod[diskRoleRequest, codec.Empty]("node.setDiskRole")

// configureDisks connects the blob store's disks to the node's identity and to the membership.
func (n *Node) configureDisks() {
	c := &n.config.Blob
	c.Disks.Node, c.Disks.GetCluster, c.Disks.IsNodeGone = n.ID(), n.Endpoint.Cluster, n.isMemberGone
	// The store starts its moves before n.Repairer exists.
	topologies := redundancy.NewTopologyCache(n.Mirror, cmp.Or(c.BlockSize, blob.DefaultBlockSize))
	c.IsDueForMove = func(info blob.Info) bool {
		return isDueForMove(info, topologies.GetTopology(), n.Endpoint.Epochs().Now())
	}
}

func (n *Node) isMemberGone(id core.NodeID) bool {
	member, _ := n.Mirror.GetMember(id)
	return member.Liveness == core.Dead || member.Role == core.Removed
}

// isDueForMove delays the blobs that are likely to be deleted soon. Moving each replica before its encoding
// would more than double the bytes that the disks write.
func isDueForMove(info blob.Info, topology *redundancy.Topology, now core.Epoch) bool {
	if info.Pending {
		return false
	}
	if info.Fragment || info.Epoch+encodingWaitEpochs <= now {
		return true
	}
	return !topology.ChooseScheme(redundancy.Class{StoredSize: redundancy.RoundSize(info.StoredSize)}).IsCoded()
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
