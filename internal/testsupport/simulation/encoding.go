package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// largeClusterHostCount is the number of hosts from which content is coded, and two may be lost.
const largeClusterHostCount = 8

// checkFragment returns core.ErrCorrupt unless the local blob is that fragment of encoding.
func checkFragment(n *node.Node, key blob.Key, encoding *core.Encoding, fragmentIndex int) error {
	reader, err := n.Blobs.OpenReader(key)
	if err != nil {
		return err
	}
	defer reader.Close()
	layout := erasure.NewLayout(encoding, blockSize)
	cell := make([]byte, layout.GetCellSize(0))
	if err := reader.ReadFragmentAt(cell, 0); err != nil {
		return err
	}
	return layout.CheckCell(0, fragmentIndex, cell)
}

// destroyTwoHosts requires that a converged, large cluster keeps every file and every quorum when it loses
// two hosts at once (promise P6), and that it heals.
func (s *simulation) destroyTwoHosts() {
	if hostCount, _ := countDomains(s.instances); hostCount < largeClusterHostCount {
		return
	}
	s.waitUntil("the status tolerates two failures", func() error {
		status, err := s.fetchStatus()
		if err == nil && status.ToleratedHostFailures < 2 {
			return fmt.Errorf("%+v", status.Redundancy)
		}
		return err
	})
	recordMark("incident: two hosts destroyed")
	first := choose(s.instances...).machine.host
	second := choose(s.selectInstances(func(i *instance) bool { return i.machine.host != first })...).machine.host
	destroyed := s.selectInstances(func(i *instance) bool {
		return i.machine.host == first || i.machine.host == second
	})
	s.twoHostsLostAt = time.Now()
	runOnEach(destroyed, (*instance).eraseDisk)
	s.readAllPaths()
	runOnEach(destroyed, (*instance).startAfterDelay)
	s.waitForConvergence()
	s.readAllPaths()
	s.checkHistory()
}

// disturbEncoding strikes a host at a random step of the encoding of a new file: its encoder, the index
// leader or the host of a fragment. The file may be deleted or linked again meanwhile.
func disturbEncoding(i *instance) {
	content := i.createContent(blockSize + rand.IntN(8*blockSize))
	i.sendSave(context.Background(), i.beginSave(choose(i.paths...), content))
	target := i.waitForBlobSync(choose("/uploads/*", "/files-*"), 4*i.tunables.EpochInterval)
	if target == nil {
		return
	}
	// The delay reaches the other seals, the verification, the index command and the deletion of the replicas.
	time.Sleep(choose(0, drawDuration(time.Millisecond, 300*time.Millisecond)))
	recordMark("encoding interrupted")
	target = choose(append(i.selectLeaders(shard.Index), target, target, target)...)
	target.restartAfter(choose(target.killProcess, target.cutPower))
}

// killDuringSaves starts saves in turn, so that one has sent its link and not yet listed its third replica when their
// coordinator dies. The conversion must then write another.
func killDuringSaves(i *instance) {
	var running sync.WaitGroup
	defer running.Wait()
	for range stalledSaveCount {
		sent := i.beginSave(core.Path(i.allocateName("build/new")), i.createContent(1+rand.IntN(blockSize/16)))
		running.Go(func() { i.sendSaveTo(context.Background(), i, sent) })
		time.Sleep(i.syncLatency + i.healthyNetwork.MaxDelay)
	}
	i.killProcess()
	i.startProcess()
}
