package testcluster

import (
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
