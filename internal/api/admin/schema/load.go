package schema

// Load is the part of Status that says where requests wait. All figures of the load cover the last 10 to 20 s.
type Load struct {
	// RequestsPerSecond counts the small client requests: those that transfer and save at most 1 MiB.
	RequestsPerSecond float32 `json:"requests_per_second"`
	// SlowReads and SlowWrites describe those that took longer than SlowSeconds.
	SlowSeconds float32      `json:"slow_seconds"`
	SlowReads   SlowRequests `json:"slow_reads"`
	SlowWrites  SlowRequests `json:"slow_writes"`
	// HottestNodes and HottestShards have up to five IDs, the hottest first.
	HottestNodes  []string `json:"hottest_nodes"`
	HottestShards []string `json:"hottest_shards"`
}

// SlowRequests describes the slow requests of the whole cluster.
type SlowRequests struct {
	PerSecond   float32 `json:"per_second"`
	MeanSeconds float32 `json:"mean_seconds"`
	// Steps has the longest first. They can overlap.
	Steps []Step `json:"steps"`
}

// Step is the mean time of one step over all slow requests.
type Step struct {
	Name        string  `json:"name"`
	MeanSeconds float32 `json:"mean_seconds"`
}

// Latency describes recent requests or operations.
type Latency struct {
	PerSecond  float32 `json:"per_second"`
	P50Seconds float32 `json:"p50_seconds"`
	P99Seconds float32 `json:"p99_seconds"`
}

// NodeLoad is the load of one node.
type NodeLoad struct {
	// AwaitedFraction is the share of the cluster's slow requests that have waited longest for this node.
	AwaitedFraction float32 `json:"awaited_fraction"`
	CPUCores        float32 `json:"cpu_cores"`
	// Requests covers the small client requests that the node has coordinated.
	Requests Latency `json:"requests"`
	// OperationsPerSecond is the sum over the shards that the node leads, and QueueingP99Seconds their maximum.
	OperationsPerSecond float32 `json:"operations_per_second"`
	QueueingP99Seconds  float32 `json:"queueing_p99_seconds"`
}

// ShardLoad covers the operations of a shard from their arrival at its leader.
type ShardLoad struct {
	Reads  Latency `json:"reads,omitzero"`
	Writes Latency `json:"writes,omitzero"`
	// Queueing is the wait until the leader's Raft loop takes a write, or a read that needs that loop.
	Queueing Latency `json:"queueing,omitzero"`
}

// CountOperations returns the reads and writes per second.
func (l *ShardLoad) CountOperations() float32 { return l.Reads.PerSecond + l.Writes.PerSecond }
