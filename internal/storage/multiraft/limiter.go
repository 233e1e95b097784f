package multiraft

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// maxCommandsPerKey bounds the requests for one key that a leader has submitted but not applied. Those
// for other keys would otherwise wait behind thousands of links to one popular file.
const maxCommandsPerKey = 64

// keyLimiter has a semaphore for each key with a command in progress. It is safe for concurrent use.
type keyLimiter struct {
	mu         sync.Mutex
	semaphores map[shard.Key]keySemaphore
}

type keySemaphore struct {
	*semaphore.Weighted
	userCount int
}

// addUsers returns the semaphore of key, which exists while its user count is positive.
func (l *keyLimiter) addUsers(key shard.Key, delta int) *semaphore.Weighted {
	l.mu.Lock()
	defer l.mu.Unlock()
	current, exists := l.semaphores[key]
	if !exists {
		current.Weighted = semaphore.NewWeighted(maxCommandsPerKey)
	}
	if current.userCount += delta; current.userCount > 0 {
		l.semaphores[key] = current
	} else {
		delete(l.semaphores, key)
	}
	return current.Weighted
}

// submitCommands is runSubmission under the limit of the first command's key.
func (r *replica) submitCommands(ctx context.Context, submitted *submission) bool {
	if submitted.maxDelay > 0 { // The senders bound these, and a client's command must not wait for their slots.
		return r.submitWithDelay(ctx, submitted)
	}
	if r.machine.Kind == shard.Control { // all its commands have the empty key
		return r.runSubmission(ctx, submitted)
	}
	key := submitted.operations[0].Key
	slots := r.store.limiter.addUsers(key, 1)
	defer r.store.limiter.addUsers(key, -1)
	if !slots.TryAcquire(1) {
		// The caller then repeats the request, so a longer wait would fill the queue with duplicates.
		waitCtx, cancel := context.WithTimeout(ctx, routing.AttemptTimeout)
		defer cancel()
		if slots.Acquire(waitCtx, 1) != nil {
			return false
		}
	}
	defer slots.Release(1)
	return r.runSubmission(ctx, submitted)
}
