package volume

import (
	"sync"
	"time"
)

// lookupBarrier holds the probes and seals of a batch while its other saves ask the index. Each index shard answers at
// its own time, and each answer would otherwise start its own calls to the hosts, and then its own link. A late shard
// delays the others by one suspicion delay, and in a slow cluster until a follower can have answered for it.
// See journal/batched-saves.md. The zero value is safe for concurrent use.
type lookupBarrier struct {
	mu sync.Mutex
	// asking has the saves whose current step asks the index.
	asking map[*save]struct{}
	held   []*save
	// timer runs while there are held saves.
	timer *time.Timer
}

// passBarriers returns the saves that may start their next steps: most of saves, and those that have waited for them.
func (v *Volume) passBarriers(saves []*save) []*save {
	passed := make([]*save, 0, len(saves))
	for _, run := range splitByJob(saves) {
		if current := run[0].job; current.isBatch {
			passed = current.barrier.appendPassed(passed, v, run)
		} else {
			passed = append(passed, run...)
		}
	}
	return passed
}

func (b *lookupBarrier) appendPassed(passed []*save, v *Volume, saves []*save) []*save {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.asking == nil {
		b.asking = map[*save]struct{}{}
	}
	for _, s := range saves {
		delete(b.asking, s)
		switch s.next {
		case stepProbe, stepSeal:
			b.held = append(b.held, s)
			continue
		case stepLookUp, stepRefresh, stepRenew:
			b.asking[s] = struct{}{}
		default:
		}
		passed = append(passed, s)
	}
	if len(b.asking) == 0 {
		return append(passed, b.takeHeldLocked()...)
	}
	if len(b.held) > 0 && b.timer == nil {
		silence := v.config.Router.Endpoint().Silence()
		b.timer = time.AfterFunc(silence.GetSuspicionDelay()+silence.GetExcessDelay(), func() {
			b.mu.Lock()
			held := b.takeHeldLocked()
			b.mu.Unlock()
			v.queueSaves(held)
		})
	}
	return passed
}

func (b *lookupBarrier) takeHeldLocked() (held []*save) {
	if b.timer != nil {
		b.timer.Stop()
	}
	held, b.held, b.timer = b.held, nil, nil
	return held
}
