package testcluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// WaitForScheme waits until content is stored under scheme, such as "rs(4,2)". It returns the node of each
// replica or fragment.
func (c *Cluster) WaitForScheme(content []byte, scheme string) (holders []*Node) {
	c.t.Helper()
	target := "/v1/storage/" + HashContent(content).String()
	WaitUntil(c.t, func() error {
		var storage schema.Storage
		err := c.ListRunningNodes()[0].GetJSON(c.t.Context(), target, &storage)
		holders = nil
		for _, host := range storage.Hosts {
			if index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Host == host }); index >= 0 {
				holders = append(holders, c.Nodes[index])
			}
		}
		isReached := storage.Scheme == scheme && len(holders) == len(storage.Hosts)
		return Checkf(isReached, "%s is %+v (%v), expected %s on the current hosts", target, storage, err, scheme)
	})
	return holders
}

// WaitForTolerance waits until all content has its final scheme, and the status says that hostCount hosts may fail.
func (c *Cluster) WaitForTolerance(hostCount int) schema.Status {
	c.t.Helper()
	c.WaitForConvergence()
	return c.WaitForStatus(func(status schema.Status) bool {
		return status.EncodingQueuedCount == 0 && status.ToleratedHostFailures >= hostCount
	})
}

// minCodedSize is the size from which incompressible content gets a code in a large cluster.
const minCodedSize = 128 << 10

// Fragment is a fragment that was found on a disk.
type Fragment struct {
	Blob
	// These are from the header of its first cell.
	EncodingID       [16]byte
	DataCount, Index int
}

// FindFragments searches the node's blobs for fragments of incompressible content, without asking the node.
func (n *Node) FindFragments(content []byte) (fragments []Fragment) {
	for _, found := range n.ListLargeBlobs(content) {
		if header := make([]byte, 24); found.Size < int64(len(content)) && found.readAt(header) == nil {
			fragments = append(fragments, Fragment{found, [16]byte(header[8:]), int(header[1]), int(header[3])})
		}
	}
	return fragments
}

// IsDurableOn reports whether the disks of nodes hold two replicas of content, or one fragment more than a
// read needs, each on its own node.
func IsDurableOn(nodes []*Node, content []byte) bool {
	lacksReplica := func(node *Node) bool { return len(node.FindReplicas(content)) == 0 }
	if len(slices.DeleteFunc(slices.Clone(nodes), lacksReplica)) >= 2 {
		return true
	}
	// Fragments replace replicas, so this order misses neither.
	indexes := map[[16]byte][]int{}
	for _, node := range nodes {
		fragments := node.FindFragments(content)
		if len(fragments) == 0 || slices.Contains(indexes[fragments[0].EncodingID], fragments[0].Index) {
			continue
		}
		id := fragments[0].EncodingID
		indexes[id] = append(indexes[id], fragments[0].Index)
		if len(indexes[id]) > fragments[0].DataCount {
			return true
		}
	}
	return false
}

// WaitForFinalBlobs waits until incompressible content has a final scheme, and the disks of the running nodes
// hold its blobs on the listed hosts and nowhere else. It returns their nodes, and how many of them may be lost.
func (c *Cluster) WaitForFinalBlobs(content []byte) (holders []*Node, toleratedCount int) {
	c.t.Helper()
	WaitUntil(c.t, func() (err error) {
		holders, toleratedCount, err = c.findFinalBlobs(content)
		return err
	})
	return holders, toleratedCount
}

func (c *Cluster) findFinalBlobs(content []byte) (holders []*Node, toleratedCount int, err error) {
	var status schema.Status
	var storage schema.Storage
	ctx, nodes := c.t.Context(), c.ListRunningNodes()
	err = errors.Join(
		nodes[0].GetJSON(ctx, "/v1/status", &status),
		nodes[0].GetJSON(ctx, "/v1/storage/"+HashContent(content).String(), &storage),
	)
	if err != nil {
		return nil, 0, err
	}
	var dataCount int
	_, scanErr := fmt.Sscanf(storage.Scheme, "rs(%d,%d)", &dataCount, &toleratedCount)
	isCoded, isSmallCluster := scanErr == nil, status.Scheme == "replicas(2)"
	switch {
	case isCoded:
	case isSmallCluster:
		dataCount, toleratedCount = 1, 1
	case len(content) < minCodedSize:
		dataCount, toleratedCount = 1, 2
	default:
		return nil, 0, fmt.Errorf("content %s has %s, expected a code", HashContent(content), storage.Scheme)
	}
	var hosts []string
	for _, node := range nodes {
		blobCount := len(node.ListLargeBlobs(content))
		if !isCoded {
			blobCount = min(len(node.FindReplicas(content)), 1) + len(node.FindFragments(content))
		}
		for range blobCount {
			holders, hosts = append(holders, node), append(hosts, node.Host)
		}
	}
	slices.Sort(hosts)
	slices.Sort(storage.Hosts)
	isFinal := len(hosts) == dataCount+toleratedCount && slices.Equal(hosts, storage.Hosts)
	err = Checkf(isFinal, "content %s is on the disks of %v, and listed as %+v", HashContent(content), hosts, storage)
	return holders, toleratedCount, err
}
