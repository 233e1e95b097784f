package redundancy

import (
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
)

// TopologyCache builds one Topology for each version of the membership. It is safe for concurrent use.
type TopologyCache struct {
	members   core.Membership
	blockSize int
	current   atomic.Pointer[cachedTopology]
}

// cachedTopology is valid until changed is closed.
type cachedTopology struct {
	*Topology
	changed <-chan struct{}
}

// NewTopologyCache returns a cache for blob stores with blockSize.
func NewTopologyCache(members core.Membership, blockSize int) *TopologyCache {
	return &TopologyCache{members: members, blockSize: blockSize}
}

// GetTopology returns the current members as the planner sees them.
func (c *TopologyCache) GetTopology() *Topology {
	members, changed := c.members.ListMembers()
	cached := c.current.Load()
	if cached == nil || cached.changed != changed {
		cached = &cachedTopology{NewTopology(members, c.blockSize), changed}
		c.current.Store(cached)
	}
	return cached.Topology
}
