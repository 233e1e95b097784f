package upgrade

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// This file declares everything that the package sends.

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Versions

// Versions are those of one node. Supported is the newest of its binary.
type Versions struct {
	Active, Prepared, Supported core.ClusterVersion
}

// prepareMethod prepares the requested version. It is called only on nodes whose binary has it.
var prepareMethod = rpc.NewMethod[core.ClusterVersion, Versions]("upgrade.prepare")

// ServePreparation lets any node finalize an upgrade with endpoint.
func ServePreparation(endpoint *rpc.Endpoint) {
	prepareMethod.Handle(endpoint, func(_ context.Context, version *core.ClusterVersion) (*Versions, error) {
		gate := endpoint.Versions()
		err := gate.Prepare(*version)
		return &Versions{gate.GetActive(), gate.GetPrepared(), core.MaxVersion}, err
	})
}

// IsPrepareRequest reports whether frame asks a node to prepare core.MaxVersion.
func IsPrepareRequest(frame []byte) bool {
	version := prepareMethod.DecodeRequest(frame)
	return version != nil && *version == core.MaxVersion
}
