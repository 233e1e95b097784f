// Package redundancy is the one model of how content is stored. From an entry, the answers of its hosts
// and the membership, it decides whether the content is readable and durable, which scheme it should
// have, and what the next step toward that scheme is. Saves, repair, drain and fsck all call it.
//
// It performs no I/O and reads no clock.
package redundancy

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Members looks up the record of a node. Both core.Membership and Topology implement it.
type Members interface {
	GetMember(id core.NodeID) (core.Member, bool)
}

// ProbeResult is some content and what its hosts have answered.
type ProbeResult struct {
	core.Content
	// Presence has the answer for each of Content.ListLocations.
	Presence []core.Presence
	// Unverified has the indexes of the blobs that their hosts were still hashing when the probe ended. They are
	// core.Unknown.
	Unverified []int
	// StoredSize is that of a replica, or zero if it is unknown.
	StoredSize int64
}

// AcceptUnverified returns r in which the unverified blobs are core.Present.
func (r ProbeResult) AcceptUnverified() ProbeResult {
	accepted := r
	accepted.Presence, accepted.Unverified = slices.Clone(r.Presence), nil
	for _, index := range r.Unverified {
		accepted.Presence[index] = core.Present
	}
	return accepted
}

// NewProbeResult returns content with the answers that getPresence gives. A placeholder is core.Missing.
func NewProbeResult(content core.Content, getPresence func(core.Location) core.Presence) ProbeResult {
	result := ProbeResult{Content: content}
	for _, location := range content.ListLocations() {
		presence := core.Missing
		if !location.IsPlaceholder() {
			presence = getPresence(location)
		}
		result.Presence = append(result.Presence, presence)
	}
	return result
}

// PredictProbe assumes that exactly the nodes that are alive confirm their blobs. The result can order
// work or justify a copy, but never a link or a removal.
func PredictProbe(members Members, content core.Content) ProbeResult {
	return NewProbeResult(content, func(location core.Location) core.Presence {
		if member, _ := members.GetMember(location.Node); member.Liveness == core.Alive {
			return core.Present
		}
		return core.Unknown
	})
}

// SelectLocations returns the blobs whose answer is presence.
func (r ProbeResult) SelectLocations(presence core.Presence) []core.Location {
	selected := make([]core.Location, 0, len(r.Presence))
	for index, location := range r.ListLocations() {
		if r.Presence[index] == presence {
			selected = append(selected, location)
		}
	}
	return selected
}

// CombinePresence tells lost content from unreachable content. It returns core.Present if the confirmed
// blobs suffice for a read, and core.Missing if they would not even with those of all silent hosts.
func (r ProbeResult) CombinePresence() core.Presence {
	switch {
	case r.isReadable(func(answer core.Presence) bool { return answer == core.Present }):
		return core.Present
	case r.isReadable(func(answer core.Presence) bool { return answer != core.Missing }):
		return core.Unknown
	}
	return core.Missing
}

func (r ProbeResult) isReadable(isUsable func(core.Presence) bool) bool {
	fragmentCount := 0
	for _, answer := range r.Presence[len(r.Replicas):] {
		if isUsable(answer) {
			fragmentCount++
		}
	}
	hasReplica := slices.ContainsFunc(r.Presence[:len(r.Replicas)], isUsable)
	return hasReplica || r.Encoding != nil && fragmentCount >= r.Encoding.Scheme.DataCount
}

// HasMaxReplicas reports whether so many replicas may exist that no save should cause another. If they are not
// durable, their hosts are slow, and more copies would only add to the load and to the size of the entry.
func (r ProbeResult) HasMaxReplicas() bool {
	const maxReplicaCount = 8
	count := 0
	for _, presence := range r.Presence[:len(r.Replicas)] {
		if presence != core.Missing {
			count++
		}
	}
	return count >= maxReplicaCount
}

// IsDurable reports whether the confirmed blobs survive the loss of any one host, which a link requires
// (safety rule 7). That takes two replicas, or one fragment more than a read needs.
func (r ProbeResult) IsDurable(members Members) bool { return r.CountToleratedFailures(members) >= 1 }

// HasMargin reports whether the confirmed blobs are durable even if those of one host are corrupt, so that a link
// need not have them hashed. That takes three replicas, or two fragments more than a read needs.
func (r ProbeResult) HasMargin(members Members) bool { return r.CountToleratedFailures(members) >= 2 }

// CountToleratedFailures returns the highest number of hosts that can be lost, whichever they are, with
// the confirmed blobs still readable. It returns -1 if they are not readable now.
//
// It ignores a removed node, whose disk may be erased at any time, and an unknown one, which may share
// a host with another.
func (r ProbeResult) CountToleratedFailures(members Members) int {
	replicaHosts, fragmentHosts := make([]string, 0, 4), make([]string, 0, maxFragmentCount)
	for index, location := range r.ListLocations() {
		if r.Presence[index] != core.Present {
			continue
		}
		member, isKnown := members.GetMember(location.Node)
		switch {
		case !isKnown || member.Role == core.Removed || slices.Contains(replicaHosts, member.Host):
		case index < len(r.Replicas):
			replicaHosts = append(replicaHosts, member.Host)
		default:
			fragmentHosts = append(fragmentHosts, member.Host)
		}
	}
	// A loss takes every host with a replica, and then those with the most fragments.
	fatalCount := len(replicaHosts)
	if r.Encoding != nil {
		fatalCount += CountFatalFailures(fragmentHosts, r.Encoding.Scheme.DataCount)
	}
	return fatalCount - 1
}

// CountFatalFailures returns the fewest hosts whose loss leaves less than dataCount fragments, or voters.
// It sorts fragmentHosts, which has the host of each.
func CountFatalFailures(fragmentHosts []string, dataCount int) (hostCount int) {
	slices.Sort(fragmentHosts)
	fragmentCounts := make([]int, 0, maxFragmentCount)
	for index, host := range fragmentHosts {
		if index == 0 || host != fragmentHosts[index-1] {
			fragmentCounts = append(fragmentCounts, 0)
		}
		fragmentCounts[len(fragmentCounts)-1]++
	}
	slices.Sort(fragmentCounts)
	slices.Reverse(fragmentCounts)
	for remainingCount := len(fragmentHosts); remainingCount >= dataCount; hostCount++ {
		remainingCount -= fragmentCounts[hostCount]
	}
	return hostCount
}

// splitEncoding returns the result for the replicas alone, and for the fragments alone.
func (r ProbeResult) splitEncoding() (replicas, fragments ProbeResult) {
	replicas, fragments = r, r
	replicas.Encoding, replicas.Presence = nil, r.Presence[:len(r.Replicas)]
	fragments.Replicas, fragments.Presence = nil, r.Presence[len(r.Replicas):]
	return replicas, fragments
}
