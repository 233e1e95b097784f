package simulation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// restartBesideAbsentHosts requires that every shard serves without an operator when hosts stay absent, the power of
// all others is cut, and one disk is rolled back (promise P3). The cut may interrupt the replacement of their voters.
func (s *simulation) restartBesideAbsentHosts(ctx context.Context) {
	if len(s.sites) > 0 { // The sites then replace the zones.
		s.waitUntil("the upgrade is finalized", s.tryFinalization)
	}
	absent, voterCount := s.chooseAbsentHosts()
	if len(absent) == 0 {
		s.injectFaults(ctx)
		return
	}
	s.waitUntil("the upgrade is finalized", s.tryFinalization)
	s.waitUntil("all shards have their voters", func() error { return s.checkVoters(voterCount) })
	recordMark(fmt.Sprintf("incident: restart of %d voters beside absent hosts", voterCount))
	s.victim.disk.saveImage() // The round's first image may precede the voters on this disk.
	time.Sleep(rand.N(s.roundDuration / 4))
	runOnEach(absent, (*instance).cutPower)
	time.Sleep(choose(0, rand.N(s.roundDuration/2)))
	running := s.shuffleOthers(absent...)
	s.waitForVoterChange(running)
	runOnEach(running, (*instance).cutPower)
	s.victim.restoreImage(choose(s.victim.disk.images...))
	runOnEach(running, (*instance).startAfterDelay)

	s.waitUntil("every shard has a leader beside the absent hosts", func() error { return checkLeaders(running) })
	// A content can have its only replicas on the absent hosts and on the old disk, so this reads none.
	s.checkService(running, "beside the absent hosts")
	runOnEach(absent, (*instance).startAfterDelay)
}

// chooseAbsentHosts returns as many instances as may stay absent, and the number of voters that this needs. It spares
// the victim. The cluster must have one instance on each host.
func (s *simulation) chooseAbsentHosts() (absent []*instance, voterCount int) {
	others, hostCounts := s.shuffleOthers(s.victim), map[string]int{}
	for _, i := range s.instances {
		hostCounts[i.getDomain()]++
	}
	hasThreeZones := len(hostCounts) == 3
	isLarge := len(s.instances) >= max(s.tunables.Balance.LargeClusterHosts, 6)
	switch {
	case hasThreeZones && slices.Min(slices.Collect(maps.Values(hostCounts))) < 2, len(s.instances) < 4:
		return nil, 0
	case hasThreeZones && drawBool(0.5):
		recordMark("zone stayed absent")
		zone := others[slices.IndexFunc(others, func(i *instance) bool { return i.getDomain() != s.victim.getDomain() })].getDomain()
		return s.selectInstances(func(i *instance) bool { return i.getDomain() == zone }), 6
	case hasThreeZones || isLarge:
		return others[:2], 6
	}
	return others[:1], 4
}

// checkVoters requires at least count confirmed voters in each replica's descriptor, spread evenly over three zones.
func (s *simulation) checkVoters(count int) error {
	_, zoneCount := countDomains(s.instances)
	for _, i := range s.instances {
		for _, status := range i.getNode().Shards.ListStatuses() {
			descriptor, voterCounts := status.Descriptor, map[string]int{}
			for _, voter := range listVoters(descriptor) {
				voterCounts[s.findInstance(voter).getDomain()]++
			}
			isCrowded := zoneCount == 3 && slices.Max(slices.Collect(maps.Values(voterCounts))) > 2
			if descriptor.CountVoters() < count || isCrowded || descriptor.IsJoint() ||
				descriptor.CountVoters() == count && !descriptor.IsConfirmed {
				return fmt.Errorf("%s has the descriptor %+v", i.name, descriptor)
			}
		}
	}
	return nil
}

// waitForVoterChange returns at a random step of the replacement of a voter, or after the shortest dead timeouts.
func (s *simulation) waitForVoterChange(running []*instance) {
	isMoving := func(i *instance) bool {
		for _, status := range i.getNode().Shards.ListStatuses() {
			if status.IsLeader && status.Descriptor.CountVoters() < len(status.Descriptor.Replicas) {
				return true
			}
		}
		return false
	}
	for deadline := time.Now().Add(choose(0, 8*time.Second)); time.Now().Before(deadline); time.Sleep(s.syncLatency) {
		if slices.ContainsFunc(running, isMoving) {
			recordMark("power cut during the replacement of a voter")
			time.Sleep(drawDuration(time.Millisecond, 500*time.Millisecond))
			return
		}
	}
}

// checkLeaders requires that each shard that one of running knows has a leader among them.
func checkLeaders(running []*instance) error {
	hasLeader := map[shard.ID]bool{}
	for _, i := range running {
		if i.getNode() == nil {
			return fmt.Errorf("%s: %w", i.name, errNodeDown)
		}
		for _, status := range i.getNode().Shards.ListStatuses() {
			hasLeader[status.Descriptor.ID] = hasLeader[status.Descriptor.ID] || status.IsLeader
		}
	}
	for _, descriptor := range listDescriptors(choose(running...).getNode()) {
		if !hasLeader[descriptor.ID] {
			return fmt.Errorf("no running node leads %+v", descriptor)
		}
	}
	return nil
}
