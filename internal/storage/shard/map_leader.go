package shard

import "github.com/wutong-build/dedupvol/internal/core"

// GetLeader returns the presumed leader of the shard that holds key, or zero.
func (m *Map) GetLeader(kind Kind, key Key) core.NodeID {
	if target := m.findRoute(kind, key); target != nil {
		return target.getLeader()
	}
	return 0
}
