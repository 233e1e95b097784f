package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

const (
	suspendTimeout = 5 * time.Second
	restartTimeout = 2 * time.Minute
	// maxFailedRounds is above 1 because a replica that one survivor restarts cannot report to another.
	maxFailedRounds = 5
)

var (
	inventoryMethod   = rpc.NewMethod[codec.Empty, inventoryResponse]("node.inventory")
	declareLostMethod = rpc.NewMethod[declareLostRequest, declareLostResponse]("node.declare-lost")
)

// forcedRecovery is one run of `recover declare-lost` on the node that coordinates it.
type forcedRecovery struct {
	*Node
	lost           []core.NodeID
	abandonsRanges bool
	// survivors lists the members that have answered. One that is down learns of the losses from its first call.
	survivors       []core.NodeID
	restartedCount  int
	abandonedRanges []string
}

// ForceRecovery declares that the disks of the lost nodes are gone, and continues every key range from its newest
// surviving copy. It needs no quorum. Acknowledged metadata may be lost, so it first suspends
// reclamation. It returns the number of shards that had lost their quorum, and can be repeated.
//
// It changes nothing if it finds at the start that it needs a further member, or that a range has no copy.
func (n *Node) ForceRecovery(ctx context.Context, lost []core.NodeID) (restartedCount int, err error) {
	r := &forcedRecovery{Node: n, lost: lost}
	err = r.runRecovery(ctx)
	return r.restartedCount, err
}

// AbandonLostRanges is ForceRecovery that gives an empty shard to each range without a copy, and describes those.
func (n *Node) AbandonLostRanges(
	ctx context.Context, lost []core.NodeID,
) (restartedCount int, abandonedRanges []string, err error) {
	r := &forcedRecovery{Node: n, lost: lost, abandonsRanges: true}
	if err = r.runRecovery(ctx); err != nil && len(r.abandonedRanges) > 0 {
		err = fmt.Errorf("after abandoning %s: %w", strings.Join(r.abandonedRanges, "; "), err)
	}
	return r.restartedCount, r.abandonedRanges, err
}

func (r *forcedRecovery) runRecovery(ctx context.Context) error {
	// A member that the mirror lacks would not be asked for its copies, which may be the newest.
	if err := r.Control.CatchUpMirror(ctx); err != nil {
		return fmt.Errorf("%w: find the current members: %w", core.ErrUnavailable, err)
	}
	for _, id := range r.lost {
		if running, err := r.locateProcess(ctx, &id); err == nil {
			return fmt.Errorf("%w: node %s is running at %s; drain it instead",
				core.ErrPrecondition, id, running.Address)
		}
	}
	assessment, err := r.findSurvivors(ctx)
	if err != nil {
		return err
	}
	// Every survivor refuses the lost nodes before the first shard continues without them.
	if _, err := r.broadcastPlan(ctx, nil, suspendTimeout); err != nil {
		return err
	}
	if err := r.recoverRanges(ctx, assessment); err != nil {
		return err
	}
	return r.Control.RecordLoss(ctx, r.lost)
}

// findSurvivors sets r.survivors, and adds the losses of earlier recoveries to r.lost.
func (r *forcedRecovery) findSurvivors(ctx context.Context) (*multiraft.RangeAssessment, error) {
	inventories, _ := r.collectInventories(ctx, r.listMembersExcept(r.lost), suspendTimeout)
	isNamed := func(id core.NodeID) bool { return slices.Contains(r.lost, id) }
	r.lost = slices.Concat(r.lost, slices.DeleteFunc(slices.Clone(r.Endpoint.Losses().ListNodes()), isNamed))
	r.survivors = slices.Sorted(maps.Keys(inventories))
	for _, id := range r.listMembersExcept(slices.Concat(r.lost, r.survivors)) {
		if member, _ := r.Mirror.GetMember(id); member.Liveness == core.Alive {
			return nil, r.newSilenceError(id)
		}
	}
	return r.assessRanges(inventories)
}

func (r *forcedRecovery) newSilenceError(id core.NodeID) error {
	member, _ := r.Mirror.GetMember(id)
	return fmt.Errorf("%w: node %s on host %s does not answer; start it, or declare it lost too",
		core.ErrPrecondition, id, member.Host)
}

// assessRanges returns core.ErrPrecondition if the recovery cannot continue without a decision of the operator.
func (r *forcedRecovery) assessRanges(inventories map[core.NodeID]multiraft.Inventory) (*multiraft.RangeAssessment, error) {
	assessment := r.Shards.AssessRanges(inventories, r.listMembersExcept(r.lost), r.lost)
	if len(assessment.RequiredNodes) > 0 {
		return nil, r.newSilenceError(assessment.RequiredNodes[0])
	}
	if len(assessment.LostRanges) > 0 && !r.abandonsRanges {
		return nil, fmt.Errorf("%w: no surviving node has %s; start a node that had them, or give them up permanently "+
			"with `dedupvol recover declare-lost --abandon-lost-ranges %s`",
			core.ErrPrecondition, strings.Join(assessment.LostRanges, ", or "), joinNodeIDs(r.lost))
	}
	return &assessment, nil
}

// recoverRanges runs rounds until every key has a shard with a quorum. A round may only wait: for an old leader to stop
// appending, or for a replica that has missed a split to catch up.
func (r *forcedRecovery) recoverRanges(ctx context.Context, assessment *multiraft.RangeAssessment) error {
	for failedCount, progressedAt := 0, time.Now(); ; {
		restartedCount, err := r.broadcastPlan(ctx, &assessment.Plan, restartTimeout)
		if err == nil && assessment.IsComplete {
			return nil
		}
		if r.restartedCount += restartedCount; restartedCount > 0 {
			progressedAt = time.Now()
		}
		for _, keys := range assessment.LostRanges {
			if assessment.Plan.CreatesShards && !slices.Contains(r.abandonedRanges, keys) {
				r.abandonedRanges = append(r.abandonedRanges, keys)
			}
		}
		core.Sleep(ctx, time.Second) // the restarted replicas apply their logs
		inventories, inventoryErr := r.collectInventories(ctx, r.survivors, restartTimeout)
		if err != nil {
			failedCount++
		}
		if inventoryErr != nil || failedCount == maxFailedRounds {
			return errors.Join(err, inventoryErr)
		}
		previous := &assessment.Plan
		if assessment, err = r.assessRanges(inventories); err != nil {
			return err
		}
		if !assessment.IsComplete && time.Since(progressedAt) > restartTimeout {
			return fmt.Errorf("%w: the recovery made no progress for %s; run the command again",
				core.ErrUnavailable, restartTimeout)
		}
		assessment.Plan.ConfirmCreations(previous)
	}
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

// callNodes returns the responses of the nodes that answer within timeout, and the errors of the others.
func callNodes[Request, Response any](
	ctx context.Context, n *Node, nodes []core.NodeID, method rpc.Method[Request, Response], request *Request,
	timeout time.Duration,
) (responses map[core.NodeID]*Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses = map[core.NodeID]*Response{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range nodes {
		calls.Go(func() {
			response, callErr := method.Call(ctx, n.Endpoint, id, request)
			mu.Lock()
			defer mu.Unlock()
			if callErr == nil {
				responses[id] = response
			} else {
				err = errors.Join(err, fmt.Errorf("node %s: %w", id, callErr))
			}
		})
	}
	calls.Wait()
	return responses, err
}

func (n *Node) collectInventories(
	ctx context.Context, nodes []core.NodeID, timeout time.Duration,
) (map[core.NodeID]multiraft.Inventory, error) {
	responses, err := callNodes(ctx, n, nodes, inventoryMethod, &codec.Empty{}, timeout)
	inventories := map[core.NodeID]multiraft.Inventory{}
	for id, response := range responses {
		inventories[id] = response.Inventory
	}
	return inventories, err
}

func (r *forcedRecovery) broadcastPlan(
	ctx context.Context, plan *multiraft.RecoveryPlan, timeout time.Duration,
) (restartedCount int, _ error) {
	request := &declareLostRequest{Lost: r.lost, Plan: plan, DeclaredBy: r.ID(), CoordinatorAddress: r.config.Address}
	responses, err := callNodes(ctx, r.Node, r.survivors, declareLostMethod, request, timeout)
	for id, response := range responses {
		restartedCount += response.RestartedCount
		if failure := response.Failure.Err(); failure != nil {
			err = errors.Join(err, fmt.Errorf("node %s: %w", id, failure))
		}
	}
	return restartedCount, err
}

func (n *Node) serveInventory(ctx context.Context, _ *codec.Empty) (*inventoryResponse, error) {
	ctx, cancel := n.group.BindContext(ctx)
	defer cancel()
	inventory, err := n.Shards.TakeInventory(ctx)
	return &inventoryResponse{Inventory: inventory}, err
}

func (n *Node) serveDeclareLost(ctx context.Context, request *declareLostRequest) (*declareLostResponse, error) {
	if err := n.Mirror.DeclareLost(request.Lost); err != nil {
		return nil, err
	}
	n.Endpoint.Losses().DeclareNodes(request.Lost, request.DeclaredBy)
	if err := n.saveLosses(); err != nil {
		return nil, err
	}
	ctx, cancel := n.group.BindContext(ctx)
	defer cancel()
	if request.Plan == nil {
		// This node may be the one that restores control from its mirror.
		if request.DeclaredBy == n.ID() {
			return &declareLostResponse{}, nil
		}
		return &declareLostResponse{}, n.Control.SyncFromAddress(ctx, request.CoordinatorAddress)
	}
	restartedCount, err := n.Shards.ExecuteRecovery(ctx, request.Plan)
	return &declareLostResponse{RestartedCount: restartedCount, Failure: core.NewFailure(err)}, nil
}
