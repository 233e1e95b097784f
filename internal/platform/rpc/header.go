package rpc

import "github.com/wutong-build/dedupvol/internal/core"

//msgp:vartuple Process Loss requestHeader responseHeader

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
	// Version is the sender's active version.
	Version core.ClusterVersion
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
	// MaxVersion is that of the sender's binary, or zero if that supports only core.Version4.
	MaxVersion core.ClusterVersion
}

type responseHeader struct {
	Epoch   core.Epoch
	Failure core.Failure
	From    Process
	// Successor is set if the request was refused because of that later process.
	Successor *Process
	// LostNodes is the sender's Losses, or empty if the request had their digest.
	LostNodes []Loss
	// Version is the sender's active version in Cluster. Both are zero at core.Version4.
	Version core.ClusterVersion
	Cluster core.ClusterID
	// MaxVersion is as in requestHeader.
	MaxVersion core.ClusterVersion
}
