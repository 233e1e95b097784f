package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// findRelay returns the member that takes the heartbeats of node, or zero for the control leader.
//
// The present members, in ID order, form a heap below the leader. A relay therefore has a lower ID
// than its children, and mirrors that disagree cannot form a cycle. Members that are down keep their
// positions and are skipped, so a failure moves only the children of the failed member.
func findRelay(present []core.Member, node core.NodeID, fanout int) core.NodeID {
	for index, ok := slices.BinarySearchFunc(present, node, compareMemberID); ok && index >= fanout; {
		if index = index/fanout - 1; present[index].Liveness == core.Alive {
			return present[index].ID
		}
	}
	return 0
}

// subtree is an immutable set of the nodes whose heartbeats reach this one.
type subtree struct {
	reports map[core.NodeID]*Report
	// descendantCounts has an element for each child.
	descendantCounts map[core.NodeID]int
	checksum         uint64
}

// computeUpdate returns the difference from sent, or everything if sent is nil.
func (t *subtree) computeUpdate(sent *subtree) subtreeUpdate {
	update := subtreeUpdate{IsComplete: sent == nil, Checksum: t.checksum}
	switch sent {
	case t:
		return update
	case nil:
		sent = &subtree{}
	}
	for node, report := range t.reports {
		if previous := sent.reports[node]; previous == nil || previous.Version != report.Version {
			update.Changed = append(update.Changed, report)
		}
	}
	for node := range sent.reports {
		if t.reports[node] == nil {
			update.Removed = append(update.Removed, node)
		}
	}
	return update
}

// childTable holds the heartbeats that a relay or the leader receives. It is safe for concurrent use.
type childTable struct {
	// timeout is the silence after which a child and its descendants leave the subtree.
	timeout time.Duration
	// resized signals a node that has entered the subtree, or that a child reports as silent.
	resized chan struct{}

	mu       sync.Mutex
	children map[core.NodeID]*child
	// cached is nil after a change.
	cached *subtree
}

type child struct {
	report      *Report
	receivedAt  time.Time
	descendants map[core.NodeID]*Report
	checksum    uint64
}

func newChildTable(timeout time.Duration) *childTable {
	return &childTable{timeout: timeout, resized: make(chan struct{}, 1), children: map[core.NodeID]*child{}}
}

// recordHeartbeat reports whether the table now agrees with the sender. It does not after a lost or
// reordered update, a timeout or a restart.
func (t *childTable) recordHeartbeat(report *Report, update *subtreeUpdate, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	sender := t.children[report.Node]
	if sender == nil || update.IsComplete {
		sender = &child{descendants: map[core.NodeID]*Report{}}
		t.children[report.Node] = sender
		core.Notify(t.resized)
	}
	for _, changed := range update.Changed {
		if sender.descendants[changed.Node] == nil {
			core.Notify(t.resized)
		}
		sender.descendants[changed.Node] = changed
	}
	for _, node := range update.Removed {
		delete(sender.descendants, node)
		core.Notify(t.resized)
	}
	if sender.report == nil || sender.report.Version != report.Version || len(update.Changed)+len(update.Removed) > 0 {
		t.cached, sender.checksum = nil, sumVersions(sender.descendants)
	}
	sender.report, sender.receivedAt = report, now
	return sender.checksum == update.Checksum
}

// getSubtree drops the silent children. It returns the same pointer until something changes.
func (t *childTable) getSubtree(now time.Time) *subtree {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.children, func(_ core.NodeID, c *child) bool { return now.Sub(c.receivedAt) > t.timeout })
	if t.cached != nil && len(t.cached.descendantCounts) == len(t.children) {
		return t.cached
	}
	merged := &subtree{reports: map[core.NodeID]*Report{}, descendantCounts: map[core.NodeID]int{}}
	for node, c := range t.children {
		merged.descendantCounts[node] = len(c.descendants)
		for _, report := range append(slices.Collect(maps.Values(c.descendants)), c.report) {
			// A node that has changed its relay is briefly below two children.
			if !report.isOlderThan(merged.reports[report.Node]) {
				merged.reports[report.Node] = report
			}
		}
	}
	merged.checksum, t.cached = sumVersions(merged.reports), merged
	return merged
}

func sumVersions(reports map[core.NodeID]*Report) (sum uint64) {
	for _, report := range reports {
		sum += report.Version
	}
	return sum
}

// isOlderThan reports whether other is a later report of the same process.
func (r *Report) isOlderThan(other *Report) bool {
	return other != nil && other.Version-r.Version-1 < 1<<32
}
