package redundancy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// minFreePercent is the free share of a disk below which no blob moves there for the sake of its zone.
	minFreePercent = 2
	// minWritablePermille is the free share below which no new code counts on the host.
	minWritablePermille = 1
	// maxZoneLoad bounds the fragments on each host of a small zone, as a multiple of the cluster's mean.
	maxZoneLoad = 4
)

// Topology is an immutable snapshot of the members, by host and domain. In this package, a zone is the result of
// core.Member.GetDomain, and so a site in a cluster with sites.
type Topology struct {
	members map[core.NodeID]core.Member
	// hostCount includes dead and draining hosts, so that an outage does not change the target schemes.
	// usableHostCount does not.
	hostCount, usableHostCount int
	// smallSpaces and largeSpaces are the results of listHostSpaces for small and for large content.
	smallSpaces, largeSpaces []int64
	// freeFraction is the free share of the space of all nodes that accept blobs.
	freeFraction float64
	// domainHostCounts has the active hosts of each zone, dead ones too. It is nil if codes ignore the zones.
	// usableDomainHostCounts omits the dead ones, and aliveDomainHostCounts the suspect ones too.
	domainHostCounts, usableDomainHostCounts, aliveDomainHostCounts map[string]int
	// destinations has the nodes of each zone to which a blob can move.
	destinations map[string][]destination
	// A new code with more than maxNarrowDataCount data fragments needs fragments of minWideFragmentSize.
	minFragmentSize, minWideFragmentSize int64
	blockSize                            int64
	hasSites, requiresTwoSites           bool
}

type destination struct {
	node core.NodeID
	host string
	// acceptsSmall distinguishes topologies in which small content has other destinations.
	acceptsSmall bool
}

// NewTopology returns the Topology of members, whose blob stores have blocks of blockSize bytes.
func NewTopology(members []core.Member, blockSize int) *Topology {
	t := &Topology{
		members:         make(map[core.NodeID]core.Member, len(members)),
		destinations:    map[string][]destination{},
		minFragmentSize: int64(blockSize / minFragmentsPerBlock),
		blockSize:       int64(blockSize),
		smallSpaces:     listHostSpaces(members, true),
		largeSpaces:     listHostSpaces(members, false),
		freeFraction:    computeFreeFraction(members),
	}
	for _, member := range members {
		t.members[member.ID] = member
		// The record may be a step too low. Content would then stay confined although the status reports no low space.
		minFreeBytes := member.CapacityBytes / 100 * minFreePercent
		if !member.NeedsReplacement() && member.FreeBytes >= minFreeBytes-minFreeBytes/core.FreeSpaceSteps {
			acceptsSmall := member.CanStore(core.BlobSize{StoredBytes: t.blockSize, IsSmall: true})
			added := destination{member.ID, member.Host, acceptsSmall}
			t.destinations[member.GetDomain()] = append(t.destinations[member.GetDomain()], added)
		}
	}
	t.hostCount = countHosts(members, func(member core.Member) bool { return member.Role != core.Removed })
	t.usableHostCount = countHosts(members, func(member core.Member) bool { return !member.NeedsReplacement() })
	if hostCounts := t.countPresentHosts(func(core.Member) bool { return false }); !hasDominantZone(hostCounts) {
		t.domainHostCounts = hostCounts
		t.usableDomainHostCounts = t.countPresentHosts(func(member core.Member) bool { return member.Liveness == core.Dead })
		t.aliveDomainHostCounts = t.countPresentHosts(func(member core.Member) bool { return member.Liveness != core.Alive })
	}
	t.hasSites = len(members) > 0 && members[0].Site != ""
	t.requiresTwoSites = t.hasSites && t.hasSecondSite()
	diskHostCount := countHosts(members, func(member core.Member) bool {
		return member.Role != core.Removed && member.HasDisks
	})
	if 2*diskHostCount >= t.hostCount {
		t.minWideFragmentSize = int64(blockSize)
	}
	return t
}

func countHosts(members []core.Member, matches func(core.Member) bool) int {
	return core.CountHosts(slices.Values(members), len(members), matches)
}

// hasDominantZone reports whether one zone has nearly all hosts. The others could not hold a copy of
// everything, and one host with a wrong zone would otherwise turn all codes into replicas.
func hasDominantZone(hostCounts map[string]int) bool {
	totalCount, largestCount := sumHostCounts(hostCounts), 0
	for _, hostCount := range hostCounts {
		largestCount = max(largestCount, hostCount)
	}
	return 2*maxZoneLoad*(totalCount-largestCount) < totalCount
}

func sumHostCounts(hostCounts map[string]int) (totalCount int) {
	for _, hostCount := range hostCounts {
		totalCount += hostCount
	}
	return totalCount
}

// GetMember implements Members.
func (t *Topology) GetMember(id core.NodeID) (core.Member, bool) {
	member, isKnown := t.members[id]
	return member, isKnown
}

// ListNodes returns the members that match, in ID order.
func (t *Topology) ListNodes(matches func(core.Member) bool) (nodes []core.NodeID) {
	for id, member := range t.members {
		if matches(member) {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// HasSites reports whether the domains are sites.
func (t *Topology) HasSites() bool { return t.hasSites }

// HasSeveralZones reports whether more than one zone can take blobs.
func (t *Topology) HasSeveralZones() bool { return len(t.destinations) > 1 }

// HasSameDestinations reports whether blobs can move to the same nodes, hosts and zones in t and other.
func (t *Topology) HasSameDestinations(other *Topology) bool {
	return t == other || maps.EqualFunc(t.destinations, other.destinations, slices.Equal)
}

// HasGainedSpace reports whether a destination that had less than awaitedBytes for a blob in previous has more now.
func (t *Topology) HasGainedSpace(previous *Topology, awaitedBytes int64) bool {
	for _, inZone := range t.destinations {
		for _, candidate := range inZone {
			before, now := previous.members[candidate.node], t.members[candidate.node]
			hasGained := func(isSmall bool, limit int64) bool {
				return before.GetUsableBytes(isSmall) < min(limit, now.GetUsableBytes(isSmall))
			}
			if hasGained(false, awaitedBytes) || hasGained(true, min(awaitedBytes, t.blockSize)) {
				return true
			}
		}
	}
	return false
}

// FormatDestinations returns the same text for topologies that have the same destinations.
func (t *Topology) FormatDestinations() string { return fmt.Sprintf("%#v", t.destinations) }

// spansZones reports whether the blobs of scheme are spread to survive the loss of a zone.
func (t *Topology) spansZones(scheme core.Scheme) bool {
	return t.HasSeveralZones() && t.hasZoneLimit(scheme)
}

// CanSpreadOverZones reports whether the hosts that have space can hold scheme so that it survives the loss of any zone.
func (t *Topology) CanSpreadOverZones(scheme core.Scheme) bool {
	blobCount := 0
	for _, inZone := range t.destinations {
		hosts := map[string]bool{}
		for _, candidate := range inZone {
			if hosts[candidate.host] = true; len(hosts) == scheme.ParityCount {
				break
			}
		}
		blobCount += len(hosts)
	}
	return t.spansZones(scheme) && blobCount >= scheme.CountBlobs()
}

// hasZoneLimit is spansZones if several zones have space.
func (t *Topology) hasZoneLimit(scheme core.Scheme) bool {
	return !scheme.IsCoded() || t.domainHostCounts != nil
}

// GetZoneLimit returns the most blobs of scheme that one zone should hold. New fragments keep that limit even if
// the hosts are too full for a move.
func (t *Topology) GetZoneLimit(scheme core.Scheme) int {
	if t.spansZones(scheme) || scheme.IsCoded() && t.hasZoneLimit(scheme) {
		return scheme.ParityCount
	}
	return scheme.CountBlobs()
}

// fitsZones reports whether code can be placed with at most its ParityCount of fragments in each zone.
func (t *Topology) fitsZones(code core.Scheme) bool {
	return t.domainHostCounts == nil || fitsHostCounts(code, t.domainHostCounts)
}

// fitsHostCounts is fitsZones for zones that have hostCounts.
func fitsHostCounts(code core.Scheme, hostCounts map[string]int) bool {
	fragmentCount, totalCount := 0, sumHostCounts(hostCounts)
	for _, hostCount := range hostCounts {
		fragmentCount += min(hostCount, code.ParityCount, maxZoneLoad*code.CountBlobs()*hostCount/totalCount)
	}
	return fragmentCount >= code.CountBlobs()
}

// GetMinCodedSize returns the size below which content keeps its replicas in any cluster: that of two fragments.
func GetMinCodedSize(blockSize int) int64 { return 2 * int64(blockSize/minFragmentsPerBlock) }
