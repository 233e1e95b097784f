package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	probeTimeout = 2 * time.Second
	// maxProbedShards bounds the shards of one kind that a starting node calls.
	maxProbedShards = 16
)

// CheckReady returns nil if the node has joined, has recovered and takes writes, or else the reason.
// After the first success, unavailable shards count only if they fail most requests: they affect all nodes
// alike, and a few must not take them all out of a load balancer.
func (n *Node) CheckReady(ctx context.Context) error {
	if n.isDraining.Load() || n.Endpoint.Incarnations().IsSuperseded() {
		return core.ErrStopped
	}
	if message := n.getCertificateError(); message != "" {
		return fmt.Errorf("%w: %s", core.ErrUnavailable, message)
	}
	if err := n.checkDataDirectory(); err != nil {
		return err
	}
	if err := cmp.Or(n.Control.CheckAdmission(), n.Control.CheckMembership(), n.Control.CheckMajority()); err != nil {
		return err
	}
	members, _ := n.Mirror.ListMembers()
	hostCount := balance.CountAcceptingHosts(members)
	if hostCount < 2 {
		return fmt.Errorf("%w: a save needs 2 hosts, and the cluster has %d that take data",
			core.ErrUnavailable, hostCount)
	}
	if !n.hasStarted.Load() {
		if err := n.checkShards(ctx, min(hostCount, balance.SmallClusterVoters)); err != nil {
			return err
		}
		n.hasStarted.Store(true)
	}
	return nil
}

// getCertificateError returns the empty string for a valid certificate, and for none.
func (n *Node) getCertificateError() string {
	if n.config.CheckCertificate != nil {
		if err := n.config.CheckCertificate(); err != nil {
			return err.Error()
		}
	}
	return ""
}

func (n *Node) checkShards(ctx context.Context, requiredVoters int) error {
	for _, status := range n.Shards.ListStatuses() {
		if status.IsRecovering && (status.Descriptor.Kind != shard.Control || n.Control.HasLeader()) {
			return fmt.Errorf("%w: the replica of %s shard %s is recovering",
				core.ErrUnavailable, status.Descriptor.Kind, status.Descriptor.ID)
		}
	}
	kinds := []shard.Kind{shard.Namespace, shard.Index}
	// A control shard without a quorum does not matter, unless it has never had its voters.
	if known, _ := n.Router.Map().Lookup(shard.Control, ""); n.Control.HasLeader() ||
		known.CountVoters() < requiredVoters {
		kinds = append(kinds, shard.Control)
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, kind := range kinds {
		descriptors := n.Router.Map().List(kind)
		if !isContiguous(descriptors) {
			return fmt.Errorf("%w: the map of the %s shards is incomplete", core.ErrUnavailable, kind)
		}
		for index := 0; index < len(descriptors); index += 1 + len(descriptors)/maxProbedShards {
			probes.Go(func() error { return n.probeShard(ctx, &descriptors[index], requiredVoters) })
		}
	}
	return probes.Wait()
}

func isContiguous(descriptors []shard.Descriptor) bool {
	var end shard.Key
	for index, descriptor := range descriptors {
		if descriptor.Start > end && (index == 0 || end != "") {
			return false
		}
		end = descriptor.End
	}
	return len(descriptors) > 0 && end == ""
}

func (n *Node) probeShard(ctx context.Context, known *shard.Descriptor, requiredVoters int) error {
	descriptor, err := fsm.Describe(ctx, n.Router, known.Kind, known.Start)
	if err != nil {
		return err
	}
	descriptor.Replicas = slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(replica shard.Replica) bool {
		member, _ := n.Mirror.GetMember(replica.Node)
		return member.Role == core.Removed || member.IsDisplaced()
	})
	if voterCount := descriptor.CountVoters(); voterCount < requiredVoters {
		return fmt.Errorf("%w: %s shard %s has %d of %d voters",
			core.ErrUnavailable, descriptor.Kind, descriptor.ID, voterCount, requiredVoters)
	}
	return nil
}

// wakeOrphanedShards calls the local shards whose leader has failed. An idle shard would otherwise
// take half a minute to elect the leader that repairs it.
func (n *Node) wakeOrphanedShards(ctx context.Context) {
	for ctx.Err() == nil {
		_, changed := n.Mirror.ListMembers()
		var probes errgroup.Group
		for _, status := range n.Shards.ListStatuses() {
			if status.Leader == 0 {
				continue
			}
			if leader, _ := n.Mirror.GetMember(status.Leader); leader.Liveness != core.Alive {
				probes.Go(func() error { return n.probeShard(ctx, &status.Descriptor, 0) })
			}
		}
		_ = probes.Wait() // even a call that fails has woken the replicas
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
