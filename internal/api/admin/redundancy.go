package admin

import (
	"net/http"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// addRedundancy reports the failures that the cluster tolerates. The figures are never too high: a host
// whose state the index leaders cannot know counts as lost for all content.
func (b *statusBuilder) addRedundancy(survey *control.Survey) {
	members, _ := b.mirror.ListMembers()
	health, uncertainHosts := redundancy.NewHealth(), map[string]bool{}
	for _, member := range members {
		if node := b.nodes[member.ID]; node != nil && !isAlive(node) && member.Liveness == core.Alive {
			uncertainHosts[member.Host] = true
		}
	}
	var backlogSeconds int64
	for _, report := range survey.Reports {
		node := b.nodes[report.Node]
		if !isAlive(node) {
			continue
		}
		if report.Usage.ContentHealth.QueuedCount > 0 {
			backlogSeconds = max(backlogSeconds, report.Usage.EncodingBacklogSeconds)
		}
		health.Merge(report.Usage.ContentHealth)
		health.QueuedCount += report.Usage.MoveQueuedCount
		if report.Usage.MayLackBlobs {
			uncertainHosts[node.Host] = true
		}
	}
	health.SubtractHosts(len(uncertainHosts) + b.countCollocatedNodes())

	shardTolerance := len(members)
	for _, descriptor := range b.listConfigurations() {
		getHost := func(node *schema.Node) string { return node.Host }
		shardTolerance = min(shardTolerance, b.countToleratedFailures(descriptor, getHost))
	}
	if len(b.leaderless) > 0 {
		shardTolerance = 0
	}
	summary := redundancy.Summarize(members)
	b.Redundancy = schema.Redundancy{
		EncodingQueuedCount:            health.QueuedCount,
		EncodingBacklogSeconds:         backlogSeconds,
		ToleratedHostFailures:          min(shardTolerance, health.Tolerance),
		ConvergedToleratedHostFailures: min(shardTolerance, health.ConvergedTolerance),
		ExpectedToleratedHostFailures:  summary.ExpectedTolerance,
		Scheme:                         summary.Scheme.String(),
		SchemeLimitedByZones:           summary.IsLimitedByZones,
		SchemeSurvivesZoneLoss:         summary.SurvivesZoneLoss,
	}
	b.addDomainTolerance(redundancy.NewTopology(members, 0), summary.Scheme, len(uncertainHosts) > 0)
}

// countCollocatedNodes returns how many blobs of one content may be on a host that has another one.
func (b *statusBuilder) countCollocatedNodes() (count int) {
	isSeen := map[string]bool{}
	for _, node := range b.Nodes {
		if isSeen[node.Host] && slices.Contains(b.misplacedHosts, node.Host) {
			count++
		}
		isSeen[node.Host] = true
	}
	return count
}

// countToleratedFailures returns the number of failure domains that a shard can lose, and keep its quorum.
func (b *statusBuilder) countToleratedFailures(descriptor shard.Descriptor, getDomain func(*schema.Node) string) int {
	var domains []string
	for _, voter := range b.selectConnected(b.listReadyVoters(descriptor)) {
		domains = append(domains, getDomain(b.nodes[voter]))
	}
	return max(redundancy.CountFatalFailures(domains, descriptor.CountVoters()/2+1)-1, 0)
}

// describeContent answers where the content with a SHA-256 is stored.
func (h *Handler) describeContent(r *http.Request) (any, error) {
	fingerprint, err := core.ParseFingerprint(r.PathValue("sha256"))
	if err != nil {
		return nil, err
	}
	stored, storedSize, err := h.config.Operations.LocateContent(r.Context(), fingerprint)
	if err != nil {
		return nil, err
	}
	described := schema.Storage{Scheme: stored.GetScheme().String(), StoredSize: storedSize, Hosts: []string{}}
	for _, location := range stored.ListLocations() {
		member, _ := h.config.Mirror.GetMember(location.Node)
		described.Hosts = append(described.Hosts, member.Host)
	}
	return described, nil
}
