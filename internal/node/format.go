package node

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file declares everything that the package stores or sends.

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple identity declareLostRequest declareLostResponse processLocation diskRoleRequest lossList

type identity struct {
	Node    core.NodeID
	Cluster core.ClusterID
}

// processLocation describes the running process of a node.
type processLocation struct {
	Incarnation rpc.Incarnation
	Host        string
	Address     string
}

type diskRoleRequest struct {
	Disk disk.ID
	Role core.Role
}

// lossList holds nodes that a forced recovery has declared lost, and that control has not recorded as such.
type lossList struct {
	Nodes []core.NodeID
}

type declareLostRequest struct {
	Lost []core.NodeID
	// RestartsShards is false in the first round, which only suspends reclamation.
	RestartsShards bool
	// SplitParents is the result of shard.Store.FindSplitParents.
	SplitParents []shard.Descriptor
	// Surviving has the descriptors of the surviving replicas that lack a quorum. Without them, a replica that lags
	// behind a membership change would not ask the new member, and would restart the shard from its own, shorter log.
	Surviving []shard.Descriptor
}

type declareLostResponse struct {
	RestartedCount int
	DeferredCount  int
	// Failure concerns the other shards. The error of a call would discard the counts.
	Failure core.Failure
	// Descriptors describes the node's replicas. It is empty if RestartsShards was set.
	Descriptors []shard.Descriptor
}
