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
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const convergenceTimeout = 5 * time.Minute

// waitUntil polls check until it returns nil. A healthy cluster must get there unaided.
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
	s.waitUntil("the cluster is ready", s.checkReadiness)
	s.waitUntil("fsck is clean", s.runFsck)
	s.victim.hasBitRot = false
}

type storedReplica struct {
	shard   shard.ID
	replica shard.ReplicaID
}

// checkReadiness requires every node to be ready, and every shard to have all its voters on them.
func (s *simulation) checkReadiness() error {
	var ids []core.NodeID
	isStored := map[storedReplica]bool{}
	for _, h := range s.hosts {
		if h.process == nil || h.process.node == nil {
			return errNodeDown
		}
		ids = append(ids, h.process.node.ID())
		for _, status := range h.process.node.Shards.ListStatuses() {
			replica, _ := status.Descriptor.FindReplica(h.process.node.ID())
			isStored[storedReplica{status.Descriptor.ID, replica.ID}] = true
		}
	}
	for _, h := range s.hosts {
		if err := h.callNode(func(ctx context.Context, n *node.Node) error { return checkNode(ctx, n, ids, isStored) }); err != nil {
			return fmt.Errorf("%s: %w", h.name, err)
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
		if replicas := status.Descriptor.Replicas; status.IsRecovering || len(replicas) < balance.SmallClusterVoters || slices.ContainsFunc(replicas, isUnsettled) {
			return fmt.Errorf("shard %s is not settled: recovering %t, frozen %t, leader %s, replicas %v",
				status.Descriptor.ID, status.IsRecovering, status.IsFrozen, status.Leader, replicas)
		}
	}
	return n.CheckReady(ctx)
}

func (s *simulation) runFsck() error {
	return choose(s.hosts...).callNode(func(ctx context.Context, n *node.Node) error {
		report, err := n.Fsck.Run(ctx, true)
		if err == nil && !report.Converged {
			return fmt.Errorf("%v", report.Problems)
		}
		return err
	})
}

// checkEverythingIsReclaimed requires that saves work again, and that deleting all files leaves no
// byte in any blob store. An abandoned write may still land meanwhile.
func (s *simulation) checkEverythingIsReclaimed() {
	s.waitUntil("a save succeeds", func() error { return s.putFile(choose(s.paths...)) })
	s.waitUntil("everything is reclaimed", func() error {
		if err := choose(s.hosts...).callNode(deleteAllFiles); err != nil {
			return err
		}
		for _, h := range s.hosts {
			if paths := h.listBlobFiles(); len(paths) > 0 {
				return fmt.Errorf("%s still has %v", h.name, paths)
			}
		}
		return s.runFsck()
	})
}

func deleteAllFiles(ctx context.Context, n *node.Node) error {
	listing, err := n.Volume.List(ctx, core.ListRequest{})
	for _, file := range listing.Files {
		// The key shows that one wrong clock has not made the namespace refuse keys.
		idempotency := volume.Idempotency{Key: file.Ref.String(), Expires: core.NewTimestamp(time.Now().Add(time.Minute))}
		err = errors.Join(err, n.Volume.Delete(ctx, volume.DeleteRequest{Path: file.Path, Idempotency: idempotency}))
	}
	return err
}
