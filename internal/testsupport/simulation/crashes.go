package simulation

import (
	"path"
	"time"
)

// syncTriggerTimeout bounds the wait of a fault for its fsync.
const syncTriggerTimeout = 4 * time.Second

// syncTrigger receives the next instance that is about to sync a path that matches pattern.
type syncTrigger struct {
	pattern string
	target  chan *instance
}

// atBlobSync directs a fault to the next instance that syncs its generation, a segment or a directory of
// large blobs. These are a small fraction of the steps at which other faults start.
func atBlobSync(inject func(target *instance)) func(*instance) {
	return func(i *instance) {
		trigger := syncTrigger{blobDirectory + choose("", "/segments/*", "/files-*"), make(chan *instance)}
		i.syncTriggers = append(i.syncTriggers, trigger)
		select {
		case target := <-trigger.target:
			i.logger.Info("fsync interrupted", "at", target.name, "pattern", trigger.pattern)
			inject(target)
		case <-time.After(syncTriggerTimeout):
		}
	}
}

// offerBlobSync starts a fault that waits for the fsync of syncedPath, before the calling goroutine continues.
func (i *instance) offerBlobSync(syncedPath string) {
	for _, trigger := range i.syncTriggers {
		if must(path.Match(trigger.pattern, syncedPath)) {
			select {
			case trigger.target <- i:
				time.Sleep(time.Nanosecond)
			default: // The fault has started or timed out.
			}
		}
	}
}

// cutPowerAfterRestart drops the writes of a killed process that the recovery has read and not synced.
func cutPowerAfterRestart(i *instance) {
	i.killProcess()
	i.startProcess()
	for p := i.process; p != nil && p == i.process && p.node == nil; {
		time.Sleep(i.syncLatency)
	}
	time.Sleep(drawDuration(time.Millisecond, 300*time.Millisecond))
	i.restartAfter(i.cutPower)
}
