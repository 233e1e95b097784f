package eviction

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple relayRequest relayResponse
//msgp:replace namespace.UseRank with:int64

var relayMethod = rpc.NewMethod[relayRequest, relayResponse]("retention.evict").RequireVersion(core.Version5)

// phase is a step of a round.
type phase uint8

const (
	// pollPhase is measurePhase that wakes no idle shard.
	pollPhase phase = iota
	measurePhase
	rankPhase
	evictPhase
)

// relayRequest runs Phase on the keys in Ranges, and on their stripes.
type relayRequest struct {
	Phase  phase
	Ranges []shard.KeyRange
	// ExcessBytes and RanksKeptLast belong to rankPhase, Cutoff and PolicyVersion to evictPhase, and Now to both.
	ExcessBytes int64
	Cutoff      namespace.UseRank
	Now         core.Timestamp
	// PolicyVersion is that of the rule. A node that knows a later one deletes nothing.
	PolicyVersion core.PolicyVersion
	RanksKeptLast bool
}

// relayResponse covers the shards that have answered.
type relayResponse struct {
	// Bytes were measured or evicted. FileCount belongs to evictPhase.
	Bytes, FileCount int64
	Histogram        namespace.UseHistogram
	// Failure is the error of one of the other shards.
	Failure core.Failure
}
