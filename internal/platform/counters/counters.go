// Package counters counts the messages, log entries and disk writes of a process by cause.
//
// Unlike times, these counts do not depend on the machine, so a small cluster predicts those of a large one. They are
// global, because a process runs one node. An increment with labels takes about 50 ns.
package counters

import "github.com/prometheus/client_golang/prometheus"

var collectors []prometheus.Collector

// The counters of the peer protocol. Only the sender counts.
var (
	PeerRequests = newCounter("peer_requests", "Calls, one-way messages and streams sent to peers.", "method")
	PeerFrames   = newCounter("peer_frames", "Frames written to peers.", "type")
	PeerWrites   = newCounter("peer_writes", "Writes to the sockets of peers.").WithLabelValues()
	PeerBytes    = newCounter("peer_bytes", "Bytes written to the sockets of peers.").WithLabelValues()
	PeerDials    = newCounter("peer_dials", "Attempts to open a connection to a peer.", "protocol")
)

// The counters of the shards.
var (
	RaftMessages  = newCounter("raft_messages", "Messages sent between the replicas of shards.", "type")
	LogEntries    = newCounter("log_entries", "Log entries that the node has proposed as a leader.", "kind")
	HedgedCommits = newCounter("hedged_commits", "Late commits for which a leader has asked all followers.").WithLabelValues()
	ShedRequests  = newCounter("shed_requests", "Requests for an overloaded leader that the node has refused.").WithLabelValues()
	Elections     = newCounter("elections", "Elections that the node has won.", "cause")
	Snapshots     = newCounter("snapshots", "Snapshots of the node that a replica has accepted.", "recipient")
)

// TreeBlocks counts the compressed blocks of directory trees by their origin: "built" or "shared".
var TreeBlocks = newCounter("tree_blocks", "Blocks of directory trees that readers have requested.", "origin")

// TreeProbes counts the contents that the checks before the links of directory trees have probed.
var TreeProbes = newCounter("tree_probes", "Files and nodes that were probed before the link of a directory tree.").WithLabelValues()

// The counters of the eviction by size.
var (
	EvictedFiles = newCounter("evicted_files", "Files that the node has evicted by size.").WithLabelValues()
	EvictedBytes = newCounter("evicted_bytes", "Logical bytes that the node has evicted by size.").WithLabelValues()
	EvictionRows = newCounter("eviction_rows", "Links that the node has read to find the least recently used.").WithLabelValues()
)

// The counters of a file system that WrapFS has returned.
var (
	diskSyncs = newCounter("disk_syncs", "Calls of fsync and fdatasync.", "cause")
	diskBytes = newCounter("disk_bytes", "Bytes written to files.", "cause")
)

func newCounter(name, help string, labels ...string) *prometheus.CounterVec {
	options := prometheus.CounterOpts{Name: "dedupvol_work_" + name + "_total", Help: help}
	counter := prometheus.NewCounterVec(options, labels)
	collectors = append(collectors, counter)
	return counter
}

// Register adds all counters to registry.
func Register(registry prometheus.Registerer) { registry.MustRegister(collectors...) }
