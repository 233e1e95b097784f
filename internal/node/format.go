package node

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// This file declares everything that the package stores or sends.

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple identity declareLostRequest declareLostResponse processLocation diskRoleRequest lossList
//msgp:vartuple inventoryResponse initReservation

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

type inventoryResponse struct {
	Inventory multiraft.Inventory
}

type declareLostRequest struct {
	Lost []core.NodeID
	// Plan is nil in the first round, which only stores the losses and suspends reclamation.
	Plan       *multiraft.RecoveryPlan
	DeclaredBy core.NodeID
	// CoordinatorAddress is the peer address of DeclaredBy, which the callee's mirror may lack.
	CoordinatorAddress string
}

type declareLostResponse struct {
	RestartedCount int
	// Failure concerns the other shards. The error of a call would discard the count.
	Failure core.Failure
}

// initReservation asks a node without a cluster to let only Node create one (init_reservation.go).
type initReservation struct {
	Node      core.NodeID
	Address   string
	IsRelease bool
}
