package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	suspendTimeout = 5 * time.Second
	restartTimeout = 2 * time.Minute
	// maxFailedRounds is above 1 because a replica that one survivor restarts cannot report to another,
	// and because the logs grow until an old leader steps down.
	maxFailedRounds = 5
)

var declareLostMethod = rpc.NewMethod[declareLostRequest, declareLostResponse]("node.declare-lost")

// ForceRecovery declares that the disks of the lost nodes are gone, and continues every shard on its
// surviving replicas. It needs no quorum. Acknowledged metadata may be lost, so it first suspends
// reclamation. It returns the number of shards that had lost their quorum, and can be repeated.
func (n *Node) ForceRecovery(ctx context.Context, lost []core.NodeID) (restartedCount int, err error) {
	for _, id := range lost {
		if running, err := n.locateProcess(ctx, &id); err == nil {
			return 0, fmt.Errorf("%w: node %s is running at %s; drain it instead",
				core.ErrPrecondition, id, running.Address)
		}
	}
	survivors, descriptors, err := n.suspendReclamation(ctx, lost)
	if err != nil {
		return 0, err
	}
	parents := n.Shards.FindSplitParents(descriptors, slices.Concat(survivors, lost))
	request := &declareLostRequest{Lost: lost, RestartsShards: true, SplitParents: parents}
	request.Surviving = slices.DeleteFunc(descriptors, func(d shard.Descriptor) bool {
		return d.HasQuorumWithout(lost)
	})
	for failedCount := 0; ; {
		_, total, err := n.broadcastLoss(ctx, survivors, request, restartTimeout)
		restartedCount += total.RestartedCount
		if err == nil && total.RestartedCount == 0 && total.DeferredCount > 0 {
			err = fmt.Errorf("%w: the survivors of a shard disagree on the longest log; run the command again",
				core.ErrUnavailable)
		}
		if err == nil && total.RestartedCount == 0 && len(n.Shards.FindGaps(total.Descriptors, lost)) > 0 {
			err = n.closeGaps(ctx, request)
		}
		if err != nil {
			failedCount++
		}
		if failedCount == maxFailedRounds {
			return restartedCount, err
		}
		if err == nil && total.RestartedCount == 0 {
			return restartedCount, n.Control.RecordLoss(ctx, lost)
		}
		core.Sleep(ctx, time.Second) // the restarted replicas apply their logs, which may contain splits
	}
}

// closeGaps gives a shard to the keys that have none. It requires an answer from every member, also from one that is
// down or has just joined, because any of them might have that shard.
func (n *Node) closeGaps(ctx context.Context, request *declareLostRequest) error {
	_, total, err := n.broadcastLoss(ctx, n.listMembersExcept(request.Lost), request, restartTimeout)
	if err != nil {
		return fmt.Errorf("some keys have no shard; start every member, or declare it lost too: %w", err)
	}
	for _, gap := range n.Shards.FindGaps(total.Descriptors, request.Lost) {
		err = errors.Join(err, n.Shards.CloseGap(ctx, gap))
	}
	return err
}

// suspendReclamation returns the nodes that have suspended reclamation, and the descriptors of their
// replicas. Only a member that is recorded as down may be missing: it learns of the suspension from its first sync.
func (n *Node) suspendReclamation(ctx context.Context, lost []core.NodeID) ([]core.NodeID, []shard.Descriptor, error) {
	members := n.listMembersExcept(lost)
	suspended, total, _ := n.broadcastLoss(ctx, members, &declareLostRequest{Lost: lost}, suspendTimeout)
	for _, id := range members {
		if member, _ := n.Mirror.GetMember(id); member.Liveness == core.Alive && !slices.Contains(suspended, id) {
			return nil, nil, fmt.Errorf("%w: node %s on host %s does not answer; start it, or declare it lost too",
				core.ErrPrecondition, id, member.Host)
		}
	}
	return suspended, total.Descriptors, nil
}

func (n *Node) listMembersExcept(excluded []core.NodeID) []core.NodeID {
	var ids []core.NodeID
	members, _ := n.Mirror.ListMembers()
	for _, member := range members {
		if member.Role != core.Removed && !slices.Contains(excluded, member.ID) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// broadcastLoss returns the nodes that completed request, the combined responses, and the errors of the others.
func (n *Node) broadcastLoss(
	ctx context.Context, nodes []core.NodeID, request *declareLostRequest, timeout time.Duration,
) (completed []core.NodeID, total declareLostResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range nodes {
		calls.Go(func() {
			response, callErr := declareLostMethod.Call(ctx, n.Endpoint, id, request)
			mu.Lock()
			defer mu.Unlock()
			if callErr == nil {
				total.RestartedCount += response.RestartedCount
				total.DeferredCount += response.DeferredCount
				total.Descriptors = append(total.Descriptors, response.Descriptors...)
				callErr = response.Failure.Err()
			}
			if callErr != nil {
				err = errors.Join(err, fmt.Errorf("node %s: %w", id, callErr))
				return
			}
			completed = append(completed, id)
		})
	}
	calls.Wait()
	return completed, total, err
}

func (n *Node) serveDeclareLost(ctx context.Context, request *declareLostRequest) (*declareLostResponse, error) {
	if err := n.Mirror.DeclareLost(request.Lost); err != nil {
		return nil, err
	}
	if !request.RestartsShards {
		response := &declareLostResponse{}
		for _, status := range n.Shards.ListStatuses() {
			response.Descriptors = append(response.Descriptors, status.Descriptor)
		}
		return response, nil
	}
	ctx, cancel := n.group.BindContext(ctx)
	defer cancel()
	for _, descriptor := range request.Surviving {
		n.Router.Map().Update(descriptor)
	}
	forced, err := n.Shards.DeclareLost(ctx, request.Lost, request.SplitParents...)
	descriptors, listErr := n.Shards.ListLiveDescriptors(ctx)
	return &declareLostResponse{
		RestartedCount: forced.RestartedCount, DeferredCount: forced.DeferredCount,
		Descriptors: descriptors, Failure: core.NewFailure(errors.Join(err, listErr)),
	}, nil
}
