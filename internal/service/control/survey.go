package control

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// subtreeLevelTimeout is the time for one level of the heartbeat tree in a survey, which descends
// through at most maxSurveyDepth of them.
const (
	subtreeLevelTimeout = 200 * time.Millisecond
	maxSurveyDepth      = 4
)

var (
	subtreeMethod = rpc.NewMethod[subtreeRequest, Survey]("control.subtree")
	reportMethod  = rpc.NewMethod[codec.Empty, Report]("control.report")
	surveyMethod  = rpc.NewMethod[codec.Empty, Survey]("control.survey")
)

func (s *Service) checkDisk() error {
	if s.config.CheckDisk == nil {
		return nil
	}
	return s.config.CheckDisk()
}

func (s *Service) buildReport() *Report {
	usage, statuses := s.config.DescribeNode()
	report := &Report{
		Node: s.config.Self.ID, Usage: usage, Traffic: s.Traffic.GetCounters(),
		IsReclaimSuspended: s.mirror.isReclaimSuspended(), IsStopping: s.isStopping.Load(),
		UnreachableNodes: s.unreachable.Load().Nodes,
	}
	for _, status := range statuses {
		descriptor := &status.Descriptor
		replica := ReplicaReport{
			Shard: descriptor.ID, AppliedIndex: status.Applied.Index, Counters: status.Counters,
			IsLeader: status.IsLeader, IsRecovering: status.IsRecovering, AwaitedNodes: status.AwaitedNodes,
			IsFrozen: status.IsFrozen,
		}
		if descriptor.Generation > s.mirror.GetDirectoryEntry(descriptor.Kind, descriptor.Start).Descriptor.Generation {
			replica.Descriptor = descriptor
		}
		report.Replicas = append(report.Replicas, replica)
	}
	return report
}

// buildSurveyReport adds the load to buildReport. Heartbeats omit it, so it is sent only when somebody asks.
func (s *Service) buildSurveyReport() *Report {
	report := s.buildReport()
	if s.endpoint.Versions().IsActive(core.Version5) {
		report.Load = new(s.Requests.DescribeRequests())
		report.Load.CPUCores, report.Load.Shards = s.CPU.GetCores(), s.replicas.ListLoads()
	}
	return report
}

// buildVersionedReport repeats the previous report unless something has changed. The free space of
// a shared file system always does, so its small changes do not count.
func (s *Service) buildVersionedReport() *Report {
	report := s.buildReport()
	if previous := s.lastReport.Load(); previous != nil {
		masked := *report
		masked.Version, masked.Usage.FreeBytes = previous.Version, previous.Usage.FreeBytes
		if reflect.DeepEqual(&masked, previous) &&
			!differsByStep(report.Usage.FreeBytes, previous.Usage.FreeBytes, freeSpaceSteps*freeSpaceSteps) {
			return previous
		}
	}
	report.Version = s.reportVersion.Add(1)
	s.lastReport.Store(report)
	return report
}

// CollectSurvey returns reports that were made after the call began. The control leader collects
// them, because it is the root of the heartbeat tree; without one, this node does.
func (s *Service) CollectSurvey(ctx context.Context) *Survey {
	if leader := s.leader.Load().node; leader != 0 {
		callCtx, cancel := context.WithTimeout(ctx, peerTimeout+time.Second)
		defer cancel()
		if survey, err := surveyMethod.Call(callCtx, s.endpoint, leader, &codec.Empty{}); err == nil {
			return survey
		}
	}
	return s.pollMembers(ctx)
}

// FetchReports returns new reports of those of nodes that answer before ctx ends.
func (s *Service) FetchReports(ctx context.Context, nodes []core.NodeID) []*Report {
	reports := make([]*Report, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { reports[index], _ = reportMethod.Call(ctx, s.endpoint, node, &codec.Empty{}) })
	}
	calls.Wait()
	return slices.DeleteFunc(reports, func(report *Report) bool { return report == nil })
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
		s.addReport(survey, member.ID, report, report == nil || member.Liveness != core.Alive)
	}
	return survey
}

// pollSubtrees returns new reports of the children with at least minDescendantCount descendants, and
// of those descendants. It opens connections only to children.
func (s *Service) pollSubtrees(ctx context.Context, timeout time.Duration, minDescendantCount int) (reports []Report) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for node, descendantCount := range s.children.getSubtree(time.Now()).descendantCounts {
		if timeout <= 0 || descendantCount < minDescendantCount {
			continue
		}
		calls.Go(func() {
			part, err := subtreeMethod.Call(ctx, s.endpoint, node,
				&subtreeRequest{Timeout: timeout - subtreeLevelTimeout})
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				reports = append(reports, part.Reports...)
			}
		})
	}
	calls.Wait()
	return reports
}

func (s *Service) serveSubtree(ctx context.Context, request *subtreeRequest) (*Survey, error) {
	if err := s.checkDisk(); err != nil {
		return nil, err
	}
	return &Survey{Reports: append(s.pollSubtrees(ctx, request.Timeout, 0), *s.buildSurveyReport())}, nil
}

// pollMembers calls directly only the members that the heartbeat tree does not reach.
func (s *Service) pollMembers(ctx context.Context) *Survey {
	relayed := map[core.NodeID]*Report{}
	for _, report := range s.pollSubtrees(ctx, maxSurveyDepth*subtreeLevelTimeout, 1) {
		relayed[report.Node] = &report
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	active, members := s.detector.Load(), s.listPresentMembers()
	reports := make([]*Report, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		// Only the leader may skip a member, because only its view of liveness is current.
		if active != nil && member.Liveness != core.Alive {
			continue
		}
		if reports[index] = relayed[member.ID]; reports[index] == nil {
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
		s.addReport(survey, members[index].ID, report, isSilent)
	}
	return survey
}

func (s *Service) addReport(survey *Survey, node core.NodeID, report *Report, isSilent bool) {
	if report != nil {
		survey.Reports = append(survey.Reports, *report)
	}
	if isSilent {
		survey.Silent = append(survey.Silent, node)
	}
	if isSilent && s.endpoint.IsOutdated(node) {
		survey.Outdated = append(survey.Outdated, node)
	}
}

func (s *Service) listPresentMembers() []core.Member { return s.mirror.view.Load().presentMembers }
