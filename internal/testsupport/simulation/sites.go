package simulation

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

var threeSites = []string{"site-a", "site-b", "site-c"}

// siteLayout is the part of a scenario that belongs to this file.
type siteLayout struct {
	// sites is empty in a cluster without sites. Machines join them in turn.
	sites []string
	// siteOrder and zoneOrder, if not empty, give each machine its site and its zone in turn.
	siteOrder, zoneOrder []string
	// siteDelay is the additional one-way delay between two sites.
	siteDelay time.Duration
	// checksSiteLoss holds during a round in which every new content must survive the loss of a site.
	checksSiteLoss bool
}

// drawSites adds sites to some scenarios, and gives a few of them a round in which a site is cut off, or a site or a
// zone is stopped.
func (s *scenario) drawSites(hasIncident bool) {
	switch {
	case !hasIncident && drawBool(0.06):
		s.sites, s.initialHostCount = threeSites, choose(6, 6, 9)
		s.rounds[0] = (*simulation).cutOffSite
	case !hasIncident && drawBool(0.075):
		s.drawZoneOutage()
	case drawBool(0.15):
		s.sites = threeSites[:choose(2, 3)]
		disturb := s.rounds[0]
		s.rounds[0] = func(s *simulation, ctx context.Context) {
			s.setHomeSite()
			disturb(s, ctx)
		}
	}
	if len(s.sites) > 0 {
		s.siteDelay = choose(0, drawDuration(time.Millisecond, 30*time.Millisecond))
	}
}

func (s *simulation) chooseZone() string {
	if len(s.zoneOrder) > 0 {
		return s.zoneOrder[s.nameCounts["host"]%len(s.zoneOrder)]
	}
	return choose(s.zones...)
}

func (s *simulation) chooseSite() string {
	if len(s.sites) == 0 {
		return ""
	}
	if len(s.siteOrder) > 0 {
		return s.siteOrder[s.nameCounts["host"]%len(s.siteOrder)]
	}
	return s.sites[s.nameCounts["host"]%len(s.sites)]
}

// getLinkDelay implements rpctest.Network.SetLinkDelay.
func (s *simulation) getLinkDelay(from, to string) time.Duration {
	var sites []string
	for _, i := range s.instances {
		if i.address == from || i.address == to {
			sites = append(sites, i.machine.site)
		}
	}
	if len(slices.Compact(sites)) < 2 {
		return 0
	}
	return s.siteDelay
}

// hasActiveSites reports whether placement must follow the sites: version 5 is active, and an eighth of the hosts is
// outside the largest site.
func (s *simulation) hasActiveSites() bool {
	sitesByHost, hostCounts, isActive := map[string]string{}, map[string]int{}, s.isFinalized
	for _, i := range s.instances {
		sitesByHost[i.machine.host] = i.machine.site
		isActive = isActive || i.getNode() != nil && i.getNode().Endpoint.Versions().IsActive(core.Version5)
	}
	for _, site := range sitesByHost {
		hostCounts[site]++
	}
	return isActive && 8*(len(sitesByHost)-slices.Max(slices.Collect(maps.Values(hostCounts)))) >= len(sitesByHost)
}

// getDomain returns the widest failure domain of the instance.
func (i *instance) getDomain() string {
	if len(i.sites) > 0 && i.hasActiveSites() {
		return i.machine.site
	}
	return i.machine.zone
}

// checkZonesWithinSites requires that no zone has two more of voters than another in its site that has a free host.
func (s *simulation) checkZonesWithinSites(voters []*instance) error {
	if len(s.sites) == 0 || !s.hasActiveSites() {
		return nil
	}
	voterCounts, isUsed := map[[2]string]int{}, map[string]bool{}
	for _, voter := range voters {
		voterCounts[[2]string{voter.machine.site, voter.machine.zone}]++
		isUsed[voter.machine.host] = true
	}
	for _, voter := range voters {
		for _, free := range s.instances {
			site := free.machine.site
			if !isUsed[free.machine.host] && site == voter.machine.site &&
				voterCounts[[2]string{site, free.machine.zone}]+2 <= voterCounts[[2]string{site, voter.machine.zone}] {
				return fmt.Errorf("the zones hold %v voters, and %s is free", voterCounts, free.name)
			}
		}
	}
	return nil
}

// cutOffSite requires that two of three sites serve without the third, also after one of their hosts has restarted, and
// that no save of new content depends on one site. Brief partitions come first, during which a site can seal but not link.
func (s *simulation) cutOffSite(context.Context) {
	s.waitUntil("the upgrade is finalized", s.tryFinalization)
	s.waitUntil("all shards have their voters", func() error { return s.checkVoters(6) })
	s.waitUntil("all nodes know the sites", s.checkSiteRecords)
	home := s.setHomeSite()
	s.waitUntil("the leaders are in their home sites", func() error { return s.checkHomeLeaders(home) })
	recordMark("incident: site cut off")
	site := choose(s.sites...)
	isolated := s.selectInstances(func(i *instance) bool { return i.machine.site == site })
	connected := s.shuffleOthers(isolated...)
	s.checksSiteLoss = true
	for range 2 {
		var saves sync.WaitGroup
		unblock := isolated[0].blockRoutes("both", 1, isolated)
		for _, coordinator := range []*instance{choose(isolated...), choose(connected...)} {
			saves.Go(coordinator.saveUniqueContent)
		}
		time.Sleep(drawDuration(300*time.Millisecond, 3*time.Second))
		unblock()
		saves.Wait()
	}
	s.checksSiteLoss = false

	defer isolated[0].blockRoutes("both", 1, isolated)()
	s.checkService(connected, "while a site is cut off")
	time.Sleep(choose(0, 15*time.Second+rand.N(15*time.Second))) // The others may be replacing its voters and blobs by then.
	restarted := choose(connected...)
	restarted.restartAfter(restarted.cutPower)
	s.checkService(connected, "after a restart while a site is cut off")
}

func (s *simulation) checkSiteRecords() error {
	for _, i := range s.instances {
		members, _ := i.getNode().Mirror.ListMembers()
		if slices.ContainsFunc(members, func(member core.Member) bool { return member.SiteLabel == "" }) {
			return fmt.Errorf("%s has the members %+v", i.name, members)
		}
	}
	return nil
}

func (i *instance) saveUniqueContent() {
	content := i.createContent(choose(blockSize/8, blockSize, 2*blockSize, 16*blockSize))
	i.saveNewContent(content, volume.PutRequest{Body: bytes.NewReader(content), Size: int64(len(content))})
}

// checkService requires that running resolve every path and take a save.
func (s *simulation) checkService(running []*instance, situation string) {
	for _, path := range s.paths {
		statFile := func(ctx context.Context, n *node.Node) (core.File, error) { return n.Volume.Stat(ctx, path) }
		s.waitUntil("every path serves "+situation, func() error { return s.runReadOn(choose(running...), path, statFile) })
	}
	s.waitUntil("a save succeeds "+situation, func() error { return s.putFile(choose(s.paths...)) })
}

// checkSiteLoss requires that content which was new at start would survive the loss of any site, if all lost their power now.
func (s *simulation) checkSiteLoss(file core.File, start time.Time) {
	if !s.checksSiteLoss {
		return
	}
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	holders, isVictimExcused := s.cloneDisks(start)
	if isVictimExcused {
		return
	}
	for index := range holders {
		holders[index].blobs = s.recoverBlobs(holders[index].image, file.Fingerprint)
	}
	for _, site := range s.sites {
		if !isReadableWithout(holders, func(h holder) bool { return h.machine.site == site }) {
			s.reportLoss("an acknowledged save depends on %s: path %s", site, file.Path)
		}
	}
}

// setHomeSite gives a home to the first ten of the clients' paths. It does nothing without sites or before version 5.
func (s *simulation) setHomeSite() (site string) {
	if len(s.sites) == 0 || !s.isFinalized {
		return ""
	}
	home := core.Policy{Prefix: "build/0", HomeSite: choose(s.sites...)}
	s.waitUntil("the home site is set", func() error {
		return s.callAnyNode(func(ctx context.Context, n *node.Node) error {
			return n.Control.UpdatePolicy(ctx, control.HomeSitePart, home)
		})
	})
	return home.HomeSite
}

// checkHomeLeaders requires that site leads the namespace shard of the first path, and that all sites lead index shards.
func (s *simulation) checkHomeLeaders(site string) error {
	isAtHome, indexSites := false, map[string]bool{}
	for _, i := range s.instances {
		for _, status := range i.getNode().Shards.ListStatuses() {
			switch descriptor := &status.Descriptor; {
			case !status.IsLeader:
			case descriptor.Kind == shard.Index:
				indexSites[i.machine.site] = true
			case descriptor.Kind == shard.Namespace && descriptor.Contains("build/00"):
				isAtHome = i.machine.site == site
			}
		}
	}
	if !isAtHome || len(indexSites) < len(s.sites) {
		return fmt.Errorf("the index has leaders in %v, and that of the path is in %s: %t", indexSites, site, isAtHome)
	}
	return nil
}

// watchSiteDistance returns a function that reports whether the present node of i may have measured distant sites since this
// call. A node measures at most once in siteSampleInterval, so two samples suffice for a shorter period.
func (i *instance) watchSiteDistance() func() bool {
	const siteSampleInterval = 5 * time.Second
	n, start := i.getNode(), time.Now()
	if n == nil || len(i.sites) == 0 {
		return func() bool { return false }
	}
	wasDistant := n.Endpoint.Silence().HasDistantSites()
	return func() bool {
		return wasDistant || n.Endpoint.Silence().HasDistantSites() || time.Since(start) >= siteSampleInterval
	}
}
