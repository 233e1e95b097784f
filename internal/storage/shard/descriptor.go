package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

func (k Kind) String() string {
	return [KindCount]string{Control: "control", Namespace: "namespace", Index: "index"}[k]
}

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Contains reports whether key is in the shard's range.
func (d *Descriptor) Contains(key Key) bool { return key >= d.Start && (d.End == "" || key < d.End) }

// Overlaps reports whether the two shards have a key in common.
func (d *Descriptor) Overlaps(other *Descriptor) bool {
	return d.Kind == other.Kind && (d.Contains(other.Start) || other.Contains(d.Start))
}

// FindReplica returns the replica on node.
func (d *Descriptor) FindReplica(node core.NodeID) (Replica, bool) {
	return d.findReplicaFunc(func(replica Replica) bool { return replica.Node == node })
}

// FindReplicaByID returns the replica that has id.
func (d *Descriptor) FindReplicaByID(id ReplicaID) (Replica, bool) {
	return d.findReplicaFunc(func(replica Replica) bool { return replica.ID == id })
}

func (d *Descriptor) findReplicaFunc(matches func(Replica) bool) (Replica, bool) {
	if index := slices.IndexFunc(d.Replicas, matches); index >= 0 {
		return d.Replicas[index], true
	}
	return Replica{}, false
}

// CountVoters returns the number of replicas that are not learners.
func (d *Descriptor) CountVoters() int {
	count := 0
	for _, replica := range d.Replicas {
		if !replica.IsLearner {
			count++
		}
	}
	return count
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.Rows += other.Rows
	c.Items += other.Items
	c.Bytes += other.Bytes
}

// Subtract subtracts other from c.
func (c *Counters) Subtract(other Counters) {
	c.Add(Counters{Rows: -other.Rows, Items: -other.Items, Bytes: -other.Bytes})
}

// Compare orders logs by their last positions, as a Raft election does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// describePathKey spells out the prefix of a stripe. The stripes follow all other paths of users.
func describePathKey(key Key) string {
	path := core.Path(key)
	if stripe := path.GetStripe(); stripe != "" {
		number := int(stripe[len(stripe)-1]) - int(core.FormatStripe(0)[len(stripe)-1]) + 1
		return fmt.Sprintf("%q in stripe %d of %d", path.TrimStripe(), number, core.StripeCount)
	}
	return fmt.Sprintf("%q", path)
}

// DescribeRange names the keys of the shard for the operator.
func (d *Descriptor) DescribeRange() string {
	noun, formatKey := "paths", describePathKey
	if d.Kind == Index {
		noun, formatKey = "index entries of the hashes", func(key Key) string { return fmt.Sprintf("%x", key) }
	}
	start, end := "the first", "the last"
	if d.Start != "" {
		start = formatKey(d.Start)
	}
	if d.End != "" {
		end = "before " + formatKey(d.End)
	}
	return fmt.Sprintf("the %s from %s to %s", noun, start, end)
}
