package rpc

import "github.com/wutong-build/dedupvol/internal/core"

//msgp:vartuple requestHeader responseHeader

// ProtocolVersion is the version of the peer format. A node refuses any other.
const ProtocolVersion = 1

type requestHeader struct {
	Version uint8
	Cluster core.ClusterID
	From    core.NodeID
	// To is zero in a call by address.
	To     core.NodeID
	Epoch  core.Epoch
	Method string
}

type responseHeader struct {
	Epoch   core.Epoch
	Failure core.Failure
}
