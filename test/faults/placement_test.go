package faults_test

import (
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

var placementFaults = []fault{
	{"swap two disks", (*harness).swapDisks},
	{"take the host of another member", (*harness).shareHost},
	{"change zones", (*harness).changeZones},
}

// placedSize gives a content a file of its own, which leaves the disk as soon as it is deleted.
const placedSize = 2 << 20

func (h *harness) swapDisks() {
	victim := h.chooseVictim()
	other := h.chooseOtherNode(victim)
	victim.Kill()
	other.Kill()
	disk := victim.DetachDisk()
	victim.AttachDisk(other.DetachDisk())
	other.AttachDisk(disk)
	victim.Start()
	h.holdFault() // two members now have the host and the address of victim
	other.Start()
	h.waitForRepair()
}

// shareHost puts both replicas of a content on one host.
func (h *harness) shareHost() {
	content := h.saveReplicaOn(h.chooseVictim(), placedSize)
	holders := h.WaitForHolders(content, 2)
	moved, zone := holders[0], holders[0].Zone
	moved.Host, moved.Zone = holders[1].Host, holders[1].Zone
	h.restartNode(moved)
	h.waitForSpread(content, func(node *testcluster.Node) string { return node.Host })
	moved.Host, moved.Zone = moved.Name, zone
	h.restartNode(moved)
}

// changeZones puts both replicas of a content in one of several zones, which the nodes then keep.
func (h *harness) changeZones() {
	content := h.saveReplicaOn(h.chooseVictim(), placedSize)
	holders, otherZoneCount := h.WaitForHolders(content, 2), 1+h.random.IntN(2)
	for _, node := range holders {
		node.Zone = "zone-0"
	}
	for index, node := range h.ListRunningNodes(holders...) {
		node.Zone = fmt.Sprint("zone-", 1+index%otherZoneCount)
	}
	for _, node := range h.Nodes {
		h.restartNode(node)
		h.WaitUntilHealthy()
	}
	h.waitForSpread(content, func(node *testcluster.Node) string { return node.Zone })
}

// waitForSpread waits until content is in two failure domains, and the voters of each shard are in
// as many as possible.
func (h *harness) waitForSpread(content []byte, getDomain func(*testcluster.Node) string) {
	countDomains := func(nodes []*testcluster.Node) int {
		domains := map[string]bool{}
		for _, node := range nodes {
			domains[getDomain(node)] = true
		}
		return len(domains)
	}
	testcluster.WaitUntil(h.t, func() error {
		count := countDomains(h.ListHolders(content))
		return testcluster.Checkf(count >= 2, "the content is in %d failure domains, expected 2", count)
	})
	h.WaitForStatus(func(status schema.Status) bool {
		return !slices.ContainsFunc(status.Shards, func(s schema.Shard) bool {
			return countDomains(h.findNodes(s.Voters)) < min(len(s.Voters), countDomains(h.Nodes))
		})
	})
	h.waitForRepair()
}
