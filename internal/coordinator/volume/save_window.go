package volume

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	windowSlotCount = 128
	// maxSlotDuration keeps the saves that wait for a failed host or a claim from delaying others.
	maxSlotDuration = 200 * time.Millisecond
)

// saveWindow starts the saves of a burst in the order of their arrival. Without it, each round trip of a save
// queues behind the whole backlog, so a new file, which has three, takes twice as long as the backlog.
// See journal/cost-by-kind.md.
type saveWindow struct{ slots *semaphore.Weighted }

func newSaveWindow() saveWindow { return saveWindow{semaphore.NewWeighted(windowSlotCount)} }

// acquireSlot returns when the caller may save, or when ctx ends.
func (w saveWindow) acquireSlot(ctx context.Context) (releaseSlot func()) {
	if w.slots.Acquire(ctx, 1) != nil {
		return func() {}
	}
	expiry := time.AfterFunc(maxSlotDuration, func() { w.slots.Release(1) })
	return func() {
		if expiry.Stop() {
			w.slots.Release(1)
		}
	}
}
