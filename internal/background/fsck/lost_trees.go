package fsck

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// recordLoss names path, which is that of one ref of the content. If trees have the content, it names those too.
func (a *audit) recordLoss(ctx context.Context, fingerprint core.Fingerprint, refCount int64, path core.Path) {
	finding := Finding{Count: 1}
	if len(a.report.Problems[string(LostEntries)].Examples) < maxLossExamples {
		finding.Examples = a.describeLostMembers(ctx, fingerprint)
	}
	if len(finding.Examples) == 0 || !namespace.IsGroup(path) {
		finding.Examples = append(finding.Examples, fmt.Sprintf("SHA-256 %s, ref count %d, path %q", fingerprint, refCount, path))
	}
	a.report.addFinding(string(LostEntries), finding)
}

// describeLostMembers ends early if a shard does not answer, which the other checks report.
func (a *audit) describeLostMembers(ctx context.Context, fingerprint core.Fingerprint) (examples []string) {
	const maxReadRefCount = 1000
	readCount := 0
	for ref, err := range a.index.ListRefs(ctx, fingerprint, core.RefID{}) {
		if readCount++; err != nil || readCount > maxReadRefCount || len(examples) >= maxLossExamples {
			break
		}
		if !namespace.IsGroup(ref.Path) {
			continue
		}
		if a.search == nil {
			a.search = a.config.Trees.NewSearch()
		}
		occurrences, err := a.search.FindOccurrences(ctx, ref)
		if err != nil {
			break
		}
		for _, found := range occurrences {
			part := "a node"
			if found.Member != "" {
				part = fmt.Sprintf("member %q", found.Member)
			}
			examples = append(examples, fmt.Sprintf("SHA-256 %s, path %q, %s of the tree", fingerprint, found.Link.Path, part))
		}
	}
	return examples
}

// recordDamagedSubtree names the trees above a node of which a forced recovery has lost both the list and the bytes.
func (a *audit) recordDamagedSubtree(ctx context.Context, node core.Fingerprint) error {
	if a.search == nil {
		a.search = a.config.Trees.NewSearch()
	}
	links, err := a.search.FindLinks(ctx, node)
	finding := Finding{Count: 1}
	for _, link := range links {
		finding.Examples = append(finding.Examples, fmt.Sprintf("SHA-256 %s, path %q, a node of the tree", node, link.Path))
	}
	if len(links) == 0 {
		a.report.recordProblem(AwaitingReclaims, 1, "damaged subtree %s", node)
	} else {
		a.report.addFinding(string(LostEntries), finding)
	}
	return err
}
