package load

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Node Shard Latency SlowRequests Step AwaitedNode

// Latency describes recent events. Like all rates here, Rate is per second.
type Latency struct {
	Rate     float32
	P50, P99 time.Duration
}

// Node describes the client requests that a node has coordinated, its process and its shards.
type Node struct {
	// Requests covers the small ones.
	Requests              Latency
	CPUCores              float32
	SlowReads, SlowWrites SlowRequests
	// AwaitedNodes has the nodes for which most slow requests have waited.
	AwaitedNodes []AwaitedNode
	// Shards has those that the node leads, except idle ones.
	Shards []Shard
}

// SlowRequests describes the small requests that took over SlowThreshold.
type SlowRequests struct {
	Rate float32
	// Time is their total duration in each second, in seconds.
	Time  float32
	Steps []Step
}

// Step is the part of SlowRequests.Time that one step took. Steps can overlap.
type Step struct {
	Name string
	Time float32
}

// AwaitedNode counts the slow requests whose longest call went to Node.
type AwaitedNode struct {
	Node core.NodeID
	Rate float32
}

// Shard describes the operations that a replica has served as the leader, from their arrival there.
type Shard struct {
	ID            uint64
	Reads, Writes Latency
	// Queueing is the part of a write, or of a read that needs the log, until the replica's goroutine takes it.
	Queueing Latency
}
