package control

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/shard"
)

// lead is the control leader's Task. It copies each applied change to the local mirror, from which
// the heartbeats are answered, and records changes of health.
func (s *Service) lead(ctx context.Context, leader *shard.Leader) {
	var detection sync.WaitGroup
	defer detection.Wait()
	startDetection := sync.OnceFunc(func() { detection.Go(func() { s.detectFailures(ctx, leader) }) })
	for ctx.Err() == nil {
		applied := leader.Changed()
		err := s.mirror.fetchChanges(ctx, func(since cursor) (page changes, err error) {
			err = leader.Read(func(reader *shard.Reader) { page = readChanges(reader, since) })
			return page, err
		})
		leader.LogFailure(ctx, "update the control mirror", err)
		startDetection()
		select {
		case <-applied:
		case <-ctx.Done():
		}
	}
}

func (s *Service) detectFailures(ctx context.Context, leader *shard.Leader) {
	active := newDetector(s.suspectTimeout, s.config.DeadTimeout, ctx.Done())
	defer s.detector.CompareAndSwap(active, nil)
	ticker := time.NewTicker(s.suspectTimeout / 5)
	defer ticker.Stop()
	for ctx.Err() == nil {
		// The task of the previous term may have overwritten the pointer before it ended.
		s.detector.Store(active)
		if updates := active.listUpdates(s.listPresentMembers(), time.Now()); len(updates) > 0 {
			for _, update := range updates {
				if known, _ := s.mirror.GetMember(update.ID); known.Liveness != update.Liveness {
					s.config.Logger.Info("liveness changed", "member", update.ID, "host", update.Host, "liveness", update.Liveness)
				}
			}
			leader.LogFailure(ctx, "record liveness", submit(ctx, s, setHealthCommand, &memberList{Members: updates}))
		}
		select {
		case <-ticker.C:
		case <-active.livenessChanged:
		case <-ctx.Done():
		}
	}
}

// serveHeartbeat records a heartbeat, and waits until the sender's mirror is out of date.
func (s *Service) serveHeartbeat(ctx context.Context, request *syncRequest) error {
	errNotLeader := fmt.Errorf("%w: node %s does not lead the control shard", core.ErrUnavailable, s.config.Self.ID)
	active, current := s.detector.Load(), s.mirror.view.Load()
	if active == nil {
		return errNotLeader
	}
	active.recordHeartbeat(request.Report, time.Now())
	switch recorded, _ := current.findMember(request.Sender.ID); {
	case s.mirror.CheckAdmission(request.Sender.ID) != nil: // the sender finds that out from the changes
	case needsRegistration(recorded, request.Sender):
		return s.registerMember(ctx, request.Sender, &request.Report.Usage)
	case recorded.Liveness != request.Report.getLiveness():
		core.Notify(active.livenessChanged)
	}
	if len(current.readChanges(request.Cursor).Records) > 0 {
		return nil
	}
	select {
	case <-active.deposed:
		return errNotLeader
	case <-current.replaced:
	case <-time.After(request.MaxWait):
	case <-ctx.Done():
	}
	return nil
}

// registerMember first calls member back, because a wrong address would evict the node that has it.
func (s *Service) registerMember(ctx context.Context, member core.Member, usage *Usage) error {
	reached, err := s.Identify(ctx, member.Address)
	if err != nil {
		return fmt.Errorf("the control leader cannot reach the advertised address %s: %w", member.Address, err)
	}
	if reached.Node != member.ID {
		return fmt.Errorf("%w: the advertised address %s leads to node %s, not to node %s", core.ErrInvalid, member.Address, reached.Node, member.ID)
	}
	s.config.Logger.Info("registering member", "member", member.ID, "address", member.Address, "host", member.Host)
	member.CapacityBytes, member.FreeBytes = usage.CapacityBytes, usage.FreeBytes
	return submit(ctx, s, registerCommand, &member)
}
