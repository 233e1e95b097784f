package content

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// maxPlacementAttempts bounds the nodes that one write tries.
	maxPlacementAttempts = 8
	// maxSampleCount bounds the random draws for one choice, before a scan of all members.
	maxSampleCount = 8
)

// placement chooses the nodes that receive and serve replicas.
type placement struct {
	self    core.NodeID
	members core.Membership
	peers   *peerTable
	// isSilent is rpc.SilenceDetector.IsSilent.
	isSilent func(core.NodeID) bool

	mu     sync.Mutex
	groups *placementGroups
}

// getMember treats an unknown node as a removed one that is its own host.
func (p *placement) getMember(node core.NodeID) core.Member {
	if member, ok := p.members.GetMember(node); ok {
		return member
	}
	return core.Member{ID: node, Host: node.String(), Role: core.Removed}
}

// getRegisteredHost returns the Config.Host of node as far as the membership knows.
func (p *placement) getRegisteredHost(node core.NodeID) string {
	member := p.getMember(node)
	return cmp.Or(member.DefaultHost, member.Host)
}

// newWriteSelector returns preferred in order, and then nodes for a blob of size bytes. Those never
// share a host with an active attempt or with keep, and are not among excluded.
func (p *placement) newWriteSelector(
	size int64, preferred []core.NodeID, keep []core.Location, excluded ...core.NodeID,
) nodeSelector {
	var tried []core.NodeID
	return func(active []core.NodeID) (node core.NodeID, ok bool) {
		if len(tried) < len(preferred) {
			node, ok = preferred[len(tried)], true
		} else if len(tried) < maxPlacementAttempts {
			var holders []core.Member
			for _, location := range keep {
				holder, isKnown := p.members.GetMember(location.Node)
				if !isKnown {
					return 0, false // any node might share its host
				}
				holders = append(holders, holder)
			}
			for _, node := range active {
				holders = append(holders, p.getMember(node))
			}
			node, ok = p.chooseNode(size, holders, slices.Concat(tried, excluded))
		}
		if ok {
			tried = append(tried, node)
		}
		return node, ok
	}
}

// newUploadSelector is newWriteSelector with a preference for the local disk, if it is healthy.
func (p *placement) newUploadSelector(size int64) nodeSelector {
	var preferred []core.NodeID
	member, state := p.getMember(p.self), p.peers.getState(p.self)
	if member.Role == core.Active && !member.IsSlow && !state.isSlow() && !state.isFull() {
		preferred = append(preferred, p.self)
	}
	return p.newWriteSelector(size, preferred, nil)
}

// chooseNode takes the better of two random healthy nodes from the copyset of holders[0]. That choice
// selects a placement group, which determines the further replicas.
func (p *placement) chooseNode(size int64, holders []core.Member, tried []core.NodeID) (core.NodeID, bool) {
	if len(holders) > 1 {
		if node, ok := p.chooseFurtherReplica(size, holders, tried); ok {
			return node, true
		}
	}
	anchor := p.getMember(p.self)
	if len(holders) > 0 {
		anchor = holders[0]
	}
	isAllowed := func(member *core.Member) bool {
		return member.Role == core.Active && !slices.Contains(tried, member.ID) &&
			!slices.ContainsFunc(holders, func(holder core.Member) bool { return holder.Host == member.Host })
	}
	var choices []*core.Member
	copyset := p.getCopyset(anchor)
	for count := 0; count < maxSampleCount && len(choices) < 2 && len(copyset) > 0; count++ {
		if member := copyset[rand.IntN(len(copyset))]; isAllowed(member) && p.getPenalty(member, size) == 0 {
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
		return 2*p.getPenalty(member, size) + countTrue(member.Zone == anchor.Zone)
	}
	return slices.MinFunc(choices, func(a, b *core.Member) int { return getCost(a) - getCost(b) }).ID, true
}

// getPenalty counts the reasons to expect that member fails to store size bytes. Each outweighs a slow host.
func (p *placement) getPenalty(member *core.Member, size int64) int {
	state := p.peers.getState(member.ID)
	isUnresponsive := state.isSlow() || p.isSilent(member.ID)
	reasonCount := countTrue(!member.AcceptsReplicas(), isUnresponsive, state.isFull(), lacksSpace(member, size))
	return 2*reasonCount + countTrue(member.IsSlow)
}

func (p *placement) getWeight(member *core.Member) float64 {
	return float64(member.FreeBytes+1) / float64(p.peers.getState(member.ID).load+1)
}

// newReadSelector returns the nodes of replicas: responsive ones first, then the nearest, then the
// least loaded.
func (p *placement) newReadSelector(replicas []core.Location) nodeSelector {
	self := p.getMember(p.self)
	getCost := func(location core.Location) int {
		member, state := p.getMember(location.Node), p.peers.getState(location.Node)
		isRemote := member.ID != self.ID
		isUnresponsive := state.isSlow() || p.isSilent(member.ID)
		return countTrue(isUnresponsive, isRemote && member.Liveness != core.Alive, member.Role == core.Removed)<<24 +
			countTrue(isRemote && member.IsSlow)<<23 +
			countTrue(isRemote, member.Host != self.Host, member.Zone != self.Zone)<<20 + state.load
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
