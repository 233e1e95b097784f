package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

var errNotLeader = fmt.Errorf("%w: the node does not lead the control shard", core.ErrUnavailable)

// runLeader is the control leader's Task. It copies each applied change to the local mirror, from which
// the heartbeats are answered, and records changes of health.
func (s *Service) runLeader(ctx context.Context, leader *multiraft.Leader) {
	var detection sync.WaitGroup
	defer detection.Wait()
	startDetection := sync.OnceFunc(func() { detection.Go(func() { s.detectFailures(ctx, leader) }) })
	for ctx.Err() == nil {
		applied := leader.Changed()
		leader.LogFailure(ctx, "update the control mirror", s.syncFromReplica(ctx, leader.Read))
		startDetection()
		select {
		case <-applied:
		case <-ctx.Done():
		}
	}
}

// detectFailures passes over the members only after a change, or while one is silent but not yet dead.
func (s *Service) detectFailures(ctx context.Context, leader *multiraft.Leader) {
	active := newDetector(s.suspectTimeout, s.config.DeadTimeout, loadSilences(leader), ctx.Done())
	defer s.detector.CompareAndSwap(active, nil)
	var settledSubtree *subtree
	var settledView *view
	for ctx.Err() == nil {
		// The task of the previous term may have overwritten the pointer before it ended.
		s.detector.Store(active)
		now := time.Now()
		active.recordObservation(now)
		if received, current := s.children.getSubtree(now), s.mirror.view.Load(); received != settledSubtree ||
			current != settledView {
			active.recordSubtree(received, now)
			isOverdue := func(member core.Member) bool {
				return member.Liveness != core.Dead && received.reports[member.ID] == nil
			}
			updates := active.listUpdates(current.presentMembers, now)
			silences := active.listSilences(current.presentMembers)
			// The silences come first, so that no leader inherits one that a heartbeat has since ended.
			if err := s.storeSilences(ctx, leader, silences); err != nil {
				leader.LogFailure(ctx, "record silences", err)
			} else if len(updates) > 0 {
				s.deferRepairs(ctx, leader, updates, silences)
				leader.LogFailure(ctx, "record liveness", s.recordHealth(ctx, updates))
			} else if len(silences) == 0 && !slices.ContainsFunc(current.presentMembers, isOverdue) {
				settledSubtree, settledView = received, current
			}
		}
		select {
		case <-time.After(core.ComputeTickDelay(s.suspectTimeout / 5)):
		case <-active.livenessChanged:
			settledView = nil // The sender may have entered the subtree before the detector had its heartbeat.
		case <-ctx.Done():
		}
	}
}

func (s *Service) recordHealth(ctx context.Context, updates []core.Member) error {
	for _, update := range updates {
		if known, _ := s.mirror.GetMember(update.ID); known.Liveness != update.Liveness {
			s.config.Logger.Info("liveness changed", "member", update.ID, "host", update.Host,
				"liveness", update.Liveness)
		}
	}
	return submitCommand(ctx, s, setHealthCommand, &memberList{Members: updates})
}

// serveAsLeader is the leader's part of serveHeartbeat.
func (s *Service) serveAsLeader(
	ctx context.Context, active *detector, request *syncRequest, response *syncResponse,
) error {
	current := s.mirror.view.Load()
	active.recordHeartbeat(request.Report, time.Now())
	response.Leader = s.config.Self.ID
	switch recorded, _ := current.findMember(request.Sender.ID); {
	case s.mirror.CheckAdmission(request.Sender.ID) != nil: // the sender finds that out from the changes
	case isRecordOutdated(recorded, request.Sender):
		return s.registerMember(ctx, request.Sender, &request.Report.Usage)
	case recorded.Liveness != request.Report.getLiveness():
		core.Notify(active.livenessChanged)
	}
	if !response.NeedsSubtree && request.Leader == response.Leader {
		s.waitForChange(ctx, current, request, active.deposed)
	}
	select {
	case <-active.deposed:
		return errNotLeader
	default:
		return nil
	}
}

// isRecordOutdated extends needsRegistration by the fields that do not affect readiness, so that a
// rebooted node serves while the control shard has no quorum.
func isRecordOutdated(recorded, actual core.Member) bool {
	return needsRegistration(recorded, actual) || recorded.HasDisks != actual.HasDisks ||
		recorded.BootID != actual.BootID || recorded.DefaultHost != actual.DefaultHost || recorded.SiteLabel != actual.SiteLabel
}

// registerMember first calls member back, because a wrong address would evict the node that has it.
func (s *Service) registerMember(ctx context.Context, member core.Member, usage *Usage) error {
	reached, err := s.Identify(ctx, member.Address)
	if err != nil {
		return fmt.Errorf("the control leader cannot reach the advertised address %s: %w", member.Address, err)
	}
	if reached.Node != member.ID {
		return fmt.Errorf("%w: the advertised address %s leads to node %s, not to node %s",
			core.ErrInvalid, member.Address, reached.Node, member.ID)
	}
	s.config.Logger.Info("registering member", "member", member.ID, "address", member.Address, "host", member.Host)
	member.CapacityBytes, member.FreeBytes, member.Space = usage.CapacityBytes, usage.FreeBytes, usage.Space
	return submitCommand(ctx, s, registerCommand, &member)
}
