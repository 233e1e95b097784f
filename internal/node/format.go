package node

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// This file declares everything that the package stores or sends.

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple identity declareLostRequest declareLostResponse processLocation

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

type declareLostRequest struct {
	Lost []core.NodeID
	// RestartsShards is false in the first round, which only suspends reclamation.
	RestartsShards bool
}

type declareLostResponse struct {
	RestartedCount int
	// Failure concerns the other shards. The error of a call would discard RestartedCount.
	Failure core.Failure
}
