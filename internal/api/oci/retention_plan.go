package oci

import (
	"cmp"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// retentionPlan lists what a rule deletes from one repository.
type retentionPlan struct {
	tags      []*tagNode
	manifests []*manifestNode
}

// planRetention keeps the tags and manifests that rule exempts or that are too young, and all that they
// reach: a tag's manifest, an index's children, and a manifest's referrers. It plans to delete the rest.
func planRetention(graph inventory, rule *core.Policy, now core.Timestamp) (plan retentionPlan) {
	nodes := slices.DeleteFunc(graph.listNodes(), func(node *manifestNode) bool { return node.file.Path == "" })
	var tags []*tagNode
	for _, node := range nodes {
		tags = append(tags, node.tags...)
	}
	kept := keptSet{}
	for _, tag := range tags {
		// Reads are recorded on the manifest, and a rewrite of it replaces that record with a later write.
		file := tag.file
		file.LastRead = tag.manifest.file.GetLastUse()
		isKept := rule.ComputeExpiry(&file) > now
		if rule.IsUntaggedOnly {
			// A referrer tag stays only with its subject. One that has none may belong to another repository.
			isKept = tag.subject == nil
		}
		if isKept {
			kept.addTag(tag)
		}
	}
	for _, node := range nodes {
		if rule.ComputeExpiry(&node.file) > now {
			kept.addManifest(node)
		}
	}
	if rule.IsUntaggedOnly {
		for _, node := range selectNewest(nodes, rule.KeepLastCount, (*manifestNode).getRankedFile) {
			kept.addManifest(node)
		}
	}
	for _, tag := range selectNewest(tags, rule.KeepLastCount, (*tagNode).getRankedFile) {
		kept.addTag(tag)
	}
	plan.tags = slices.DeleteFunc(tags, func(tag *tagNode) bool { return kept[tag.file.Path] })
	plan.manifests = slices.DeleteFunc(nodes, func(node *manifestNode) bool { return kept[node.file.Path] })
	return plan
}

// keptSet holds the paths of tags and manifests, and of all that they reach.
type keptSet map[core.Path]bool

func (s keptSet) addTag(tag *tagNode) {
	s[tag.file.Path] = true
	s.addManifest(tag.manifest)
}

func (s keptSet) addManifest(node *manifestNode) {
	if s[node.file.Path] {
		return
	}
	s[node.file.Path] = true
	for _, dependent := range slices.Concat(node.children, node.referrers) {
		s.addManifest(dependent)
	}
	for _, tag := range node.referrerTags {
		s.addTag(tag)
	}
}

// getRankedFile returns nil for the tag of a referrer: signatures must not displace the images that they sign.
func (t *tagNode) getRankedFile() *core.File {
	if referrerTagPattern.MatchString(t.name) {
		return nil
	}
	return &t.file
}

// getRankedFile returns nil unless n is an untagged image that is part of no other.
func (n *manifestNode) getRankedFile() *core.File {
	if len(n.tags) > 0 || len(n.parents) > 0 || n.subject != nil {
		return nil
	}
	return &n.file
}

// selectNewest returns the count items whose files were written last, among those that have a file.
func selectNewest[Item any](items []Item, count int, getFile func(Item) *core.File) []Item {
	ranked := slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return getFile(item) == nil })
	slices.SortStableFunc(ranked, func(a, b Item) int { return cmp.Compare(getFile(b).Modified, getFile(a).Modified) })
	return ranked[:min(count, len(ranked))]
}

// takeReady removes and returns the part of the plan whose holders are all deleted. So if one delete is
// refused, for example because of a concurrent push, everything that its item reaches stays too.
func (p *retentionPlan) takeReady(isDeleted map[core.Path]bool) (ready retentionPlan) {
	isManifestStored := func(node *manifestNode) bool {
		return node != nil && !node.isRemoved && !isDeleted[node.file.Path]
	}
	isTagStored := func(tag *tagNode) bool { return !isDeleted[tag.file.Path] }
	var waiting retentionPlan
	for _, tag := range p.tags {
		if isManifestStored(tag.subject) {
			waiting.tags = append(waiting.tags, tag)
		} else {
			ready.tags = append(ready.tags, tag)
		}
	}
	for _, node := range p.manifests {
		isListed := slices.ContainsFunc(node.parents, isManifestStored)
		if isListed || isManifestStored(node.subject) || slices.ContainsFunc(node.tags, isTagStored) {
			waiting.manifests = append(waiting.manifests, node)
		} else {
			ready.manifests = append(ready.manifests, node)
		}
	}
	*p = waiting
	return ready
}
