// Package shard describes shards: key ranges that Raft replicates. The namespace, the index and control are state
// machines on them. Package routing sends operations to a shard, fsm defines and applies them, and multiraft hosts the
// replicas.
//
// For any key, each change of the descriptor that covers it raises the generation.
package shard

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
