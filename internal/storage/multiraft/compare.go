package multiraft

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// checksumCallTimeout bounds each call to a replica.
	checksumCallTimeout = checksumPollDuration + 2*time.Second
	// checksumMarkTimeout bounds the checksum command, and then the time until a replica has applied it.
	checksumMarkTimeout = 5 * time.Second
)

// Comparison is the result of CompareReplicas.
type Comparison struct {
	// Descriptor is that of the shard at the log entry Index.
	Descriptor shard.Descriptor
	Index      uint64
	// Checksums has an element for each replica of Descriptor that has computed one at that entry.
	Checksums []ReplicaChecksum
}

// ReplicaChecksum summarizes the rows and the replicated state of one replica.
type ReplicaChecksum struct {
	shard.Replica
	Checksum [32]byte
	RowCount int64
}

// String describes the checksum for a log line.
func (c ReplicaChecksum) String() string {
	return fmt.Sprintf("%s:%x/%d", c.Node, c.Checksum[:8], c.RowCount)
}

// CompareReplicas has the replicas of descriptor compute their checksums at one log entry. Any node may call it. It
// omits a replica that is silent, lags, restarts or skips the entry by a snapshot, and fails if the entry does not
// commit in that shard.
func CompareReplicas(ctx context.Context, router *routing.Router, descriptor shard.Descriptor) (*Comparison, error) {
	request := &checksumRequest{Shard: descriptor.ID, ID: core.NewID[core.CommandID]()}
	prepared := prepareReplicas(ctx, router, descriptor.Replicas, request)
	markCtx, cancel := context.WithTimeout(ctx, checksumMarkTimeout)
	defer cancel()
	mark, err := newChecksumCommand(descriptor.Kind).Call(markCtx, router, fsm.Header{Key: descriptor.Start}, request)
	if err != nil {
		return nil, fmt.Errorf("mark the log of %s shard %s: %w", descriptor.Kind, descriptor.ID, err)
	}
	if mark.Descriptor.ID != descriptor.ID {
		return nil, fmt.Errorf("%w: %s shard %s was replaced by shard %s",
			core.ErrUnavailable, descriptor.Kind, descriptor.ID, mark.Descriptor.ID)
	}
	replies := make([]*checksumReply, len(mark.Descriptor.Replicas))
	var polls sync.WaitGroup
	for index, member := range mark.Descriptor.Replicas {
		if slices.Contains(prepared, member.Node) {
			polls.Go(func() { replies[index] = pollChecksum(ctx, router, member.Node, request) })
		}
	}
	polls.Wait()
	comparison := &Comparison{Descriptor: mark.Descriptor, Index: mark.Applied.Index + 1}
	for index, reply := range replies {
		// A retry can put the command into the log twice.
		if reply != nil && reply.Applied == mark.Applied {
			comparison.Checksums = append(comparison.Checksums,
				ReplicaChecksum{mark.Descriptor.Replicas[index], reply.Checksum, reply.RowCount})
		}
	}
	return comparison, ctx.Err()
}

// prepareReplicas returns the nodes of those replicas that have prepared a job for request.
func prepareReplicas(
	ctx context.Context, router *routing.Router, replicas []shard.Replica, request *checksumRequest,
) []core.NodeID {
	ctx, cancel := context.WithTimeout(ctx, checksumCallTimeout)
	defer cancel()
	prepared := make([]core.NodeID, len(replicas))
	var calls sync.WaitGroup
	for index, member := range replicas {
		calls.Go(func() {
			if _, err := prepareChecksumMethod.Call(ctx, router.Endpoint(), member.Node, request); err == nil {
				prepared[index] = member.Node
			}
		})
	}
	calls.Wait()
	return prepared
}

// pollChecksum returns nil if node does not finish the job of request.
func pollChecksum(ctx context.Context, router *routing.Router, node core.NodeID, request *checksumRequest) *checksumReply {
	for start := time.Now(); ; {
		callCtx, cancel := context.WithTimeout(ctx, checksumCallTimeout)
		reply, err := pollChecksumMethod.Call(callCtx, router.Endpoint(), node, request)
		cancel()
		switch {
		case err != nil, !reply.IsStarted && time.Since(start) >= checksumMarkTimeout:
			return nil
		case reply.IsDone:
			return reply
		}
	}
}

// ListOmittedVoters returns the nodes of the voters that have no checksum.
func (c *Comparison) ListOmittedVoters() (nodes []core.NodeID) {
	for _, member := range c.Descriptor.Replicas {
		isCompared := slices.ContainsFunc(c.Checksums, func(other ReplicaChecksum) bool { return other.Replica == member })
		if c.Descriptor.IsVoter(member) && !isCompared {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// FindDifferingNodes returns the nodes whose checksums differ from that of a quorum of the voters. If the checksums
// differ and no quorum agrees, it returns all nodes that have one, and false. It returns no node if all agree.
func (c *Comparison) FindDifferingNodes() (nodes []core.NodeID, hasMajority bool) {
	omitted := c.ListOmittedVoters()
	for _, candidate := range c.Checksums {
		differing := c.listNodes(func(other ReplicaChecksum) bool { return other.Checksum != candidate.Checksum })
		if hasMajority = c.Descriptor.HasQuorumWithout(slices.Concat(omitted, differing)); hasMajority || differing == nil {
			return differing, hasMajority
		}
	}
	return c.listNodes(func(ReplicaChecksum) bool { return true }), false
}

func (c *Comparison) listNodes(isSelected func(ReplicaChecksum) bool) (nodes []core.NodeID) {
	for _, computed := range c.Checksums {
		if isSelected(computed) {
			nodes = append(nodes, computed.Node)
		}
	}
	return nodes
}
