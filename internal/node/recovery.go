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
)

const (
	suspendTimeout = 5 * time.Second
	restartTimeout = 2 * time.Minute
)

var declareLostMethod = rpc.NewMethod[declareLostRequest, declareLostResponse]("node.declare-lost")

// ForceRecovery declares that the disks of the lost nodes are gone, and continues every shard on its
// surviving replicas. It needs no quorum. Acknowledged metadata may be lost, so it first suspends
// reclamation. It returns the number of shards that had lost their quorum, and can be repeated.
func (n *Node) ForceRecovery(ctx context.Context, lost []core.NodeID) (restartedCount int, err error) {
	for _, id := range lost {
		if running, err := n.locateProcess(ctx, &id); err == nil {
			return 0, fmt.Errorf("%w: node %s is running at %s; drain it instead", core.ErrPrecondition, id, running.Address)
		}
	}
	survivors, err := n.suspendReclamation(ctx, lost)
	if err != nil {
		return 0, err
	}
	for {
		_, count, err := n.broadcastLoss(ctx, survivors, &declareLostRequest{Lost: lost, RestartsShards: true}, restartTimeout)
		if restartedCount += count; err != nil {
			return restartedCount, err
		}
		if count == 0 {
			return restartedCount, n.Control.RecordLoss(ctx, lost)
		}
		core.Sleep(ctx, time.Second) // the restarted replicas apply their logs, which may contain splits
	}
}

// suspendReclamation returns the nodes that have suspended reclamation. Only a member that is
// recorded as down may be missing: it learns of the suspension from its first sync.
func (n *Node) suspendReclamation(ctx context.Context, lost []core.NodeID) ([]core.NodeID, error) {
	members := n.listMembersExcept(lost)
	suspended, _, _ := n.broadcastLoss(ctx, members, &declareLostRequest{Lost: lost}, suspendTimeout)
	for _, id := range members {
		if member, _ := n.Mirror.GetMember(id); member.Liveness == core.Alive && !slices.Contains(suspended, id) {
			return nil, fmt.Errorf("%w: node %s on host %s does not answer; start it, or declare it lost too", core.ErrPrecondition, id, member.Host)
		}
	}
	return suspended, nil
}

// ResumeReclamation ends the suspension by ForceRecovery, also if that did not complete.
func (n *Node) ResumeReclamation(ctx context.Context) error {
	if err := n.Maintenance.RestoreRefs(ctx); err != nil {
		return fmt.Errorf("restore the refs of all links: %w", err)
	}
	if err := n.Control.ResumeReclamation(ctx); err != nil {
		return err
	}
	// The status report shows any node that misses this and stays suspended.
	_, _, _ = n.broadcastLoss(ctx, n.listMembersExcept(nil), &declareLostRequest{}, suspendTimeout)
	return nil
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

// broadcastLoss returns the nodes that completed request, and the errors of the others.
func (n *Node) broadcastLoss(ctx context.Context, nodes []core.NodeID, request *declareLostRequest, timeout time.Duration) (completed []core.NodeID, restartedCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range nodes {
		calls.Go(func() {
			response, callErr := declareLostMethod.Call(ctx, n.Endpoint, id, request)
			mu.Lock()
			defer mu.Unlock()
			if callErr != nil {
				err = errors.Join(err, fmt.Errorf("node %s: %w", id, callErr))
				return
			}
			completed, restartedCount = append(completed, id), restartedCount+response.RestartedCount
		})
	}
	calls.Wait()
	return completed, restartedCount, err
}

func (n *Node) serveDeclareLost(ctx context.Context, request *declareLostRequest) (*declareLostResponse, error) {
	if err := n.Mirror.DeclareLost(request.Lost); err != nil || !request.RestartsShards {
		return &declareLostResponse{}, err
	}
	ctx, cancel := n.group.BindContext(ctx)
	defer cancel()
	restarted, err := n.Shards.DeclareLost(ctx, request.Lost)
	return &declareLostResponse{RestartedCount: len(restarted)}, err
}
