package admin

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/wutong-build/dedupvol/internal/service/control"
)

// maxDivergenceProblems keeps the status short when many shards differ.
const maxDivergenceProblems = 10

// diagnoseDivergences lists a problem for each shard whose replicas had different checksums.
func (b *statusBuilder) diagnoseDivergences() {
	const code = "replicas_diverged"
	for _, divergence := range b.divergences[:min(len(b.divergences), maxDivergenceProblems)] {
		var names []string
		for _, node := range divergence.Nodes {
			member, _ := b.mirror.GetMember(node)
			names = append(names, fmt.Sprintf("host %s (node %s)", member.Host, node))
		}
		name, hosts := b.formatDivergedShard(&divergence), english.OxfordWordSeries(names, "and")
		if divergence.HasMajority {
			b.addProblem(code, fmt.Sprintf("%s differs from the majority of its replicas on %s", name, hosts),
				"if `dedupvol node ok-to-stop` agrees, stop the node there until this clears; after `--dead-timeout`, "+
					"a host without a replica of the shard copies it from the majority, so add one if there is none")
		} else {
			b.addProblem(code, fmt.Sprintf("%s differs among %s, and no majority agrees", name, hosts),
				"start any voter that is down, and run `dedupvol fsck`; if this stays, remove no node, "+
					"keep their data directories, and make a backup")
		}
	}
	if omittedCount := len(b.divergences) - maxDivergenceProblems; omittedCount > 0 {
		b.addProblem(code, "the replicas differ in "+english.Plural(omittedCount, "more shard", ""),
			"search the logs for `shard replicas differ` before you stop a node")
	}
}

func (b *statusBuilder) formatDivergedShard(divergence *control.Divergence) string {
	for _, descriptor := range b.descriptors {
		if descriptor.Kind == divergence.Kind && descriptor.Contains(divergence.Start) {
			return fmt.Sprintf("%s shard %s", descriptor.Kind, descriptor.ID)
		}
	}
	return fmt.Sprintf("the %s shard at key %q", divergence.Kind, divergence.Start)
}
