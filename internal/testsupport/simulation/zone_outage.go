package simulation

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// drawZoneOutage makes the first round stopZone, in three sites or three zones.
func (s *scenario) drawZoneOutage() {
	names, order := threeSites, &s.siteOrder
	if drawBool(0.4) {
		names, order = []string{"zone-a", "zone-b", "zone-c"}, &s.zoneOrder
		s.zones = names
	} else {
		s.sites = names
	}
	for position, hostCount := range choose([]int{3, 3, 2}, []int{3, 3, 3}, []int{4, 4, 2}, []int{4, 4, 2}, []int{4, 4, 4}) {
		*order = append(*order, slices.Repeat(names[position:position+1], hostCount)...)
	}
	s.rounds[0], s.initialHostCount = (*simulation).stopZone, len(*order)
	s.tunables.DeadTimeout, s.tunables.RepairDelay = 2*time.Second, time.Second
}

// stopZone stops one of three zones or sites until the others have repaired its content, and starts it again. Content that
// has once survived the loss of any of the three must do so throughout, counting the listed blobs on the stopped hosts.
// It thus survives the loss of a second one at the moment when the first returns.
func (s *simulation) stopZone(context.Context) {
	s.waitUntil("the upgrade is finalized", s.tryFinalization)
	s.waitUntil("all shards have their voters", func() error { return s.checkVoters(6) })
	if len(s.sites) > 0 {
		s.waitUntil("all nodes know the sites", s.checkSiteRecords)
	}
	recordMark("incident: long outage of a zone")
	domain := choose(s.instances...).getDomain()
	stopped := s.selectInstances(func(i *instance) bool { return i.getDomain() == domain })
	running := s.shuffleOthers(stopped...)
	survivesAnyZone := map[core.Fingerprint]bool{}
	var fingerprints []core.Fingerprint
	saveContent := func(content []byte) {
		s.sendSaveTo(context.Background(), choose(running...), s.beginSave(core.Path(s.allocateName("build/new")), content))
	}
	saveNewContents := func() (contents [][]byte) {
		for _, size := range []int{blockSize / 16, blockSize, 2 * blockSize, 8 * blockSize} {
			content := s.createContent(size)
			contents, fingerprints = append(contents, content), append(fingerprints, sha256.Sum256(content))
			saveContent(content)
		}
		return contents
	}
	waitForTolerance := func(absent []*instance) {
		s.waitUntil("all content tolerates two failures, and the loss of a zone", func() error {
			return choose(running...).callNode(func(ctx context.Context, n *node.Node) error {
				if err := s.checkZoneDependencies(ctx, n, fingerprints, survivesAnyZone); err != nil {
					return err
				}
				return checkTolerances(ctx, n, fingerprints, absent, nil)
			})
		})
	}
	contents := saveNewContents()
	time.Sleep(4 * s.tunables.EpochInterval) // Most have their code by then.
	waitForTolerance(nil)

	runOnEach(stopped, (*instance).cutPower)
	for _, content := range contents[:choose(0, len(contents), len(contents))] { // Their repairs precede the dead timeout.
		saveContent(content)
	}
	s.checkService(running, "while a zone is stopped")
	saveNewContents()
	waitForTolerance(stopped)
	if len(s.sites) > 0 {
		time.Sleep(3 * s.tunables.Balance.CheckInterval) // The voters are being replaced.
		s.checkSiteMajorities(running)
	}
	runOnEach(stopped, (*instance).startAfterDelay)
	waitForTolerance(nil)
}

// checkSiteMajorities requires that no site can commit a write without another.
func (s *simulation) checkSiteMajorities(running []*instance) {
	for _, i := range running {
		for _, status := range i.getNode().Shards.ListStatuses() {
			voters, voterCounts := listVoters(status.Descriptor), map[string]int{}
			for _, voter := range voters {
				voterCounts[s.findInstance(voter).machine.site]++
			}
			if status.IsLeader && !status.Descriptor.IsJoint() && 2*slices.Max(slices.Collect(maps.Values(voterCounts))) > len(voters) {
				s.reportViolation("a site has a majority of the voters %v of shard %s", voterCounts, status.Descriptor.ID)
			}
		}
	}
}

// checkZoneDependencies requires that the listed blobs of each of fingerprints that has refs survive the loss of any zone.
// It records those that do in survivesAnyZone. One that no longer does is a violation. It does not use the planner.
func (s *simulation) checkZoneDependencies(
	ctx context.Context, n *node.Node, fingerprints []core.Fingerprint, survivesAnyZone map[core.Fingerprint]bool,
) (err error) {
	for position, entry := range index.NewClient(n.Router).LookupAll(ctx, fingerprints) {
		if entry == nil || entry.RefCount == 0 {
			continue
		}
		stored := entry.ToContent(fingerprints[position])
		fatalZones := s.listFatalZones(stored)
		if len(fatalZones) == 0 {
			survivesAnyZone[stored.Fingerprint] = true
			continue
		}
		err = fmt.Errorf("%s as %s would be lost with any of %v", stored.Fingerprint, stored.GetScheme(), fatalZones)
		if survivesAnyZone[stored.Fingerprint] {
			s.reportViolation("a repair made content depend on a zone: %v", err)
		}
	}
	return err
}

// listFatalZones returns the domains without which the listed blobs of stored are unreadable.
func (s *simulation) listFatalZones(stored core.Content) []string {
	var holders []holder
	domains := map[core.NodeID]string{}
	for position, location := range stored.ListLocations() {
		identity := replicaIdentity
		if fragmentIndex := position - len(stored.Replicas); fragmentIndex >= 0 {
			identity = blobIdentity{stored.Encoding.ID, stored.Encoding.Scheme.DataCount, fragmentIndex}
		}
		if !location.IsPlaceholder() {
			domains[location.Node] = s.findInstance(location.Node).getDomain()
			holders = append(holders, holder{node: location.Node, blobs: []blobIdentity{identity}})
		}
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(maps.Values(domains))), func(domain string) bool {
		return isReadableWithout(holders, func(lost holder) bool { return domains[lost.node] == domain })
	})
}
