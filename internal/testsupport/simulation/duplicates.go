package simulation

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

// minPatternLength makes a random byte string unique on a disk.
const minPatternLength = 16

// corruptBlobBeforeDuplicate saves a content again after victim's blob of it was silently damaged. checkDurability
// counts only intact blobs and does not excuse this damage, so the duplicate must survive it and the loss of a machine.
func corruptBlobBeforeDuplicate(victim *instance) {
	content := make([]byte, minPatternLength+rand.IntN(choose(blockSize/2, 4*blockSize))) // Only small bodies are offered.
	cryptorand.Read(content)
	victim.allContents[sha256.Sum256(content)] = content
	saveThrough := func(coordinator *instance) {
		sent := victim.beginSave(core.Path(victim.allocateName("build/new")), content)
		victim.sendSaveTo(context.Background(), coordinator, sent)
	}
	saveThrough(victim)
	time.Sleep(drawDuration(time.Millisecond, 5*time.Second)) // The content may get its final redundancy.
	if victim.mayLoseDisk() && victim.disk.corruptContent(content) {
		recordMark("duplicate followed bit rot")
		saveThrough(choose(victim.instances...))
	}
}

// isolateFragmentsBeforeDuplicate saves a coded content again while only the fragments for a read are reachable.
func isolateFragmentsBeforeDuplicate(i *instance) {
	content := i.createContent(blockSize + rand.IntN(4*blockSize))
	i.sendSave(context.Background(), i.beginSave(core.Path(i.allocateName("build/new")), content))
	time.Sleep(3*i.tunables.EpochInterval + time.Second)
	var stored core.Content
	err := i.callNode(func(ctx context.Context, n *node.Node) (err error) {
		stored, _, err = n.LocateContent(ctx, sha256.Sum256(content))
		return err
	})
	if err != nil || stored.Encoding == nil {
		return
	}
	holders := core.ListNodes(stored.Encoding.Fragments[:stored.Encoding.Scheme.ParityCount])
	isolated := i.selectInstances(func(other *instance) bool { return slices.Contains(holders, other.disk.node) })
	defer i.blockRoutes("both", 1, isolated)()
	i.sendSave(context.Background(), i.beginSave(core.Path(i.allocateName("build/new")), content))
}

// failClaimHolder kills or pauses holder during the seal of a content, while a save of it on another node waits for that.
func failClaimHolder(holder *instance) {
	const saveInterval = 100 * time.Millisecond
	content := holder.createContent(blockSize + 1 + rand.IntN(2*blockSize))
	for _, i := range holder.instances {
		if i.disk.stalledUntil.Before(time.Now()) {
			i.disk.stalledUntil = time.Now().Add(3 * saveInterval)
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	for _, coordinator := range []*instance{holder, holder.shuffleOthers(holder)[0]} {
		sent := holder.beginSave(core.Path(holder.allocateName("build/new")), content)
		running.Go(func() { holder.sendSaveTo(context.Background(), coordinator, sent) })
		time.Sleep(saveInterval)
	}
	choose(func() { holder.restartAfter(holder.killProcess) }, func() { holder.pauseProcess(drawFaultDuration()) })()
}

// corruptContent durably flips a bit in each file that has a part of content, and reports whether there is one.
func (d *disk) corruptContent(content []byte) (isCorrupted bool) {
	for _, path := range d.listBlobFiles() {
		data := must(d.files.UnsafeGetFileDataBuffer(path))
		for pattern := range slices.Chunk(content, minPatternLength) {
			if offset := bytes.Index(data, pattern); offset >= 0 && len(pattern) == minPatternLength {
				d.recordDamage(path)
				data[offset] ^= 1
				d.syncPath(path)
				isCorrupted = true
				break
			}
		}
	}
	return isCorrupted
}
