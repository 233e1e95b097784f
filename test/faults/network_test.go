package faults_test

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// partition reports whether traffic from source to destination is lost.
type partition func(source, destination *testcluster.Node) bool

var networkFaults = []fault{
	{"isolate", func(h *harness) { h.holdPartition(isolateNodes(h.chooseVictim())) }},
	{"drop outgoing traffic", func(h *harness) {
		victim := h.chooseVictim()
		h.holdPartition(func(source, _ *testcluster.Node) bool { return source == victim })
	}},
	{"drop incoming traffic", func(h *harness) {
		victim := h.chooseVictim()
		h.holdPartition(func(_, destination *testcluster.Node) bool { return destination == victim })
	}},
	{"split in halves", func(h *harness) {
		nodes := slices.Clone(h.Nodes)
		h.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		h.holdPartition(isolateNodes(nodes[:len(nodes)/2]...))
	}},
	{"drop random directions", func(h *harness) {
		h.holdPartition(func(source, destination *testcluster.Node) bool {
			return h.random.IntN(3) == 0 || (source == h.Nodes[0] && destination == h.Nodes[1])
		})
	}},
}

func isolateNodes(nodes ...*testcluster.Node) partition {
	return func(source, destination *testcluster.Node) bool {
		return slices.Contains(nodes, source) != slices.Contains(nodes, destination)
	}
}

// startPartition affects only the traffic between nodes: clients still reach all of them.
func startPartition(cluster *testcluster.Cluster, isBlocked partition) {
	settings := make([]faultinject.Settings, len(cluster.Nodes))
	for sourceIndex, source := range cluster.Nodes {
		for destinationIndex, destination := range cluster.Nodes {
			if source != destination && isBlocked(source, destination) {
				settings[sourceIndex].BlockedDestinations = append(settings[sourceIndex].BlockedDestinations,
					destination.PeerAddress)
				settings[destinationIndex].BlockedSources = append(settings[destinationIndex].BlockedSources,
					source.PeerAddress)
			}
		}
	}
	for index, node := range cluster.Nodes {
		node.SetFaults(settings[index])
	}
}

func clearFaults(cluster *testcluster.Cluster) {
	for _, node := range cluster.Nodes {
		node.SetFaults(faultinject.Settings{})
	}
}

func countBlockedFrames(cluster *testcluster.Cluster) (count int) {
	for _, node := range cluster.Nodes {
		count += node.GetReport().BlockedFrameCount
	}
	return count
}

func (h *harness) holdPartition(isBlocked partition) {
	initialCount := countBlockedFrames(h.Cluster)
	startPartition(h.Cluster, isBlocked)
	h.holdFault()
	testcluster.WaitUntil(h.t, func() error {
		return testcluster.Checkf(countBlockedFrames(h.Cluster) > initialCount, "the partition has blocked no frame")
	})
	clearFaults(h.Cluster)
}
