// Package placement chooses the nodes that receive and serve blobs. It does no I/O.
package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
)

const (
	// MaxAttempts bounds the nodes that one write tries.
	MaxAttempts = 8
	// maxSampleCount bounds the random draws for one choice, before a scan of all members.
	maxSampleCount = 8
)

// Placer chooses the nodes that receive and serve replicas.
type Placer struct {
	self    core.NodeID
	members core.Membership
	peers   *peerhealth.Tracker

	mu     sync.Mutex
	groups *placementGroups
}

// New returns the placement of node self.
func New(self core.NodeID, members core.Membership, peers *peerhealth.Tracker) *Placer {
	return &Placer{self: self, members: members, peers: peers}
}

// GetMember treats an unknown node as a removed one that is its own host.
func (p *Placer) GetMember(node core.NodeID) core.Member {
	if member, ok := p.members.GetMember(node); ok {
		return member
	}
	return core.Member{ID: node, Host: node.String(), Role: core.Removed}
}

// GetRegisteredHost returns the host that node was started with, as far as the membership knows.
func (p *Placer) GetRegisteredHost(node core.NodeID) string {
	member := p.GetMember(node)
	return cmp.Or(member.DefaultHost, member.Host)
}

// CheckBootID refuses the answer of a node that runs on the kernel bootID, if the membership shows that only for
// another member. After a reboot, the containers of a machine register one at a time, and meanwhile count as two hosts.
func (p *Placer) CheckBootID(node core.NodeID, bootID string) error {
	member := p.GetMember(node)
	if bootID == "" || bootID == member.BootID {
		return nil
	}
	members, _ := p.members.ListMembers()
	for _, other := range members {
		hasDefaultHost := member.DefaultHost != "" || other.DefaultHost != ""
		if other.BootID == bootID && other.Role != core.Removed && hasDefaultHost {
			return fmt.Errorf("%w: node %s has not registered that it shares boot ID %s with node %s",
				core.ErrUnavailable, node, bootID, other.ID)
		}
	}
	return nil
}

// NewWriteSelector returns preferred in order, and then nodes for a blob of size. Those never
// share a host with an active attempt or with keep, and are not among excluded.
func (p *Placer) NewWriteSelector(
	size core.BlobSize, preferred []core.NodeID, keep []core.Location, excluded ...core.NodeID,
) hedge.Selector {
	return p.newSelector(func([]core.Member) core.BlobSize { return size }, preferred, keep, excluded)
}

// newSelector is NewWriteSelector for a size that depends on the nodes that already hold the blob.
func (p *Placer) newSelector(
	getSize func(holders []core.Member) core.BlobSize, preferred []core.NodeID, keep []core.Location,
	excluded []core.NodeID,
) hedge.Selector {
	var tried []core.NodeID
	return func(active []core.NodeID) (node core.NodeID, ok bool) {
		if len(tried) < len(preferred) {
			node, ok = preferred[len(tried)], true
		} else if len(tried) < MaxAttempts {
			var holders []core.Member
			for _, location := range keep {
				holder, isKnown := p.members.GetMember(location.Node)
				if !isKnown {
					return 0, false // any node might share its host
				}
				holders = append(holders, holder)
			}
			for _, node := range active {
				holders = append(holders, p.GetMember(node))
			}
			node, ok = p.chooseNode(getSize(holders), holders, len(keep) == 0, slices.Concat(tried, excluded))
		}
		if ok {
			tried = append(tried, node)
		}
		return node, ok
	}
}

// NewUploadSelector is NewWriteSelector with a preference for the local disk, if it is healthy and has space.
func (p *Placer) NewUploadSelector(size core.BlobSize) hedge.Selector {
	return p.NewWriteSelector(size, p.listPreferredNodes(size), nil)
}

// NewStreamSelector is NewUploadSelector for a large body of which only minSize bytes have arrived. The upload fails if
// both of its hosts become full, so one of them gets about as much space as any two hosts have.
func (p *Placer) NewStreamSelector(minSize int64) hedge.Selector {
	maxSize := core.BlobSize{StoredBytes: max(minSize, p.getGroups().streamSize)}
	getSize := func(holders []core.Member) core.BlobSize {
		if slices.ContainsFunc(holders, func(holder core.Member) bool { return holder.CanStore(maxSize) }) {
			return core.BlobSize{StoredBytes: minSize}
		}
		return maxSize
	}
	return p.newSelector(getSize, p.listPreferredNodes(maxSize), nil, nil)
}

func (p *Placer) listPreferredNodes(size core.BlobSize) []core.NodeID {
	member, status := p.GetMember(p.self), p.peers.GetStatus(p.self)
	if member.Role == core.Active && status.Health == peerhealth.Healthy && !status.IsFull && member.CanStore(size) {
		return []core.NodeID{p.self}
	}
	return nil
}

// chooseNode takes the better of two random healthy nodes from the copyset of holders[0]. That choice
// selects a placement group, which determines the further replicas. The content of a new upload ends on any two of
// holders and the result, so with isUpload each of them should have a domain of its own.
func (p *Placer) chooseNode(
	size core.BlobSize, holders []core.Member, isUpload bool, tried []core.NodeID,
) (core.NodeID, bool) {
	sharesDomain := func(member core.Member) bool {
		return isUpload && slices.ContainsFunc(holders, func(holder core.Member) bool { return holder.GetDomain() == member.GetDomain() })
	}
	isCrowding := func(member core.Member) bool {
		return sharesDomain(member) && p.getGroups().topology.HasSeveralZones()
	}
	if len(holders) > 1 {
		if node, ok := p.chooseFurtherReplica(size, holders, isUpload, tried); ok {
			return node, true
		}
	}
	anchor := p.GetMember(p.self)
	if len(holders) > 0 {
		anchor = holders[0]
	}
	needsOtherSite := isUpload && len(holders) > 0 && p.RequiresTwoSites() &&
		!slices.ContainsFunc(holders, func(holder core.Member) bool { return holder.Site != anchor.Site })
	isAllowed := func(member *core.Member) bool {
		return member.Role == core.Active && (!needsOtherSite || member.Site != anchor.Site) && !slices.Contains(tried, member.ID) &&
			!slices.ContainsFunc(holders, func(holder core.Member) bool { return holder.Host == member.Host })
	}
	var choices []*core.Member
	copyset := p.getCopyset(anchor)
	for count := 0; count < maxSampleCount && len(choices) < 2 && len(copyset) > 0; count++ {
		member := copyset[rand.IntN(len(copyset))]
		if isAllowed(member) && !isCrowding(*member) && p.getPenalty(member, size) == 0 {
			choices = append(choices, member)
		}
	}
	if len(choices) > 0 {
		compareWeights := func(a, b *core.Member) int { return cmp.Compare(p.getWeight(a), p.getWeight(b)) }
		return slices.MaxFunc(choices, compareWeights).ID, true
	}
	// The view may be stale, so even a node that appears to be dead or full is tried before a refusal.
	members, _ := p.members.ListMembers()
	for _, index := range rand.Perm(len(members)) {
		if isAllowed(&members[index]) {
			choices = append(choices, &members[index])
		}
	}
	if len(choices) == 0 {
		return 0, false
	}
	getCost := func(member *core.Member) int {
		return 3*p.getPenalty(member, size) + countTrue(member.GetDomain() == anchor.GetDomain(), sharesDomain(*member))
	}
	return slices.MinFunc(choices, func(a, b *core.Member) int { return getCost(a) - getCost(b) }).ID, true
}

// getPenalty counts the reasons to expect that member fails to store a blob. Each outweighs a slow host.
func (p *Placer) getPenalty(member *core.Member, size core.BlobSize) int {
	status := p.peers.GetStatus(member.ID)
	return int(status.Health) + 2*countTrue(member.Role != core.Active, status.IsFull, !member.CanStore(size))
}

func (p *Placer) getWeight(member *core.Member) float64 {
	return float64(member.FreeBytes+1) / float64(p.peers.GetStatus(member.ID).Load+1)
}

// NewReadSelector returns the nodes of replicas: responsive ones first, then the nearest, then the
// least loaded.
func (p *Placer) NewReadSelector(replicas []core.Location) hedge.Selector {
	self := p.GetMember(p.self)
	getCost := func(location core.Location) int {
		member, status := p.GetMember(location.Node), p.peers.GetStatus(location.Node)
		distance := countTrue(member.ID != self.ID, member.Host != self.Host) + int(self.GetDistance(&member))
		return int(status.ReadHealth)<<24 + distance<<20 + status.Load
	}
	remaining := slices.Clone(replicas)
	rand.Shuffle(len(remaining), func(i, j int) { remaining[i], remaining[j] = remaining[j], remaining[i] })
	return func([]core.NodeID) (core.NodeID, bool) {
		if len(remaining) == 0 {
			return 0, false
		}
		node := slices.MinFunc(remaining, func(a, b core.Location) int { return getCost(a) - getCost(b) }).Node
		remaining = slices.DeleteFunc(remaining, func(location core.Location) bool { return location.Node == node })
		return node, true
	}
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}
