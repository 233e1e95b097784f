package control

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file sets and clears core.Member.RepairDeferredUntil and core.Member.MaintenanceUntil. Only the control leader
// compares them with a clock. One that ends too early costs only needless copies. See journal/deferred-repair.md.

//go:generate go tool msgp -file deferral.go -o deferral_gen.go -io=false -tests=false -unexported
//msgp:vartuple deadlineChange

const (
	// DefaultRepairDelay is the default of Config.RepairDelay.
	DefaultRepairDelay = 30 * time.Minute
	// MaxMaintenanceDuration bounds one announcement, so that a forgotten one ends.
	MaxMaintenanceDuration = 24 * time.Hour
)

type deadlineChange struct {
	Nodes []core.NodeID
	Time  core.Timestamp
}

var (
	setMaintenanceCommand = fsm.NewCommand[deadlineChange, codec.Empty](shard.Control, 42).RequireVersion(core.Version5)
	clearDeadlinesCommand = fsm.NewCommand[deadlineChange, codec.Empty](shard.Control, 43).RequireVersion(core.Version5)
)

// SetMaintenance announces that nodes may be down until end, or withdraws that if end is zero. It changes all or none.
func (s *Service) SetMaintenance(ctx context.Context, nodes []core.NodeID, end core.Timestamp) error {
	if err := s.endpoint.Versions().Require(core.Version5, "maintenance"); err != nil {
		return err
	}
	return submitCommand(ctx, s, setMaintenanceCommand, &deadlineChange{Nodes: nodes, Time: end})
}

// EndDeferral starts the repair of all content of a dead node.
func (s *Service) EndDeferral(ctx context.Context, node core.NodeID) error {
	return submitCommand(ctx, s, clearDeadlinesCommand, &deadlineChange{Nodes: []core.NodeID{node}, Time: math.MaxInt64})
}

func applySetMaintenance(tx *fsm.Transaction, change *deadlineChange) error {
	for _, node := range change.Nodes {
		if member := getRecord(tx, formatMemberName(node)).Member; member == nil || member.Role == core.Removed {
			return fmt.Errorf("%w: node %s is not a member", core.ErrNotFound, node)
		}
	}
	for _, node := range change.Nodes {
		stored := getRecord(tx, formatMemberName(node))
		stored.Member.MaintenanceUntil = change.Time
		putRecord(tx, stored)
	}
	return nil
}

// applyClearDeadlines keeps a deadline after change.Time, which an operator may just have extended.
func applyClearDeadlines(tx *fsm.Transaction, change *deadlineChange) error {
	for _, node := range change.Nodes {
		stored := getRecord(tx, formatMemberName(node))
		if stored.Member == nil {
			continue
		}
		for _, deadline := range []*core.Timestamp{&stored.Member.RepairDeferredUntil, &stored.Member.MaintenanceUntil} {
			if *deadline <= change.Time {
				*deadline = 0
			}
		}
		putRecord(tx, stored)
	}
	return nil
}

// deferRepairs sets RepairDeferredUntil in those of updates that declare a member dead. Without the time of a quorum it
// sets none, and all their content is repaired at once.
func (s *Service) deferRepairs(ctx context.Context, leader *multiraft.Leader, updates []core.Member, silences []silence) {
	isDead := func(member core.Member) bool { return member.Liveness == core.Dead }
	if !slices.ContainsFunc(updates, isDead) || !s.endpoint.Versions().IsActive(core.Version5) {
		return
	}
	now, err := leader.ReadQuorumTime(ctx)
	for _, observed := range silences {
		position := slices.IndexFunc(updates, func(member core.Member) bool { return member.ID == observed.Node })
		if err == nil && now != 0 && position >= 0 && isDead(updates[position]) && observed.Duration < s.config.RepairDelay {
			updates[position].RepairDeferredUntil = now.Add(s.config.RepairDelay - observed.Duration)
		}
	}
}

// expireDeadlines is the control leader's Task that clears the deadlines of the members when they have passed.
func (s *Service) expireDeadlines(ctx context.Context, leader *multiraft.Leader) {
	for ctx.Err() == nil {
		members, changed := s.mirror.ListMembers()
		hasDeadline := func(member core.Member) bool { return hasDeadlineBy(&member, math.MaxInt64) }
		if slices.ContainsFunc(members, hasDeadline) {
			leader.LogFailure(ctx, "end deferred repairs", s.clearPassedDeadlines(ctx, members))
			core.Sleep(ctx, core.ComputeTickDelay(s.suspectTimeout))
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Service) clearPassedDeadlines(ctx context.Context, members []core.Member) error {
	change := deadlineChange{Time: core.NewTimestamp(s.mirror.ReadClock())}
	for _, member := range members {
		if hasDeadlineBy(&member, change.Time) {
			change.Nodes = append(change.Nodes, member.ID)
			s.config.Logger.Info("repair delay or maintenance ended", "member", member.ID, "host", member.Host)
		}
	}
	if len(change.Nodes) == 0 {
		return nil
	}
	coverage.Mark("repair delay or maintenance ended")
	return submitCommand(ctx, s, clearDeadlinesCommand, &change)
}

func hasDeadlineBy(member *core.Member, limit core.Timestamp) bool {
	return member.RepairDeferredUntil != 0 && member.RepairDeferredUntil <= limit ||
		member.MaintenanceUntil != 0 && member.MaintenanceUntil <= limit
}
