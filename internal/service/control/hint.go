package control

import "time"

// storedHint overrides the address in a member's record. Hints let the control shard regain the
// quorum that it needs to record a new address, and the other shards work without it.
type storedHint struct {
	addressHint
	receivedAt time.Time
}

// recordHints ignores the addresses of superseded processes, which peers may still pass on.
func (s *Service) recordHints(hints []addressHint) {
	for _, hint := range hints {
		if !s.endpoint.Incarnations().Observe(hint.Process) {
			continue
		}
		// A hint that agrees with the record is kept only to replace another, here and on the peers.
		_, hasHint := s.mirror.addressHints.Load(hint.Process.Node)
		recorded, isMember := s.mirror.view.Load().findMember(hint.Process.Node)
		if isMember && (hasHint || recorded.Address != hint.Address) {
			s.mirror.addressHints.Store(hint.Process.Node, storedHint{addressHint: hint, receivedAt: time.Now()})
		}
	}
}

// listHints returns the node's own address and, while it reaches no control leader, those that it
// has heard. Nodes that exchange them at random all learn of a move in a logarithmic number of rounds.
func (s *Service) listHints() []addressHint {
	hints := []addressHint{{Process: s.endpoint.Incarnations().GetOwn(), Address: s.config.Self.Address}}
	if !s.HasLeader() {
		for _, stored := range s.mirror.addressHints.Range {
			hints = append(hints, stored.(storedHint).addressHint)
		}
	}
	return hints
}

// dropOutdatedHint deletes the hint for a member whose recorded address has changed. If the hint was
// the newer of the two, the member repeats it.
func (m *Mirror) dropOutdatedHint(previous, next *record) {
	if previous.Member != nil && next.Member != nil && previous.Member.Address != next.Member.Address {
		m.addressHints.Delete(next.Member.ID)
	}
}

func (m *Mirror) expireAddressHints(maxAge time.Duration) {
	for id, stored := range m.addressHints.Range {
		if time.Since(stored.(storedHint).receivedAt) > maxAge {
			m.addressHints.Delete(id)
		}
	}
}
