package volume

import (
	"context"
	"fmt"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Every blob that a save seals is listed in its entry, and no claim holds on slow nodes. A node therefore seals each
// content for one save at a time, and its other saves then link to those blobs.

// maxFailedHolders is the number of other saves' failures after which a waiting save takes their error for its own.
const maxFailedHolders = 2

// contentLockKind orders the locks of one content. No save acquires a claimLock while it has a sealLock, so the holder of a
// claim never waits for a save that waits for the claim.
type contentLockKind uint8

const (
	// claimLock lets one save wait for the claim beyond stagedClaimTimeout.
	claimLock contentLockKind = iota
	// sealLock lets one save seal.
	sealLock
	contentLockKindCount
)

type contentLockKey struct {
	fingerprint core.Fingerprint
	kind        contentLockKind
}

// contentLock is held until its save has found the content in the index, or the index has answered its commit.
type contentLock struct {
	// isListed and err are set before ended is closed. With neither, the lock says nothing about the next one.
	isListed bool
	err      error
	ended    chan struct{}
}

// contentLockTable holds the locks in progress on a node.
type contentLockTable struct {
	mu      sync.Mutex
	current map[contentLockKey]*contentLock
}

// applyLocks returns next, or the step that must precede a seal.
func (s *save) applyLocks(next step) step {
	if next == stepProbe || next == stepRenew { // another node has listed the content
		s.releaseLocks(true, nil)
	}
	if next != stepSeal {
		return next
	}
	if s.awaitedLock = s.acquireLock(); s.awaitedLock != nil {
		return stepAwaitSeal
	}
	if s.claimAnswer.HasTimedOut { // this save waits on for all of its node
		s.claim.MaxWait = 0
		return stepLookUp
	}
	return stepSeal
}

// acquireLock returns the lock that s must wait for, or nil once s has the one that it needs next.
func (s *save) acquireLock() *contentLock {
	key := contentLockKey{s.claim.Fingerprint, sealLock}
	if s.claimAnswer.HasTimedOut {
		key.kind = claimLock
	}
	if s.ownLocks[key.kind] != nil {
		return nil
	}
	s.locks.mu.Lock()
	defer s.locks.mu.Unlock()
	if other := s.locks.current[key]; other != nil {
		return other
	}
	if s.locks.current == nil {
		s.locks.current = map[contentLockKey]*contentLock{}
	}
	s.ownLocks[key.kind] = &contentLock{ended: make(chan struct{})}
	s.locks.current[key] = s.ownLocks[key.kind]
	return nil
}

// releaseLocks has no effect on a save without a lock.
func (s *save) releaseLocks(isListed bool, err error) {
	for kind, owned := range s.ownLocks {
		if owned == nil {
			continue
		}
		if owned.isListed = isListed; s.job.ctx.Err() == nil {
			owned.err = err
		}
		s.locks.mu.Lock()
		delete(s.locks.current, contentLockKey{s.claim.Fingerprint, contentLockKind(kind)})
		s.locks.mu.Unlock()
		close(owned.ended)
		s.ownLocks[kind] = nil
	}
}

func (s *save) awaitLock(ctx context.Context) step {
	failureCount := 0
	for other := s.awaitedLock; other != nil; other = s.acquireLock() {
		select {
		case <-other.ended:
		case <-ctx.Done():
			return s.fail(fmt.Errorf("%w: wait for another save of the content: %w", core.ErrUnavailable, ctx.Err()))
		}
		if other.isListed {
			return stepLookUp
		}
		if other.err != nil {
			if failureCount++; failureCount == maxFailedHolders {
				return s.fail(other.err)
			}
		}
	}
	return stepSeal
}
