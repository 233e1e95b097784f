package upload

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

// maxOpenAttempts bounds the rounds in which an upload replaces the hosts that do not accept their fragments.
const maxOpenAttempts = 3

// openFragmentSessions returns a session for each fragment of scheme, or nil if the reachable hosts cannot hold
// fragments with which a save is acknowledged. size is that of a replica.
func (u *Uploader) openFragmentSessions(
	ctx context.Context, scheme core.Scheme, size core.BlobSize, request uploadRequest,
) (opened []*session) {
	ctx, cancel := context.WithTimeout(ctx, blobrpc.ProgressTimeout)
	defer cancel()
	var failed []core.NodeID
	for attempt := 0; attempt < maxOpenAttempts && ctx.Err() == nil; attempt++ {
		kept := batching.Map(opened, func(s *session) core.NodeID { return s.node })
		nodes, err := u.Placer.ChooseNodes(scheme, size, kept, failed)
		if err != nil || slices.ContainsFunc(nodes, u.isUnreachable) ||
			!u.topologies.GetTopology().CanAcknowledgeFragments(scheme, slices.Concat(kept, nodes)) {
			break
		}
		sessions := make([]*session, len(nodes))
		errs := u.callHosts(ctx, nodes, func(ctx context.Context, index int) (err error) {
			sessions[index], err = u.startSession(ctx, nodes[index], request)
			return err
		}, func(succeeded []core.NodeID) (time.Duration, bool) {
			return hedge.MaxDelay, len(kept)+len(succeeded) >= scheme.DataCount
		})
		for index, err := range errs {
			if err == nil {
				opened = append(opened, sessions[index])
			} else {
				coverage.Mark("coded upload replaced a host")
				failed = append(failed, nodes[index])
			}
		}
		if len(opened) == scheme.CountBlobs() {
			return opened
		}
	}
	closeSessions(opened)
	return nil
}

// isUnreachable excludes a node that was merely late. Under load most are, and replicas would double their writes.
func (u *Uploader) isUnreachable(node core.NodeID) bool {
	return u.Peers.GetStatus(node).Health == peerhealth.Down || node != u.Self && u.Endpoint.Silence().IsSilent(node)
}

// callHosts runs call for each of nodes at once, and returns the errors. Whenever getDelay accepts the nodes that have
// succeeded, the others get at most its result and twice the time so far, so that a common load makes no host late.
// call must return when its context ends.
func (u *Uploader) callHosts(
	ctx context.Context, nodes []core.NodeID, call func(ctx context.Context, index int) error,
	getDelay func(succeeded []core.NodeID) (_ time.Duration, canContinue bool),
) []error {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs, finished := make([]error, len(nodes)), make(chan int, len(nodes))
	for index := range nodes {
		go func() {
			errs[index] = call(callCtx, index)
			finished <- index
		}()
	}
	var succeeded []core.NodeID
	start := time.Now()
	for range nodes {
		if delay, canContinue := getDelay(succeeded); canContinue {
			timer := time.AfterFunc(delay+2*time.Since(start), cancel)
			defer timer.Stop()
		}
		if index := <-finished; errs[index] == nil {
			succeeded = append(succeeded, nodes[index])
		} else if ctx.Err() == nil {
			u.Peers.RecordFailure(nodes[index], errs[index])
		}
	}
	return errs
}
