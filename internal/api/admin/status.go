package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/admin/summary"
	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// electionTimeout is how long a status request lets a shard without a leader elect one.
	electionTimeout = 2 * time.Second
	// measurementDelay lets a new index leader measure its content. Until then it reports the worst case.
	measurementDelay = 100 * time.Millisecond
)

// leaderProbes tells for each shard that was called whether it has answered.
type leaderProbes map[shard.ID]bool

func (h *Handler) getStatus(r *http.Request) (any, error) {
	ctx, probes := r.Context(), leaderProbes{}
	built, hasNewLeader := h.buildProbedStatus(ctx, h.config.Control.CollectSurvey(ctx), probes)
	if hasNewLeader && core.Sleep(ctx, measurementDelay) {
		built, _ = h.buildProbedStatus(ctx, h.config.Control.CollectSurvey(ctx), probes)
	}
	built.TrashBytes, built.InactiveRules = h.measureTrash(ctx), h.listInactiveRules()
	built.Summary = summary.ListFigures(&built.Status)
	return built.Status, nil
}

// buildProbedStatus calls each shard for which survey names no leader, before it reports that. A survey is not atomic,
// so it misses the leader of a shard that splits, merges or hands over meanwhile.
func (h *Handler) buildProbedStatus(
	ctx context.Context, survey *control.Survey, probes leaderProbes,
) (built *statusBuilder, hasNewLeader bool) {
	built = h.newStatusBuilder(survey)
	h.recheckShards(ctx, built)
	hasNewLeader = h.probeLeaders(ctx, slices.DeleteFunc(slices.Clone(built.descriptors), built.hasLeader), probes)
	built.completeStatus(survey, probes)
	return built, hasNewLeader
}

// buildStatus calls no shard.
func (h *Handler) buildStatus(survey *control.Survey) *statusBuilder {
	built := h.newStatusBuilder(survey)
	built.completeStatus(survey, nil)
	return built
}

// probeLeaders adds to probes the shards that it lacks, and reports whether any of those answers. The call also
// wakes an idle shard.
func (h *Handler) probeLeaders(ctx context.Context, descriptors []shard.Descriptor, probes leaderProbes) bool {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	descriptors = slices.DeleteFunc(slices.Clone(descriptors), func(descriptor shard.Descriptor) bool {
		_, wasProbed := probes[descriptor.ID]
		return wasProbed
	})
	hasAnswered := make([]bool, len(descriptors))
	var calls sync.WaitGroup
	for index, descriptor := range descriptors {
		calls.Go(func() {
			_, err := fsm.Describe(ctx, h.config.Router, descriptor.Kind, descriptor.Start)
			hasAnswered[index] = err == nil
		})
	}
	calls.Wait()
	for index, descriptor := range descriptors {
		probes[descriptor.ID] = hasAnswered[index]
	}
	return slices.Contains(hasAnswered, true)
}

// statusBuilder combines a survey with the local mirror.
type statusBuilder struct {
	schema.Status
	mirror *control.Mirror
	nodes  map[core.NodeID]*schema.Node
	// dataFreePercents holds control.Usage.DataFreePercent by node ID.
	dataFreePercents map[string]int64
	// descriptors lists the shards that were known when the survey ended.
	descriptors []shard.Descriptor
	// replicas holds the current reports about each shard.
	replicas map[shard.ID]map[core.NodeID]control.ReplicaReport

	outdatedNodes  []core.NodeID
	onlyVoterHosts []string
	leaderless     []shard.Descriptor
	degradedCount  int
	misplacedCount int
	divergences    []control.Divergence
	// damage describes the keys that audits have found inconsistent.
	damage             []string
	hasDegradedContent bool
	hasLostContent     bool
	hasConfinedContent bool
	// These name the hosts that report a condition.
	misplacedHosts, failingRepairHosts, failingCleanupHosts []string
	// certificateErrors holds control.Usage.CertificateError by node ID.
	certificateErrors map[string]string
	// awaited holds the silent nodes that a shard needs in order to recover.
	awaited map[core.NodeID]bool
	// unreachable holds control.Report.UnreachableNodes for each node that is alive.
	unreachable map[core.NodeID][]core.NodeID
}

func (h *Handler) newStatusBuilder(survey *control.Survey) *statusBuilder {
	b := &statusBuilder{
		Status: schema.Status{ClusterID: h.config.Router.Endpoint().Cluster().String(), Problems: []schema.Problem{}},
		mirror: h.config.Mirror, nodes: map[core.NodeID]*schema.Node{}, dataFreePercents: map[string]int64{},
		replicas: map[shard.ID]map[core.NodeID]control.ReplicaReport{}, awaited: map[core.NodeID]bool{},
		certificateErrors: map[string]string{}, unreachable: map[core.NodeID][]core.NodeID{},
	}
	members, _ := b.mirror.ListMembers()
	for _, member := range members {
		b.addMember(member, slices.Contains(survey.Silent, member.ID))
	}
	b.ClusterVersion, b.outdatedNodes = int(h.config.Router.Endpoint().Versions().GetActive()), survey.Outdated
	shards := h.config.Router.Map()
	for index := range survey.Reports {
		b.addReport(&survey.Reports[index], shards)
	}
	for _, kind := range []shard.Kind{shard.Control, shard.Namespace, shard.Index} {
		b.descriptors = append(b.descriptors, shards.List(kind)...)
	}
	b.misplacedCount = len(balance.ListMisplacedShards(b.mirror, shards))
	return b
}

func (b *statusBuilder) hasLeader(descriptor shard.Descriptor) bool {
	isLeader := func(replica shard.Replica) bool { return b.replicas[descriptor.ID][replica.Node].IsLeader }
	return slices.ContainsFunc(descriptor.Replicas, isLeader)
}

func (b *statusBuilder) completeStatus(survey *control.Survey, probes leaderProbes) {
	for _, descriptor := range b.descriptors {
		b.addShard(descriptor, probes[descriptor.ID])
	}
	b.ReclaimableBytes = min(b.ReclaimableBytes, b.DistinctBytes) // it is measured less often
	for _, node := range b.nodes {
		b.Nodes = append(b.Nodes, *node)
	}
	slices.SortFunc(b.Nodes, func(a, b schema.Node) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Address, b.Address))
	})
	b.addRedundancy(survey)
	addLoad(&b.Status, survey)
	b.addDamage()
	b.diagnoseProblems()
}

// addMember trusts the survey over the record, which is stale while control has no quorum.
func (b *statusBuilder) addMember(member core.Member, isSilent bool) {
	if member.Role == core.Removed {
		return
	}
	liveness := core.Alive
	if isSilent {
		liveness = max(member.Liveness, core.Suspect)
	}
	member.Liveness, member.IsSlow = liveness, member.IsSlow && !isSilent
	b.nodes[member.ID] = describeMember(member)
}

func describeMember(member core.Member) *schema.Node {
	if !member.IsAwaited() {
		member.RepairDeferredUntil = 0
	}
	return &schema.Node{
		ID: member.ID.String(), Host: member.Host, Zone: member.Zone, Site: member.SiteLabel,
		Address: member.Address, URL: member.Endpoint,
		Liveness: member.Liveness.String(), Role: member.Role.String(), IsSlow: member.IsSlow,
		MaintenanceUntil: describeDeadline(member.MaintenanceUntil), RepairDeferredUntil: describeDeadline(member.RepairDeferredUntil),
	}
}

func isAlive(node *schema.Node) bool {
	return node != nil && node.Liveness == core.Alive.String()
}

func (b *statusBuilder) addReport(report *control.Report, shards *routing.Map) {
	node, usage := b.nodes[report.Node], report.Usage
	if node == nil {
		return
	}
	node.PhysicalBytes, node.CapacityBytes, node.FreeBytes = usage.ContentBytes, usage.CapacityBytes, usage.FreeBytes
	node.BlobCount = usage.BlobCount
	node.PendingBlobCount = usage.PendingCount
	node.CorruptBlobCount = usage.CorruptCount
	node.Version, node.SecretIDs = usage.BinaryVersion, usage.SecretIDs
	node.Disks, b.dataFreePercents[node.ID] = describeDisks(node, usage.Disks), usage.DataFreePercent
	if node.Liveness != core.Dead.String() {
		b.PhysicalBytes += usage.ContentBytes
		b.UncompressedBytes += usage.ContentBytes + usage.SavedBytes
		b.CompressionQueuedCount += usage.CompressionQueuedCount
		b.CapacityBytes += usage.CapacityBytes
		b.FreeBytes += usage.FreeBytes
	}
	if !isAlive(node) {
		return
	}
	b.addConditions(node.Host, &usage)
	b.unreachable[report.Node] = report.UnreachableNodes
	b.certificateErrors[node.ID] = usage.CertificateError
	b.ReclaimableBytes += usage.ReclaimableBytes
	b.RepairQueuedCount += usage.RepairQueuedCount
	b.RepairDeferredCount += usage.RepairDeferredCount
	b.OversizedRuleCount += usage.OversizedRuleCount
	b.RepairCopiedBytes += usage.RepairCopiedBytes
	b.ReclamationSuspended = b.ReclamationSuspended || report.IsReclaimSuspended
	for _, replica := range report.Replicas {
		b.addReplicaReport(report.Node, replica, shards)
	}
}

func (b *statusBuilder) addReplicaReport(node core.NodeID, replica control.ReplicaReport, shards *routing.Map) {
	if replica.Descriptor != nil {
		shards.Update(*replica.Descriptor)
	}
	if b.replicas[replica.Shard] == nil {
		b.replicas[replica.Shard] = map[core.NodeID]control.ReplicaReport{}
	}
	b.replicas[replica.Shard][node] = replica
}

func (b *statusBuilder) addConditions(host string, usage *control.Usage) {
	b.hasDegradedContent = b.hasDegradedContent || usage.HasDegradedContent
	b.hasLostContent = b.hasLostContent || usage.HasLostContent
	b.hasConfinedContent = b.hasConfinedContent || usage.HasConfinedContent
	if usage.HasMisplacedContent {
		b.misplacedHosts = append(b.misplacedHosts, host)
	}
	if usage.HasFailingRepairs {
		b.failingRepairHosts = append(b.failingRepairHosts, host)
	}
	if usage.HasFailingCleanup {
		b.failingCleanupHosts = append(b.failingCleanupHosts, host)
	}
}

func (b *statusBuilder) addDamage() {
	b.divergences = b.mirror.ListDivergences()
	for _, path := range b.mirror.ListDamage(shard.Namespace) {
		b.damage = append(b.damage, fmt.Sprintf("path %q has no ref", core.Path(path).TrimStripe()))
	}
	for _, fingerprint := range b.mirror.ListDamage(shard.Index) {
		b.damage = append(b.damage, fmt.Sprintf("SHA-256 %x has a wrong ref count", fingerprint))
	}
}

func (b *statusBuilder) addShard(descriptor shard.Descriptor, hasAnswered bool) {
	described := schema.Shard{
		ID: descriptor.ID.String(), Kind: descriptor.Kind.String(), Start: string(descriptor.Start),
	}
	var newest control.ReplicaReport
	var silentVoters, awaited []core.NodeID
	isDegraded := false
	for _, replica := range descriptor.Replicas {
		report, node := b.replicas[descriptor.ID][replica.Node], cmp.Or(b.nodes[replica.Node], &schema.Node{})
		node.ReplicaCount++
		if report.AppliedIndex > newest.AppliedIndex {
			newest = report
		}
		if report.IsLeader {
			described.Leader = node.ID
			node.LeaderCount++
		}
		if replica.IsLearner {
			described.Learners = append(described.Learners, replica.Node.String())
		} else {
			described.Voters = append(described.Voters, replica.Node.String())
		}
		if !descriptor.IsVoter(replica) { // An outgoing voter is listed as a learner, but still counts.
			continue
		}
		isDegraded = isDegraded || !isAlive(node) || report.IsRecovering
		awaited = append(awaited, report.AwaitedNodes...)
		if report.IsRecovering && descriptor.HasOnlyVoter(replica.Node) {
			b.onlyVoterHosts = append(b.onlyVoterHosts, node.Host)
		}
		if !isAlive(node) {
			silentVoters = append(silentVoters, replica.Node)
		}
	}
	// An idle leader takes a while to notice that it has lost its quorum.
	lacksQuorum := !descriptor.HasQuorumWithout(silentVoters)
	isLeaderless := described.Leader == "" && !hasAnswered || lacksQuorum
	isLeftNeighbor := func(other shard.Descriptor) bool {
		return other.Kind == descriptor.Kind && other.End == descriptor.Start
	}
	if isLeaderless || newest.IsFrozen && slices.ContainsFunc(b.leaderless, isLeftNeighbor) {
		b.leaderless = append(b.leaderless, descriptor)
	} else if isDegraded {
		b.degradedCount++
	}
	for _, node := range silentVoters {
		if lacksQuorum || slices.Contains(awaited, node) {
			b.awaited[node] = true
		}
	}

	switch described.RowCount = newest.Counters.Rows; descriptor.Kind {
	case shard.Namespace:
		b.FileCount += newest.Counters.Items
		b.LogicalBytes += newest.Counters.Bytes
	case shard.Index:
		b.ContentCount += newest.Counters.Items
		b.DistinctBytes += newest.Counters.Bytes
		described.Start = hex.EncodeToString([]byte(descriptor.Start))
	}
	b.Shards = append(b.Shards, described)
}

// GetHeartbeatStatus returns the status as of the last heartbeats, and calls only the shards that lack a leader or
// a voter in them. It returns nil unless this node leads the control shard.
func (h *Handler) GetHeartbeatStatus() *schema.Status {
	survey := h.config.Control.GetHeartbeatSurvey()
	if survey == nil {
		return nil
	}
	built, _ := h.buildProbedStatus(context.Background(), survey, leaderProbes{})
	return &built.Status
}
