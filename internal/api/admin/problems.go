package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// lowSpacePercent is the free share of a disk below which the status reports it.
	lowSpacePercent = 2
	// minUsableBytes is the free space below which a node counts as full.
	minUsableBytes = 1 << 20
)

// diagnoseProblems lists the problems, the most urgent first.
func (b *statusBuilder) diagnoseProblems() {
	isInOutage := b.diagnoseOutages()
	b.diagnoseShards()
	b.diagnoseDivergences()
	b.diagnoseContent()
	b.diagnosePlacement()
	b.diagnoseSiteLabels()
	b.diagnoseLinks()
	b.diagnoseMaintenance()
	hosts := map[string]bool{}
	for _, node := range b.Nodes {
		if !isInOutage[node.ID] {
			b.diagnoseNode(&node)
		}
		if message := b.certificateErrors[node.ID]; message != "" {
			b.addProblem("certificate_invalid", fmt.Sprintf("clients refuse host %s, because %s", node.Host, message),
				"replace the files of `--tls-cert` and `--tls-key`, which needs no restart, or correct the clock there")
		}
		b.diagnoseDisks(&node)
		if isAlive(&node) && node.Role == core.Active.String() &&
			node.FreeBytes >= min(minUsableBytes, node.CapacityBytes) {
			hosts[node.Host] = true
		}
	}
	if len(hosts) < 2 {
		b.addProblem("too_few_hosts", "fewer than 2 active hosts answer and have free space, so saves are refused",
			"start a node on another host, or free space; nodes on one machine are one host unless `--host` differs")
	}
	if b.ReclamationSuspended {
		b.addProblem("reclamation_suspended",
			"reclamation is suspended after a forced recovery, so deletes free no space",
			"check the tokens and policies, then run `dedupvol recover resume` and `dedupvol fsck`")
	}
	if len(b.failingCleanupHosts) > 0 {
		b.addProblem("cleanup_failing", "unneeded bytes cannot be removed by "+formatHosts(b.failingCleanupHosts),
			"run `dedupvol fsck`; move away any orphaned_files, or else check the disk and the network there")
	}
	b.Healthy = len(b.Problems) == 0
}

func (b *statusBuilder) diagnoseShards() {
	const restoreAction = "restart or reconnect the nodes that do not answer"
	dataCount := len(b.leaderless)
	if dataCount > 0 && b.leaderless[0].Kind == shard.Control {
		dataCount--
		b.addProblem("control_unavailable",
			"the control shard has no quorum, so members, tokens and retention rules cannot change", restoreAction)
	}
	if dataCount > 0 {
		b.addProblem("shards_unavailable",
			fmt.Sprintf("requests fail for %s without a quorum", english.Plural(dataCount, "shard", "")), restoreAction)
		b.addProblem("reclamation_stalled", describeStall(b.leaderless[len(b.leaderless)-dataCount]), restoreAction)
	}
	if len(b.awaited) > 0 {
		var names, ids []string
		for _, id := range slices.Sorted(maps.Keys(b.awaited)) {
			member, _ := b.mirror.GetMember(id)
			names, ids = append(names, fmt.Sprintf("host %s (node %s)", member.Host, id)), append(ids, id.String())
		}
		b.addProblem("shards_waiting", "shard recovery waits for "+english.OxfordWordSeries(names, "and"),
			fmt.Sprintf("start what is down; only if the disks are permanently lost, "+
				"run `dedupvol recover declare-lost %s`", strings.Join(ids, " ")))
	}
	if len(b.onlyVoterHosts) > 0 {
		message := formatHosts(b.onlyVoterHosts) +
			" has restarted as the only voter of a shard, and cannot rule out others"
		b.addProblem("only_voter_waiting", message, "start what is down; "+control.OnlyVoterAction)
	}
	if b.degradedCount > 0 {
		b.addProblem("shards_degraded", fmt.Sprintf("a voter is down or catching up in %s",
			english.Plural(b.degradedCount, "shard", "")),
			"stop no other node until this clears")
	}
}

// describeStall says how a namespace or index shard without a quorum holds back the watermark.
func describeStall(descriptor shard.Descriptor) string {
	if descriptor.Kind == shard.Namespace {
		return fmt.Sprintf("deletes free no space on any host while namespace shard %s, which starts at path %q, "+
			"has no quorum",
			descriptor.ID, descriptor.Start)
	}
	return fmt.Sprintf("deletes free no space in index shard %s, which has no quorum, "+
		"or anywhere once a ref waits for it",
		descriptor.ID)
}

func (b *statusBuilder) diagnoseContent() {
	const restoreAction = "run `dedupvol fsck`, then save again or delete the paths that it lists"
	if b.hasLostContent {
		b.addProblem("content_lost", "some content has too few intact replicas or fragments", restoreAction)
	}
	if len(b.damage) > 0 {
		b.addProblem("metadata_damaged", "an audit found inconsistent metadata: "+b.damage[0], restoreAction)
	}
	if b.hasDegradedContent {
		b.addProblem("content_degraded",
			"some content has lost replicas or fragments that repair has not replaced, "+
				"or a restarted node is still checking its disk",
			"stop no other node until this clears; if the repair queue does not shrink, run `dedupvol fsck`")
	}
	if len(b.failingRepairHosts) > 0 {
		b.addProblem("repair_failing", "repairs keep failing on "+formatHosts(b.failingRepairHosts),
			"search the log there for `repair failed`; usual causes are full disks and hosts that are down")
	}
}

func (b *statusBuilder) diagnosePlacement() {
	const action = "they move apart automatically; if this stays, check `dedupvol node ls` or add a host"
	if len(b.misplacedHosts) > 0 {
		message := "content on " + formatHosts(b.misplacedHosts) + " may depend on one host, zone or site"
		b.addProblem("content_misplaced", message, action)
	}
	if b.misplacedCount > 0 {
		message := "voters share a host, a zone or a site in " + english.Plural(b.misplacedCount, "shard", "")
		b.addProblem("voters_misplaced", message, action)
	}
}

// formatHosts names one of hosts, and counts the others.
func formatHosts(hosts []string) string {
	distinct := slices.Compact(slices.Sorted(slices.Values(hosts)))
	if len(distinct) == 1 {
		return "host " + distinct[0]
	}
	return fmt.Sprintf("host %s and %s", distinct[0], english.Plural(len(distinct)-1, "other", ""))
}

func (b *statusBuilder) diagnoseNode(node *schema.Node) {
	name := fmt.Sprintf("node %s on host %s", node.ID, node.Host)
	if slices.ContainsFunc(b.outdatedNodes, func(id core.NodeID) bool { return id.String() == node.ID }) {
		b.addProblem("node_outdated",
			fmt.Sprintf("%s is refused, because its binary lacks cluster version %d", name, b.ClusterVersion),
			"restart it with the release that the other nodes run")
	}
	switch {
	case isInMaintenance(node) && !isAlive(node):
	case node.Liveness == core.Dead.String() && node.Address == "":
		b.addProblem("node_dead", name+" has lost its address to another node, and other hosts take over its data",
			"it is removed automatically once its data is copied; if its disk is intact, start it")
	case node.Liveness == core.Dead.String():
		b.addProblem("node_dead", name+" is dead, and other hosts take over its data"+describeDeferral(node),
			fmt.Sprintf("restart it, or run `dedupvol node remove %s` once its data is copied", node.ID))
	case !isAlive(node):
		b.addProblem("node_unreachable", name+" does not answer",
			"check its process, its --data disk and the network to "+node.Address)
	case node.CorruptBlobCount > 0:
		b.addProblem("corrupt_blobs", fmt.Sprintf("%s has %s",
			name, english.Plural(int(node.CorruptBlobCount), "corrupt blob", "")),
			"repair is automatic; check the disk, and run `dedupvol fsck` if this stays")
	case node.FreeBytes < node.CapacityBytes/100*lowSpacePercent:
		b.addProblem("low_space", fmt.Sprintf("%s has %s free", name, humanize.IBytes(uint64(node.FreeBytes))),
			"add hosts, delete files or shorten retention")
	}
}

func (b *statusBuilder) addProblem(code, message, action string) {
	b.Problems = append(b.Problems, schema.Problem{Code: code, Message: message, Action: action})
}
