package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// maxHeartbeatRate bounds the heartbeats per second of the whole cluster during a burst of changes.
	maxHeartbeatRate = 5000
	// bypassIntervalCount is for how many heartbeat intervals a node avoids a relay that has failed.
	bypassIntervalCount = 10
)

var errSubtreeResized = errors.New("the heartbeat was interrupted to report a new or a silent descendant")

// leaderView names the control leader that the last heartbeat reached, or zero if it reached none.
type leaderView struct {
	node core.NodeID
	// replaced is closed when node is no longer current.
	replaced chan struct{}
}

// uplink is a series of heartbeats to one parent, which is a relay or the control leader.
type uplink struct {
	parent  core.NodeID
	isRelay bool
	// sent is what parent is assumed to know, or nil.
	sent *subtree
	// leaderDeadline is the time by which a relay that has no leader must find one.
	leaderDeadline time.Time
}

// runHeartbeats keeps one heartbeat open to the node's parent. It bypasses the Router, whose probes
// for a slow leader would keep the control shard from becoming idle.
func (s *Service) runHeartbeats(ctx context.Context) {
	warning := rate.Sometimes{Interval: warningInterval}
	var bypassEnd time.Time
	for delay := retryBackoff.Min; core.Sleep(ctx, delay); delay = retryBackoff.GetNextDelay(delay) {
		if _, isKnown := s.mirror.shards.Lookup(shard.Control, ""); !isKnown {
			delay = retryBackoff.Min
			continue
		}
		var err error
		relay := s.chooseRelay(bypassEnd)
		link := &uplink{parent: relay, isRelay: relay != 0}
		if !link.isRelay {
			link.parent, err = s.findLeader(ctx)
		}
		for err == nil && ctx.Err() == nil && s.chooseRelay(bypassEnd) == relay {
			if err = s.pollParent(ctx, link); err == nil {
				delay = retryBackoff.Min
			}
		}
		if err == nil {
			continue
		}
		if s.setLeader(0); link.isRelay {
			bypassEnd = time.Now().Add(bypassIntervalCount * s.heartbeatInterval)
		} else if delay == retryBackoff.Max && ctx.Err() == nil {
			warning.Do(func() { s.config.Logger.Warn("heartbeat to the control leader failed", "error", err) })
		}
	}
}

// chooseRelay returns zero if the node must send its heartbeats to the leader itself.
func (s *Service) chooseRelay(bypassEnd time.Time) core.NodeID {
	current := s.mirror.view.Load()
	recorded, _ := current.findMember(s.config.Self.ID)
	if time.Now().Before(bypassEnd) || isRecordOutdated(recorded, s.describeSelf()) || s.detector.Load() != nil {
		return 0
	}
	return findRelay(current.presentMembers, recorded.ID, s.config.HeartbeatFanout)
}

func (s *Service) findLeader(ctx context.Context) (core.NodeID, error) {
	leader, err := leaderQuery.Call(ctx, s.config.Router, fsm.Header{}, &codec.Empty{})
	if err != nil && s.IsWaitingAsOnlyVoter() {
		return 0, errOnlyVoter
	}
	return leader.Node, err
}

func (s *Service) setLeader(node core.NodeID) {
	if s.leader.Load().node != node {
		close(s.leader.Swap(&leaderView{node: node, replaced: make(chan struct{})}).replaced)
	}
}

// pollParent sends one heartbeat and waits for its response. After an error, link is unusable.
func (s *Service) pollParent(ctx context.Context, link *uplink) error {
	if err := s.checkDisk(); err != nil { // A heartbeat itself needs the disk only if a record has changed.
		return err
	}
	start, maxWait := time.Now(), s.heartbeatInterval
	// The deadline outlasts an election, which therefore moves only the leader's own children.
	switch {
	case !link.isRelay || s.HasLeader():
		link.leaderDeadline = time.Time{}
	case link.leaderDeadline.IsZero():
		link.leaderDeadline = start.Add(maxWait)
	default:
		if maxWait = link.leaderDeadline.Sub(start); maxWait <= 0 {
			return fmt.Errorf("%w: relay %s reaches no control leader", core.ErrUnavailable, link.parent)
		}
	}
	pollCtx, cancel := s.cancelOnResize(ctx)
	leader, err := s.sendHeartbeat(pollCtx, link, maxWait)
	cancel(nil)
	if err == nil {
		s.setLeader(leader)
	} else if !errors.Is(context.Cause(pollCtx), errSubtreeResized) {
		return err
	}
	if leader != 0 {
		s.mirror.expireAddressHints(maxSuspectTimeout)
	}
	core.Sleep(ctx, time.Duration(len(s.listPresentMembers()))*time.Second/maxHeartbeatRate-time.Since(start))
	return nil
}

// cancelOnResize returns a context that ends soon after a node has entered or left the subtree. The
// leader must learn of a node that has changed its relay before the suspect timeout, and a silent node
// must not cost one heartbeat interval for each level.
func (s *Service) cancelOnResize(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	select {
	case <-s.children.resized:
	default:
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		select {
		case <-s.children.resized:
			core.Sleep(ctx, s.heartbeatInterval/10) // lets a response that is under way arrive
			cancel(errSubtreeResized)
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// sendHeartbeat returns the control leader that link.parent reaches, or zero.
func (s *Service) sendHeartbeat(
	ctx context.Context, link *uplink, maxWait time.Duration,
) (leader core.NodeID, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.heartbeatTimeout)
	defer cancel()
	err = s.syncFrom(ctx, func(request *syncRequest) (*syncResponse, error) {
		current := &subtree{}
		if link.parent != s.config.Self.ID {
			current = s.children.getSubtree(time.Now())
		}
		request.Report, request.Subtree = s.buildVersionedReport(), current.computeUpdate(link.sent)
		request.MaxWait, request.Leader, request.IsForRelay = maxWait, s.leader.Load().node, link.isRelay
		link.sent = current
		response, err := syncMethod.Call(ctx, s.endpoint, link.parent, request)
		if err != nil {
			return nil, err
		}
		if leader = response.Leader; response.NeedsSubtree {
			link.sent = nil
		}
		return response, nil
	})
	return leader, err
}

// AnnounceStop asks the control leader to mark this node as suspect, so that it gets no new
// leadership, replicas or clients.
func (s *Service) AnnounceStop(ctx context.Context) {
	s.isStopping.Store(true)
	ctx, cancel := context.WithTimeout(ctx, retryBackoff.Max)
	defer cancel()
	_, _ = s.sendHeartbeat(ctx, &uplink{parent: s.leader.Load().node},
		retryBackoff.Max) // the next heartbeat repeats it
}

// serveHeartbeat records a heartbeat, and waits until the sender's mirror or leader is out of date.
func (s *Service) serveHeartbeat(ctx context.Context, request *syncRequest, response *syncResponse) error {
	active, current := s.detector.Load(), s.mirror.view.Load()
	if active == nil && !request.IsForRelay {
		return errNotLeader
	}
	response.NeedsSubtree = !s.children.recordHeartbeat(request.Report, &request.Subtree, time.Now())
	if active != nil {
		return s.serveAsLeader(ctx, active, request, response)
	}
	known := s.leader.Load()
	if !response.NeedsSubtree && request.Leader == s.getRelayedLeader() {
		s.waitForChange(ctx, current, request, known.replaced)
	}
	response.Leader, response.HasUnrecordedLoss = s.getRelayedLeader(), s.peerHasUnrecordedLoss.Load()
	return nil
}

// getRelayedLeader returns zero also if the node's own heartbeats have stopped, as on a stalled disk.
func (s *Service) getRelayedLeader() core.NodeID {
	if syncedAt := s.syncedAt.Load(); syncedAt == nil || time.Since(*syncedAt) > s.heartbeatTimeout {
		return 0
	}
	return s.leader.Load().node
}

// waitForChange ends on a tick at the latest, so that one wake-up answers all children.
func (s *Service) waitForChange(
	ctx context.Context, current *view, request *syncRequest, leaderChanged <-chan struct{},
) {
	if len(current.readChanges(request.Cursor).Records) > 0 {
		return
	}
	select {
	case <-leaderChanged:
	case <-current.replaced:
	case <-time.After(min(request.MaxWait, core.ComputeTickDelay(s.heartbeatInterval))):
	case <-ctx.Done():
	}
}
