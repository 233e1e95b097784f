// Package control keeps the cluster's configuration: members, the directory of shards, tokens,
// retention rules and the reclamation setting.
//
// One shard that never splits orders all changes and stamps each record with a version. Every node
// keeps a durable Mirror of all records and answers lookups from it, so reads and saves continue
// while that shard has no quorum. A node's Service holds one long-polling heartbeat open to the
// control leader, which carries its Report one way and new records the other. Only while it reaches
// no leader does it exchange records with other nodes.
//
// Invariants:
//   - A mirror at cursor C has every record whose latest version is at most C.
//   - A deleted record remains as a tombstone, so a mirror of any age syncs incrementally.
//   - A member that the operator removed or declared lost never becomes active again.
package control

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
