package balance

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple nodeLoad

var loadMethod = rpc.NewMethod[codec.Empty, nodeLoad]("balance.load").RequireVersion(core.Version5)

// nodeLoad describes the last seconds of a node.
type nodeLoad struct {
	// Rate is the operations per second of the shards that the node leads.
	Rate float64
	// Utilization is the busy fraction of the processors that the process may use.
	Utilization float64
	// Queueing is the mean wait of a request for the goroutine of one of those shards.
	Queueing time.Duration
}
