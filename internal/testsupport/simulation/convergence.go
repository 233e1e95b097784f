package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	convergenceTimeout = 5 * time.Minute
	// operatorDelay is how long the operator waits for a condition before reading the status.
	operatorDelay = 2 * time.Second
)

// waitUntil polls check until it returns nil.
func (s *simulation) waitUntil(condition string, check func() error) {
	for start, err := time.Now(), check(); err != nil; err = check() {
		s.logger.Info("waiting", "until", condition, "error", err)
		if time.Since(start) > convergenceTimeout {
			s.reportViolation("timeout until %s: %v", condition, err)
		}
		time.Sleep(300*time.Millisecond + time.Since(start)/3)
	}
}

func (s *simulation) waitForConvergence() {
	s.operateUntil("one twin has exited", s.checkTwins)
	s.operateUntil("the cluster is ready", s.checkReadiness)
	for _, id := range s.drainedNodes {
		s.operateUntil("the drained node is removed", func() error { return s.drainAndRemoveNode(id) })
		s.operateUntil("the cluster is ready", s.checkReadiness)
	}
	s.operateUntil("hosts and zones are distinct", func() error { return s.callAnyNode(s.checkPlacement) })
	s.operateUntil("fsck is clean", s.runFsck)
	s.operateUntil("the sums of the inventory agree", func() error { return s.instances[0].callNode(checkInventorySums) })
	s.operateUntil("usage and trash are consistent", func() error { return s.callAnyNode(checkPrefixes) })
	s.operateUntil("deleted blobs are erased", s.checkErasure)
	s.operateUntil("the status is healthy", s.checkStatus)
	s.hasBitRot, s.victim.disk.isCloned = false, false
}

// operateUntil is waitUntil with an operator who follows the status meanwhile.
func (s *simulation) operateUntil(condition string, check func() error) {
	start := time.Now()
	s.waitUntil(condition, func() error {
		if time.Since(start) > operatorDelay {
			s.followStatus()
			s.maintainBulkDisks()
			s.correctJoinAddresses()
		}
		return check()
	})
}

func (s *simulation) checkTwins() error {
	if twin := s.victim.twin; twin != nil {
		return fmt.Errorf("%s and %s both run node %s", s.victim.name, twin.name, twin.disk.node)
	}
	return nil
}

func (s *simulation) checkStatus() error {
	status, err := s.fetchStatus()
	if len(status.Problems) > 0 {
		return fmt.Errorf("%v", status.Problems)
	}
	return err
}

type storedReplica struct {
	shard   shard.ID
	replica shard.ReplicaID
}

// checkReadiness requires every node to be ready, and every shard to have all its voters on them.
func (s *simulation) checkReadiness() error {
	var ids []core.NodeID
	isStored := map[storedReplica]bool{}
	for _, i := range s.instances {
		n := i.getNode()
		if n == nil {
			return fmt.Errorf("%s: %w", i.name, errNodeDown)
		}
		ids = append(ids, n.ID())
		for _, status := range n.Shards.ListStatuses() {
			replica, _ := status.Descriptor.FindReplica(n.ID())
			isStored[storedReplica{status.Descriptor.ID, replica.ID}] = true
		}
	}
	for _, i := range s.instances {
		err := i.callNode(func(ctx context.Context, n *node.Node) error { return checkNode(ctx, n, ids, isStored) })
		if err != nil {
			return fmt.Errorf("%s: %w", i.name, err)
		}
	}
	return nil
}

func checkNode(ctx context.Context, n *node.Node, ids []core.NodeID, isStored map[storedReplica]bool) error {
	for _, id := range ids {
		if member, ok := n.Mirror.GetMember(id); !ok || member.Liveness != core.Alive {
			return fmt.Errorf("node %s is not known to be alive", id)
		}
	}
	for _, status := range n.Shards.ListStatuses() {
		isUnsettled := func(replica shard.Replica) bool {
			return replica.IsLearner || !isStored[storedReplica{status.Descriptor.ID, replica.ID}]
		}
		replicas := status.Descriptor.Replicas
		isShort := len(replicas) < balance.SmallClusterVoters
		if status.IsRecovering || isShort || slices.ContainsFunc(replicas, isUnsettled) {
			return fmt.Errorf("shard %s is not settled: recovering %t, frozen %t, leader %s, replicas %v",
				status.Descriptor.ID, status.IsRecovering, status.IsFrozen, status.Leader, replicas)
		}
	}
	return n.CheckReady(ctx)
}

func (s *simulation) runFsck() error {
	return s.callAnyNode(func(ctx context.Context, n *node.Node) error {
		report, err := n.Fsck.Run(ctx, true)
		if err == nil && !report.Converged {
			return fmt.Errorf("%v", report.Problems)
		}
		return err
	})
}

// checkInventorySums requires that the maintained sums of the node's blobs equal those of the index, so that an audit reads no row.
func checkInventorySums(ctx context.Context, n *node.Node) error {
	var inventory index.Inventory
	for range 2 { // The leaders read their rows for a node's first comparison.
		inventory = index.Inventory{Router: n.Router, Node: n.ID(), Catalog: n.Blobs}
		if err := inventory.Compare(ctx, func([]blob.Key, []blob.Info) error { return nil }); err != nil {
			return err
		}
	}
	if inventory.RowCount > 0 {
		return fmt.Errorf("the audit of node %s has read %d rows", n.ID(), inventory.RowCount)
	}
	return nil
}

// checkEverythingIsReclaimed requires that saves work again, and that deleting all files leaves no
// byte in any blob store. An abandoned write may still land meanwhile.
func (s *simulation) checkEverythingIsReclaimed() {
	s.waitUntil("a save succeeds", func() error { return s.putFile(choose(s.paths...)) })
	s.waitUntil("everything is reclaimed", func() error {
		if err := s.callAnyNode(deleteAllFiles); err != nil {
			return err
		}
		for _, i := range s.instances {
			if paths := i.disk.listBlobFiles(); len(paths) > 0 {
				return errors.Join(fmt.Errorf("%s still has %v", i.name, paths), s.callAnyNode(checkNoTreeRows))
			}
		}
		if err := s.callAnyNode(checkNoTreeRows); err != nil {
			return err
		}
		return s.runFsck()
	})
}

func deleteAllFiles(ctx context.Context, n *node.Node) error {
	listing, err := n.Volume.List(ctx, core.ListRequest{})
	for _, file := range listing.Files {
		// The key shows that one wrong clock has not made the namespace refuse keys.
		expiry := core.NewTimestamp(time.Now().Add(time.Minute))
		idempotency := volume.Idempotency{Key: file.Ref.String(), Expires: expiry}
		deleteErr := n.Volume.Delete(ctx, volume.DeleteRequest{Path: file.Path, Idempotency: idempotency})
		if !errors.Is(deleteErr, core.ErrImmutable) { // immutable files are empty
			err = errors.Join(err, deleteErr)
		}
	}
	return errors.Join(err, purgeTrash(ctx, n, ""))
}
