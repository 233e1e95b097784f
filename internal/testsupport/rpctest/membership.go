package rpctest

import (
	"fmt"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Membership is a core.Membership that a test controls.
type Membership struct {
	mu sync.Mutex
	// Members has the node with ID i+1 at index i. A test may access it while no node runs concurrently.
	Members []core.Member
	changed chan struct{}
}

// NewMembership returns count active members, each on a host of its own whose name is also its address.
func NewMembership(count int) *Membership {
	m := &Membership{changed: make(chan struct{})}
	for index := range count {
		name := fmt.Sprint("host-", index)
		m.Members = append(m.Members, core.Member{ID: core.NodeID(index + 1), Address: name, Host: name})
	}
	return m
}

// ListMembers implements core.Membership.
func (m *Membership) ListMembers() ([]core.Member, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.Members, m.changed
}

// GetMember implements core.Membership.
func (m *Membership) GetMember(id core.NodeID) (core.Member, bool) {
	if members, _ := m.ListMembers(); id > 0 && int(id) <= len(members) {
		return members[id-1], true
	}
	return core.Member{}, false
}

// UpdateMembers calls update with a copy of each member, and publishes the copies.
func (m *Membership) UpdateMembers(update func(index int, member *core.Member)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.changed)
	m.Members, m.changed = slices.Clone(m.Members), make(chan struct{})
	for index := range m.Members {
		update(index, &m.Members[index])
	}
}
