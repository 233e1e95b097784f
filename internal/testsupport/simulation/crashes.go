package simulation

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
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
	return atSync([]string{"", "/segments/*", "/files-*"}, syncTriggerTimeout, inject)
}

// atSync directs a fault to the next instance that syncs a path that matches a random one of patterns.
func atSync(patterns []string, timeout time.Duration, inject func(target *instance)) func(*instance) {
	return func(i *instance) {
		var save sync.WaitGroup
		defer save.Wait()
		save.Go(func() { // It causes such an fsync, and its acknowledgement is checked.
			time.Sleep(time.Millisecond)
			content := i.createContent(1 + rand.IntN(choose(1, 2, 8)*blockSize))
			i.sendSave(context.Background(), i.beginSave(core.Path(i.allocateName("build/new")), content))
		})
		if target := i.waitForBlobSync(choose(patterns...), timeout); target != nil {
			inject(target)
		}
	}
}

func failNextSync(i *instance) { setTemporarily(&i.disk.failsNextSync, true) }

// waitForBlobSync returns the next instance that syncs a path of its blob store that matches pattern, or
// nil after timeout.
func (s *simulation) waitForBlobSync(pattern string, timeout time.Duration) *instance {
	trigger := syncTrigger{blobDirectory + pattern, make(chan *instance)}
	s.syncTriggers = append(s.syncTriggers, trigger)
	select {
	case target := <-trigger.target:
		s.logger.Info("fsync interrupted", "at", target.name, "pattern", trigger.pattern)
		return target
	case <-time.After(timeout):
		return nil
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
	files, linked := i.disk.files, i.disk.listBlobFiles()
	i.startProcess()
	for p := i.process; p != nil && p == i.process && p.node == nil; {
		time.Sleep(i.syncLatency)
	}
	if i.getNode() != nil && i.disk.files == files {
		i.checkLinkDurability(linked)
	}
	i.checkReplayDurability()
	time.Sleep(drawDuration(time.Millisecond, 300*time.Millisecond))
	i.restartAfter(i.cutPower)
}

// checkLinkDurability requires that a power cut would keep those of the files of large blobs at paths that still exist.
func (i *instance) checkLinkDurability(paths []string) {
	durable := disk{files: i.disk.files.CrashClone(vfs.CrashCloneCfg{})}
	for _, path := range paths {
		if strings.HasPrefix(path, blobDirectory+"/files-") && i.disk.hasPath(path) && !durable.hasPath(path) {
			i.reportViolation("a power cut would remove a file that a start has found: %s on %s", path, i.name)
		}
	}
}

// checkReplayDurability requires that a power cut would keep the small pending blobs that a start has found.
func (i *instance) checkReplayDurability() {
	p, files := i.process, i.disk.files
	listBlobs := func() []blob.Info {
		var infos []blob.Info
		err := i.callNode(func(_ context.Context, n *node.Node) (err error) {
			if i.process == p && !p.isClosing && !n.Blobs.IsRescanning() {
				infos, err = n.Blobs.ListPending(blob.Key{}, 8)
			}
			return err
		})
		if err != nil {
			return nil
		}
		return infos
	}
	for _, info := range listBlobs() {
		if info.Size > blockSize || info.Fragment || info.Epoch == blob.UnknownEpoch {
			continue
		}
		isDurable := len(i.recoverBlobs(files.CrashClone(vfs.CrashCloneCfg{}), info.Key.Fingerprint)) > 0
		if !isDurable && slices.Contains(listBlobs(), info) && !i.disk.isInDamagedFile(info.Key.ID) {
			i.reportViolation("a power cut would remove a blob that has a row: %s on %s", info.Key, i.name)
		}
	}
}
