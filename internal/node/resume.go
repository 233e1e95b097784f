package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// A member must not forget a loss that control has not recorded, unless the node runs again. That node could
// otherwise return with the old quorum of a shard that has continued without it.

var (
	// checkLossMethod returns the callee's unrecorded losses, or core.ErrPrecondition unless they all run again.
	checkLossMethod = rpc.NewMethod[codec.Empty, lossList]("node.check-loss")
	// clearLossMethod clears the given losses, and returns core.ErrPrecondition if the callee has others.
	clearLossMethod = rpc.NewMethod[lossList, codec.Empty]("node.clear-loss")
)

// ResumeReclamation ends the suspension by ForceRecovery. If that did not complete, it fails with
// core.ErrPrecondition unless the nodes that were to be declared lost run again. It ends only what preceded
// the reconciliation of the refs, and can be repeated.
func (n *Node) ResumeReclamation(ctx context.Context) error {
	_ = n.Mirror.Refresh(ctx) // A stale version can only cause a refusal.
	version := n.Mirror.GetSuspensionVersion()
	returned, err := n.listReturnedNodes(ctx)
	if err != nil {
		return err
	}
	// The reconciliation writes to the namespace, which accepts no command that only one host would store.
	members, _ := n.Mirror.ListMembers()
	isMember := func(member core.Member) bool { return member.Role != core.Removed }
	if core.CountHosts(slices.Values(members), 2, isMember) < 2 {
		return fmt.Errorf("%w: reclamation cannot resume on one host; add a second host first", core.ErrPrecondition)
	}
	if err := n.Maintenance.ReconcileRefs(ctx); err != nil {
		return fmt.Errorf("reconcile the refs with the links: %w", err)
	}
	if _, err := callMembers(ctx, n, clearLossMethod, &lossList{Nodes: returned}); err != nil {
		return err
	}
	return n.Control.ResumeReclamation(ctx, version)
}

// listReturnedNodes returns the unrecorded losses of the members that answer, all of which run again.
func (n *Node) listReturnedNodes(ctx context.Context) (returned []core.NodeID, _ error) {
	lists, err := callMembers(ctx, n, checkLossMethod, &codec.Empty{})
	for _, list := range lists {
		returned = append(returned, list.Nodes...)
	}
	slices.Sort(returned)
	return slices.Compact(returned), err
}

// callMembers returns the responses of all members, and the first core.ErrPrecondition. It ignores other errors:
// a member that is down keeps its losses, stays suspended, and appears as such in the status.
func callMembers[Request, Response any](
	ctx context.Context, n *Node, method rpc.Method[Request, Response], request *Request,
) (responses []*Response, refusal error) {
	ctx, cancel := context.WithTimeout(ctx, 2*suspendTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range n.listMembersExcept(nil) {
		calls.Go(func() {
			response, err := method.Call(ctx, n.Endpoint, id, request)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				responses = append(responses, response)
			} else if errors.Is(err, core.ErrPrecondition) {
				refusal = cmp.Or(refusal, err)
			}
		})
	}
	calls.Wait()
	return responses, refusal
}

func (n *Node) serveCheckLoss(ctx context.Context, _ *codec.Empty) (*lossList, error) {
	lost := n.refreshLosses(ctx)
	silent := make([]core.NodeID, len(lost))
	var calls sync.WaitGroup
	for index, id := range lost {
		calls.Go(func() {
			if _, err := n.locateProcess(ctx, &id); err != nil {
				silent[index] = id
			}
		})
	}
	calls.Wait()
	silent = slices.DeleteFunc(silent, func(id core.NodeID) bool { return id == 0 })
	return &lossList{Nodes: lost}, checkNoLosses(silent)
}

func (n *Node) serveClearLoss(ctx context.Context, returned *lossList) (*codec.Empty, error) {
	if err := n.Mirror.ClearLosses(returned.Nodes); err != nil {
		return nil, err
	}
	return &codec.Empty{}, checkNoLosses(n.refreshLosses(ctx))
}

// refreshLosses returns the unrecorded losses. If control does not answer, it may include recorded ones.
func (n *Node) refreshLosses(ctx context.Context) []core.NodeID {
	if len(n.Mirror.ListUnrecordedLosses()) > 0 {
		_ = n.Mirror.Refresh(ctx)
	}
	return n.Mirror.ListUnrecordedLosses()
}

func checkNoLosses(lost []core.NodeID) error {
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the forced recovery is incomplete; run `dedupvol recover declare-lost %s` again",
		core.ErrPrecondition, joinNodeIDs(lost))
}

func joinNodeIDs(nodes []core.NodeID) string {
	ids := make([]string, len(nodes))
	for index, id := range nodes {
		ids[index] = id.String()
	}
	return strings.Join(ids, " ")
}
