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

// sealTurn lasts from a save's decision to seal until the index has answered its commit.
type sealTurn struct {
	// isListed and err are set before ended is closed. With neither, the turn says nothing about the next one.
	isListed bool
	err      error
	ended    chan struct{}
}

// sealTurns holds the turns in progress on a node.
type sealTurns struct {
	mu      sync.Mutex
	current map[core.Fingerprint]*sealTurn
}

// applyTurns returns next, or the step that must precede a seal.
func (s *save) applyTurns(next step) step {
	if next == stepProbe || next == stepRenew { // another node has listed the content
		s.endTurn(true, nil)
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

// acquireTurn returns the turn that s must wait for, or nil once s has its own.
func (s *save) acquireTurn() *sealTurn {
	if s.turn != nil {
		return nil
	}
	s.turns.mu.Lock()
	defer s.turns.mu.Unlock()
	if other := s.turns.current[s.claim.Fingerprint]; other != nil {
		return other
	}
	if s.turns.current == nil {
		s.turns.current = map[core.Fingerprint]*sealTurn{}
	}
	s.turn = &sealTurn{ended: make(chan struct{})}
	s.turns.current[s.claim.Fingerprint] = s.turn
	return nil
}

// endTurn has no effect on a save without a turn.
func (s *save) endTurn(isListed bool, err error) {
	if s.turn == nil {
		return
	}
	if s.turn.isListed = isListed; s.job.ctx.Err() == nil {
		s.turn.err = err
	}
	s.turns.mu.Lock()
	defer s.turns.mu.Unlock()
	delete(s.turns.current, s.claim.Fingerprint)
	close(s.turn.ended)
	s.turn = nil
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
