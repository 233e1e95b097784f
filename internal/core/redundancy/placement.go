package redundancy

import (
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Placement says how well the blobs of some content are spread over hosts and zones.
type Placement uint8

// The values of Placement.
const (
	// Spread means that the content survives the loss of any zone.
	Spread Placement = iota
	// Confined means that it does not, and that no host of another zone can take a blob.
	Confined
	// Misplaced means that two blobs share a host, or that one should move to another zone.
	Misplaced
)

// AssessPlacement judges the fragments of content, or else its replicas. A blob on a dead node counts,
// because the node may return before it is replaced.
func (t *Topology) AssessPlacement(content core.Content) Placement {
	holders, scheme := t.selectAssessed(content)
	size := t.estimateBlobSize(content, 0, scheme)
	if _, canMove := t.findZoneMove(holders, scheme, size); canMove || holders.shareHost() {
		return Misplaced
	}
	isOverLimit := func(holder core.Member) bool { return holders.countInDomain(holder.GetDomain()) > scheme.ParityCount }
	if slices.ContainsFunc(holders, isOverLimit) {
		return Confined
	}
	return Spread
}

// ComputeAwaitedBytes returns the size of a blob of Confined content, if a smaller one could move, or else zero.
func (t *Topology) ComputeAwaitedBytes(content core.Content) int64 {
	holders, scheme := t.selectAssessed(content)
	if _, canMove := t.findZoneMove(holders, scheme, core.BlobSize{}); !canMove {
		return 0
	}
	return t.estimateBlobSize(content, 0, scheme).StoredBytes
}

func (t *Topology) selectAssessed(content core.Content) (holderList, core.Scheme) {
	if content.Encoding != nil {
		return t.listHolders(content.Encoding.Fragments), content.Encoding.Scheme
	}
	holders := t.listHolders(content.Replicas)
	return holders, core.NewReplicaScheme(max(len(holders), MinReplicaCount))
}

// holderList has the node of each blob of one scheme.
type holderList []core.Member

// listHolders omits removed and unknown nodes.
func (t *Topology) listHolders(locations []core.Location) holderList {
	holders := make(holderList, 0, len(locations))
	for _, location := range locations {
		if member, isKnown := t.members[location.Node]; isKnown && member.Role != core.Removed {
			holders = append(holders, member)
		}
	}
	return holders
}

// findHost returns the index of the first holder on host, or -1.
func (h holderList) findHost(host string) int {
	return slices.IndexFunc(h, func(holder core.Member) bool { return holder.Host == host })
}

func (h holderList) shareHost() bool {
	for index := range h {
		if h.findHost(h[index].Host) < index {
			return true
		}
	}
	return false
}

func (h holderList) countInDomain(zone string) (count int) {
	for index := range h {
		if h[index].GetDomain() == zone {
			count++
		}
	}
	return count
}

// findZoneMove applies the one rule for zones: none holds more blobs than the scheme can lose. It
// returns the index of a holder that breaks the rule, if another zone can take its blob.
func (t *Topology) findZoneMove(holders holderList, scheme core.Scheme, size core.BlobSize) (int, bool) {
	if !t.spansZones(scheme) {
		return 0, false
	}
	for index, holder := range slices.Backward(holders) {
		if holders.countInDomain(holder.GetDomain()) <= scheme.ParityCount {
			continue
		}
		others := slices.Delete(slices.Clone(holders), index, index+1)
		canStore := func(member *core.Member) bool { return member.CanStore(size) }
		if t.hasDestination(others, scheme.ParityCount, canStore) {
			return index, true
		}
	}
	return 0, false
}

// hasDestination reports whether a node that isEligible can take a blob beside others, in a zone that has fewer than
// zoneLimit of them.
func (t *Topology) hasDestination(others holderList, zoneLimit int, isEligible func(*core.Member) bool) bool {
	for _, zone := range slices.Sorted(maps.Keys(t.destinations)) {
		if others.countInDomain(zone) >= zoneLimit {
			continue
		}
		for _, candidate := range t.destinations[zone] {
			if others.findHost(candidate.host) < 0 && isEligible(new(t.members[candidate.node])) {
				return true
			}
		}
	}
	return false
}
