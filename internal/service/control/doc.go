// Package control keeps the cluster's configuration: members, the directory of shards, tokens,
// prefix policies and the reclamation setting.
//
// One shard that never splits orders all changes and stamps each record with a version. Every node
// keeps a durable Mirror of all records and answers lookups from it, so reads and saves continue
// while that shard has no quorum. A node's Service holds one long-polling heartbeat open to its
// parent in a tree whose root is the control leader. Changed Reports travel up the tree and new
// records down, so an idle node's cost does not depend on the size of the cluster. A node whose
// parent fails calls the leader itself, and one that reaches no leader exchanges records with others.
//
// Invariants:
//   - A mirror at cursor C has every record whose latest version is at most C.
//   - A deleted record remains as a tombstone, so a mirror of any age syncs incrementally.
//   - A member that the operator removed or declared lost never becomes active again.
package control

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
