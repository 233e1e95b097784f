package simulation

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// stopAwaitedHosts requires that endangered content never waits, although the repair delay and the maintenance outlast
// convergenceTimeout.
func (s *simulation) stopAwaitedHosts(context.Context) {
	recordMark("incident: awaited hosts")
	s.waitUntil("the upgrade is finalized", s.tryFinalization)
	s.forceUploadsToFallBack()
	s.waitUntil("the cluster is ready", s.checkReadiness)
	s.waitUntil("all shards have their voters", func() error { return s.checkVoters(6) })
	s.saveTreeBesideFailedHosts()
	var fingerprints []core.Fingerprint
	for range 12 {
		content := s.createContent(1 + rand.IntN(choose(blockSize/16, 2*blockSize)))
		fingerprints = append(fingerprints, sha256.Sum256(content))
		s.sendSave(context.Background(), s.beginSave(core.Path(s.allocateName("build/new")), content))
	}
	var stopped, announced []*instance
	waitForRepair := func() {
		s.waitUntil("no endangered content waits", func() error {
			return s.shuffleOthers(stopped...)[0].callNode(func(ctx context.Context, n *node.Node) error {
				return checkTolerances(ctx, n, fingerprints, stopped, announced)
			})
		})
	}
	setMaintenance := func(i *instance, duration time.Duration) {
		s.waitUntil("the maintenance is announced", func() error {
			return s.callAnyNode(func(ctx context.Context, n *node.Node) error {
				return n.Control.SetMaintenance(ctx, []core.NodeID{i.disk.node}, core.NewTimestamp(time.Now().Add(duration)))
			})
		})
	}
	waitForRepair()
	for _, i := range s.shuffleOthers()[:choose(1, 2, 2)] {
		if drawBool(0.7) {
			setMaintenance(i, time.Hour)
			announced = append(announced, i)
		}
		i.cutPower()
		stopped = append(stopped, i)
		time.Sleep(choose(0, 3*s.tunables.DeadTimeout, 3*s.tunables.DeadTimeout))
		waitForRepair()
	}
	for _, i := range announced {
		setMaintenance(i, time.Second)
	}
	announced = nil
	waitForRepair()
	runOnEach(stopped, (*instance).startAfterDelay)
}

// checkTolerances requires that each content of fingerprints that has an entry tolerates one failure without the nodes of
// stopped, and two with those of announced. It does not use the planner.
func checkTolerances(ctx context.Context, n *node.Node, fingerprints []core.Fingerprint, stopped, announced []*instance) error {
	for position, entry := range index.NewClient(n.Router).LookupAll(ctx, fingerprints) {
		if entry == nil {
			return fmt.Errorf("the index shard of %s does not answer", fingerprints[position])
		}
		stored := entry.ToContent(fingerprints[position])
		counted := stored.Replicas
		if stored.Encoding != nil {
			counted = stored.Encoding.Fragments
		}
		countBlobs := func(holders []*instance) (count int) {
			for _, i := range holders {
				if slices.Contains(core.ListNodes(counted), i.disk.node) {
					count++
				}
			}
			return count
		}
		tolerance := stored.GetScheme().ParityCount - countBlobs(stopped)
		if entry.RefCount > 0 && (tolerance < 1 || tolerance+countBlobs(announced) < 2) {
			return fmt.Errorf("%s as %s tolerates %d failures, and has %d blobs on hosts in maintenance",
				stored.Fingerprint, stored.GetScheme(), tolerance, countBlobs(announced))
		}
	}
	return nil
}
