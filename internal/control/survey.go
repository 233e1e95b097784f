package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/codec"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/rpc"
)

var (
	reportMethod = rpc.NewMethod[codec.Empty, Report]("control.report")
	surveyMethod = rpc.NewMethod[codec.Empty, Survey]("control.survey")
)

func (s *Service) buildReport() *Report {
	usage, statuses := s.config.DescribeNode()
	report := &Report{
		Node: s.config.Self.ID, Usage: usage, Traffic: s.Traffic.GetCounters(),
		IsReclaimSuspended: s.mirror.isReclaimSuspended(), IsStopping: s.isStopping.Load(),
	}
	for _, status := range statuses {
		descriptor := &status.Descriptor
		replica := ReplicaReport{
			Shard: descriptor.ID, AppliedIndex: status.Applied.Index, Counters: status.Counters,
			IsLeader: status.IsLeader, IsRecovering: status.IsRecovering, AwaitedNodes: status.AwaitedNodes,
		}
		if descriptor.Generation > s.mirror.GetDirectoryEntry(descriptor.Kind, descriptor.Start).Descriptor.Generation {
			replica.Descriptor = descriptor
		}
		report.Replicas = append(report.Replicas, replica)
	}
	return report
}

// CollectSurvey returns reports that were made after the call began. The control leader collects
// them, because it is connected to every member; without one, this node does.
func (s *Service) CollectSurvey(ctx context.Context) *Survey {
	if leader := core.NodeID(s.leader.Load()); leader != 0 {
		callCtx, cancel := context.WithTimeout(ctx, peerTimeout+time.Second)
		defer cancel()
		if survey, err := surveyMethod.Call(callCtx, s.endpoint, leader, &codec.Empty{}); err == nil {
			return survey
		}
	}
	return s.pollMembers(ctx)
}

// GetHeartbeatSurvey returns the reports of the last heartbeats without any call, or nil if this
// node does not lead the control shard.
func (s *Service) GetHeartbeatSurvey() *Survey {
	active := s.detector.Load()
	if active == nil {
		return nil
	}
	survey := &Survey{}
	for _, member := range s.listPresentMembers() {
		report := active.getLastReport(member.ID)
		survey.addReport(member.ID, report, report == nil || member.Liveness != core.Alive)
	}
	return survey
}

func (s *Service) pollMembers(ctx context.Context) *Survey {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	active, members := s.detector.Load(), s.listPresentMembers()
	reports := make([]*Report, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		// Only the leader's view of liveness is current enough to skip a member.
		if active == nil || member.Liveness == core.Alive {
			calls.Go(func() { reports[index], _ = reportMethod.Call(ctx, s.endpoint, member.ID, &codec.Empty{}) })
		}
	}
	calls.Wait()
	survey := &Survey{}
	for index, report := range reports {
		isSilent := report == nil
		if isSilent && active != nil {
			report = active.getLastReport(members[index].ID)
		}
		survey.addReport(members[index].ID, report, isSilent)
	}
	return survey
}

func (s *Survey) addReport(node core.NodeID, report *Report, isSilent bool) {
	if report != nil {
		s.Reports = append(s.Reports, *report)
	}
	if isSilent {
		s.Silent = append(s.Silent, node)
	}
}

// listPresentMembers returns the members that are not removed.
func (s *Service) listPresentMembers() []core.Member {
	return slices.DeleteFunc(slices.Clone(s.mirror.view.Load().members), func(member core.Member) bool { return member.Role == core.Removed })
}
