package volume

import (
	"context"
	"fmt"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Every blob that a save seals is listed in its entry, and no claim holds on slow nodes. A node therefore seals each
// content for one save at a time, and its other saves then link to those blobs.

// maxFailedTurns is the number of other saves' failures after which a waiting save takes their error for its own.
const maxFailedTurns = 2

// turnKind orders the turns of one content. No save acquires a claimTurn while it has a sealTurn, so the holder of a
// claim never waits for a save that waits for the claim.
type turnKind uint8

const (
	// claimTurn lets one save wait for the claim beyond stagedClaimTimeout.
	claimTurn turnKind = iota
	// sealTurn lets one save seal.
	sealTurn
	turnKindCount
)

type turnKey struct {
	fingerprint core.Fingerprint
	kind        turnKind
}

// turn lasts until its save has found the content in the index, or the index has answered its commit.
type turn struct {
	// isListed and err are set before ended is closed. With neither, the turn says nothing about the next one.
	isListed bool
	err      error
	ended    chan struct{}
}

// turnTable holds the turns in progress on a node.
type turnTable struct {
	mu      sync.Mutex
	current map[turnKey]*turn
}

// applyTurns returns next, or the step that must precede a seal.
func (s *save) applyTurns(next step) step {
	if next == stepProbe || next == stepRenew { // another node has listed the content
		s.endTurns(true, nil)
	}
	if next != stepSeal {
		return next
	}
	if s.awaitedTurn = s.acquireTurn(); s.awaitedTurn != nil {
		return stepAwaitSeal
	}
	if s.claimAnswer.HasTimedOut { // this save waits on for all of its node
		s.claim.MaxWait = 0
		return stepLookUp
	}
	return stepSeal
}

// acquireTurn returns the turn that s must wait for, or nil once s has the one that it needs next.
func (s *save) acquireTurn() *turn {
	key := turnKey{s.claim.Fingerprint, sealTurn}
	if s.claimAnswer.HasTimedOut {
		key.kind = claimTurn
	}
	if s.ownTurns[key.kind] != nil {
		return nil
	}
	s.turns.mu.Lock()
	defer s.turns.mu.Unlock()
	if other := s.turns.current[key]; other != nil {
		return other
	}
	if s.turns.current == nil {
		s.turns.current = map[turnKey]*turn{}
	}
	s.ownTurns[key.kind] = &turn{ended: make(chan struct{})}
	s.turns.current[key] = s.ownTurns[key.kind]
	return nil
}

// endTurns has no effect on a save without a turn.
func (s *save) endTurns(isListed bool, err error) {
	for kind, owned := range s.ownTurns {
		if owned == nil {
			continue
		}
		if owned.isListed = isListed; s.job.ctx.Err() == nil {
			owned.err = err
		}
		s.turns.mu.Lock()
		delete(s.turns.current, turnKey{s.claim.Fingerprint, turnKind(kind)})
		s.turns.mu.Unlock()
		close(owned.ended)
		s.ownTurns[kind] = nil
	}
}

func (s *save) awaitTurn(ctx context.Context) step {
	failureCount := 0
	for other := s.awaitedTurn; other != nil; other = s.acquireTurn() {
		select {
		case <-other.ended:
		case <-ctx.Done():
			return s.fail(fmt.Errorf("%w: wait for another save of the content: %w", core.ErrUnavailable, ctx.Err()))
		}
		if other.isListed {
			return stepLookUp
		}
		if other.err != nil {
			if failureCount++; failureCount == maxFailedTurns {
				return s.fail(other.err)
			}
		}
	}
	return stepSeal
}
