package faults_test

import (
	"fmt"
	"math"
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

// shareHost puts two blobs of a content on one host.
func (h *harness) shareHost() {
	content := h.saveReplicaOn(h.chooseVictim(), placedSize)
	holders, _ := h.WaitForFinalBlobs(content)
	moved, zone := holders[0], holders[0].Zone
	moved.Host, moved.Zone = holders[1].Host, holders[1].Zone
	h.restartNode(moved)
	h.waitForSpread(content, 1, func(node *testcluster.Node) string { return node.Host })
	moved.Host, moved.Zone = moved.Name, zone
	h.restartNode(moved)
}

// changeZones puts more blobs than a content can lose in one of several zones, which the nodes then keep.
func (h *harness) changeZones() {
	content := h.saveReplicaOn(h.chooseVictim(), placedSize)
	holders, toleratedCount := h.WaitForFinalBlobs(content)
	holders = holders[:toleratedCount+1]
	otherZoneCount := 1 + h.random.IntN(2)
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
	h.waitForSpread(content, math.MaxInt, func(node *testcluster.Node) string { return node.Zone })
}

// waitForSpread waits until no failure domain has more than maxBlobCount blobs of content, or more than it can
// lose, and the voters of each shard are in as many as possible.
func (h *harness) waitForSpread(content []byte, maxBlobCount int, getDomain func(*testcluster.Node) string) {
	countDomains := func(nodes []*testcluster.Node) int {
		domains := map[string]bool{}
		for _, node := range nodes {
			domains[getDomain(node)] = true
		}
		return len(domains)
	}
	testcluster.WaitUntil(h.t, func() error {
		holders, toleratedCount := h.WaitForFinalBlobs(content)
		blobCounts, limit := map[string]int{}, min(toleratedCount, maxBlobCount)
		for _, node := range holders {
			blobCounts[getDomain(node)]++
			if blobCounts[getDomain(node)] > limit {
				return fmt.Errorf("%q has more than %d blobs of the content", getDomain(node), limit)
			}
		}
		return nil
	})
	h.WaitForStatus(func(status schema.Status) bool {
		return !slices.ContainsFunc(status.Shards, func(s schema.Shard) bool {
			return countDomains(h.findNodes(s.Voters)) < min(len(s.Voters), countDomains(h.Nodes))
		})
	})
	h.waitForRepair()
}
