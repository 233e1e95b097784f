package registry

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

// maxCountingDelay bounds the time for which a new manifest is not counted as an untagged image. Its push may still
// continue with a tag, or with an index that lists it.
const maxCountingDelay = leaseLifetime

// retentionPlan lists what a rule deletes from one repository.
type retentionPlan struct {
	tags      []*tagNode
	manifests []*manifestNode
	// newest has the tags or manifests whose creations have set the cutoff.
	newest []core.File
	// unclassified has the manifests of newest with roleUnknown.
	unclassified []*manifestNode
	// reachesSubject has the paths of the referrers that would keep their own subjects, and so cannot wait for them.
	reachesSubject map[core.Path]bool
}

// planRetention keeps the tags and manifests that rule exempts or that are too young, and all that they
// reach: a tag's manifest, an index's children, and a manifest's referrers. It plans to delete the rest.
func planRetention(graph inventory, rule *core.Policy, now core.Timestamp) (plan retentionPlan) {
	nodes := slices.DeleteFunc(graph.listNodes(), func(node *manifestNode) bool { return node.file.Path == "" })
	var tags []*tagNode
	for _, node := range nodes {
		tags = append(tags, node.tags...)
	}
	tagCutoff, imageCutoff := core.NoCutoff, core.NoCutoff
	if rule.IsUntaggedOnly {
		imageCutoff = plan.findImageCutoff(nodes, rule, now)
	} else {
		tagCutoff = plan.findTagCutoff(tags, rule, now)
	}
	kept := keptSet{}
	for _, tag := range tags {
		if !tag.isDeletable(rule, tagCutoff, now) {
			kept.addTag(tag)
		}
	}
	for _, node := range nodes {
		if !node.isDeletable(rule, imageCutoff, now) {
			kept.addManifest(node)
		}
	}
	keepsUnknownChildren := func(node *manifestNode) bool { return node.hasUnknownChildren && kept[node.file.Path] }
	if slices.ContainsFunc(nodes, keepsUnknownChildren) {
		for _, node := range nodes {
			kept.addManifest(node)
		}
	}
	plan.tags = slices.DeleteFunc(tags, func(tag *tagNode) bool { return kept[tag.file.Path] })
	plan.manifests = slices.DeleteFunc(nodes, func(node *manifestNode) bool { return kept[node.file.Path] })
	plan.findCycles()
	return plan
}

// findTagCutoff also sets p.newest.
func (p *retentionPlan) findTagCutoff(tags []*tagNode, rule *core.Policy, now core.Timestamp) core.Timestamp {
	var counted []core.File
	for _, tag := range tags {
		if tag.isImageTag() {
			counted = append(counted, tag.file)
		}
	}
	return p.findCutoff(counted, rule, now)
}

// findImageCutoff counts the manifests with roleUnknown as images. It also sets p.newest and p.unclassified.
func (p *retentionPlan) findImageCutoff(nodes []*manifestNode, rule *core.Policy, now core.Timestamp) core.Timestamp {
	counted := slices.DeleteFunc(slices.Clone(nodes), func(node *manifestNode) bool {
		return !node.mayBeUntaggedImage() || node.role == roleUncertain ||
			node.file.GetLastWrite().Add(min(rule.MaxAge, maxCountingDelay)) > now
	})
	cutoff := p.findCutoff(batching.Map(counted, func(node *manifestNode) core.File { return node.file }), rule, now)
	p.unclassified = slices.DeleteFunc(counted, func(node *manifestNode) bool {
		return node.role != roleUnknown || !raisesCutoff(&node.file, cutoff)
	})
	return cutoff
}

func (p *retentionPlan) findCutoff(counted []core.File, rule *core.Policy, now core.Timestamp) core.Timestamp {
	cutoff := rule.ComputeCutoff(batching.Map(counted, func(file core.File) core.Timestamp { return file.GetCreated() }), now)
	p.newest = slices.DeleteFunc(counted, func(file core.File) bool { return !raisesCutoff(&file, cutoff) })
	return cutoff
}

// raisesCutoff reports whether cutoff could be lower without file, which was counted for it.
func raisesCutoff(file *core.File, cutoff core.Timestamp) bool {
	return cutoff != 0 && file.GetCreated() >= cutoff
}

// isDeletable reports whether n stays only if something that is kept reaches it.
func (n *manifestNode) isDeletable(rule *core.Policy, imageCutoff, now core.Timestamp) bool {
	if !n.mayBeUntaggedImage() {
		imageCutoff = core.NoCutoff
	}
	return !n.isNeededByTrash && rule.IsDeletable(n.file.GetRetentionItem(), imageCutoff, now)
}

// isDeletable reports whether t stays only with its subject.
func (t *tagNode) isDeletable(rule *core.Policy, tagCutoff, now core.Timestamp) bool {
	if !t.isImageTag() {
		tagCutoff = core.NoCutoff
	}
	// Reads by digest are recorded on the manifest, and a rewrite of it replaces that record with a later write.
	item := t.file.GetRetentionItem()
	item.LastRead = max(item.LastRead, t.manifest.file.GetLastUse())
	if !rule.IsDeletable(item, tagCutoff, now) {
		return false
	}
	if !rule.IsUntaggedOnly {
		return true
	}
	// A subject that was never seen here may be in another repository. The tag expires no earlier than its
	// manifest, which could otherwise be taken for an image.
	hasLocalSubject := t.subject != nil && (t.subject.isRemoved || t.subject.file.Path != "")
	return hasLocalSubject && rule.ComputeExpiry(t.manifest.file.GetRetentionItem()) <= now
}

// findCycles sets reachesSubject.
func (p *retentionPlan) findCycles() {
	p.reachesSubject = map[core.Path]bool{}
	addReferrer := func(path core.Path, node, subject *manifestNode) {
		if subject != nil {
			reached := keptSet{}
			reached.addManifest(node)
			p.reachesSubject[path] = reached[subject.file.Path]
		}
	}
	for _, tag := range p.tags {
		addReferrer(tag.file.Path, tag.manifest, tag.subject)
	}
	for _, node := range p.manifests {
		addReferrer(node.file.Path, node, node.subject)
	}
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

// isImageTag is false for the tag of a referrer: signatures must not displace the images that they sign.
func (t *tagNode) isImageTag() bool { return !referrerTagPattern.MatchString(t.name) }

// mayBeUntaggedImage reports whether n has no tag, is part of no other manifest, and is not known to be a referrer.
func (n *manifestNode) mayBeUntaggedImage() bool {
	return len(n.tags) == 0 && len(n.parents) == 0 && n.subjectDigest == "" && n.role != roleReferrer
}

// takeReady removes and returns the part of the plan whose holders are all deleted. So if one delete is
// refused, for example because of a concurrent push, everything that its item reaches stays too.
func (p *retentionPlan) takeReady(isDeleted map[core.Path]bool) (ready retentionPlan) {
	isManifestStored := func(node *manifestNode) bool {
		return node != nil && node.file.Path != "" && !isDeleted[node.file.Path]
	}
	isTagStored := func(tag *tagNode) bool { return !isDeleted[tag.file.Path] }
	var waiting retentionPlan
	for _, tag := range p.tags {
		if isManifestStored(tag.subject) && !p.reachesSubject[tag.file.Path] {
			waiting.tags = append(waiting.tags, tag)
		} else {
			ready.tags = append(ready.tags, tag)
		}
	}
	for _, node := range p.manifests {
		isListed := slices.ContainsFunc(node.parents, isManifestStored)
		waitsForSubject := isManifestStored(node.subject) && !p.reachesSubject[node.file.Path]
		if isListed || waitsForSubject || slices.ContainsFunc(node.tags, isTagStored) {
			waiting.manifests = append(waiting.manifests, node)
		} else {
			ready.manifests = append(ready.manifests, node)
		}
	}
	p.tags, p.manifests = waiting.tags, waiting.manifests
	return ready
}
