package rpc

import "github.com/wutong-build/dedupvol/internal/core"

//msgp:vartuple Process Loss requestHeader responseHeader

// ProtocolVersion is the version of the peer format. A node refuses any other.
const ProtocolVersion = 4

// Incarnation orders the processes that have run under one node ID.
type Incarnation uint64

// Process identifies one start of a node. A node ID does not, because a data directory can be copied.
type Process struct {
	Node        core.NodeID
	Incarnation Incarnation
}

// Loss is a declaration that Node is lost.
type Loss struct {
	Node core.NodeID
	// DeclaredBy is the node that ran the command, or zero if that is unknown.
	DeclaredBy core.NodeID
}

type requestHeader struct {
	Version uint8
	Cluster core.ClusterID
	From    core.NodeID
	// To is zero in a call by address.
	To     core.NodeID
	Epoch  core.Epoch
	Method string
	// Incarnation is that of the sender.
	Incarnation Incarnation
	// LossDigest identifies the sender's Losses.
	LossDigest uint64
}

type responseHeader struct {
	Epoch   core.Epoch
	Failure core.Failure
	From    Process
	// Successor is set if the request was refused because of that later process.
	Successor *Process
	// LostNodes is the sender's Losses, or empty if the request had their digest.
	LostNodes []Loss
}
