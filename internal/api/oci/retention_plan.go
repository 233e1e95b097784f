package oci

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxRankingDelay bounds the time for which a new manifest is not ranked as an untagged image. Its push may still
// continue with a tag, or with an index that lists it.
const maxRankingDelay = leaseLifetime

// retentionPlan lists what a rule deletes from one repository.
type retentionPlan struct {
	tags      []*tagNode
	manifests []*manifestNode
	// newest has the tags or manifests that core.Policy.KeepLastCount keeps.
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
	kept := keptSet{}
	for _, tag := range tags {
		if !tag.isExpired(rule, now) {
			kept.addTag(tag)
		}
	}
	for _, node := range nodes {
		if rule.ComputeExpiry(&node.file) > now || node.isNeededByTrash {
			kept.addManifest(node)
		}
	}
	if rule.IsUntaggedOnly {
		settled := slices.DeleteFunc(slices.Clone(nodes), func(node *manifestNode) bool {
			return node.file.GetLastWrite().Add(min(rule.MaxAge, maxRankingDelay)) > now
		})
		for _, node := range selectNewestImages(settled, rule.KeepLastCount) {
			kept.addManifest(node)
			plan.newest = append(plan.newest, node.file)
			if node.role == roleUnknown {
				plan.unclassified = append(plan.unclassified, node)
			}
		}
	} else {
		dated := slices.DeleteFunc(slices.Clone(tags), func(tag *tagNode) bool {
			return tag.file.Modified > now.Add(core.MaxRankedSkew)
		})
		for _, tag := range selectNewestTags(dated, rule.KeepLastCount) {
			kept.addTag(tag)
			plan.newest = append(plan.newest, tag.file)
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

// isExpired reports whether t is kept only if it is among the newest, or with its subject.
func (t *tagNode) isExpired(rule *core.Policy, now core.Timestamp) bool {
	// Reads by digest are recorded on the manifest, and a rewrite of it replaces that record with a later write.
	file := t.file
	file.LastRead = max(file.LastRead, t.manifest.file.GetLastUse())
	if rule.ComputeExpiry(&file) > now {
		return false
	}
	if !rule.IsUntaggedOnly {
		return true
	}
	// A subject that was never seen here may be in another repository. The tag expires no earlier than its
	// manifest, which could otherwise be taken for an image.
	hasLocalSubject := t.subject != nil && (t.subject.isRemoved || t.subject.file.Path != "")
	return hasLocalSubject && rule.ComputeExpiry(&t.manifest.file) <= now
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

// getRankTime is tagRank.getTime, but zero for the tag of a referrer: signatures must not displace the images that they
// sign.
func (t *tagNode) getRankTime(source string) core.Timestamp {
	if referrerTagPattern.MatchString(t.name) {
		return 0
	}
	return t.rank.getTime(source)
}

// getRankTime returns zero unless n is an untagged image that is part of no other.
func (n *manifestNode) getRankTime() core.Timestamp {
	if len(n.tags) > 0 || len(n.parents) > 0 || n.subjectDigest != "" || n.role == roleReferrer {
		return 0
	}
	return n.file.Modified
}

// selectNewestTags returns the newest count of tags by their exact times, and those that are among the newest by their
// other times. Each of those displaces only others of its source.
func selectNewestTags(tags []*tagNode, count int) []*tagNode {
	selectBySource := func(candidates []*tagNode, source string) []*tagNode {
		return selectNewest(candidates, count, func(tag *tagNode) core.Timestamp { return tag.getRankTime(source) })
	}
	tagsBySource := map[string][]*tagNode{}
	for _, tag := range tags {
		for _, source := range tag.rank.listSources() {
			tagsBySource[source] = append(tagsBySource[source], tag)
		}
	}
	exact := selectBySource(tags, "")
	newest := slices.Clone(exact)
	for _, source := range slices.Sorted(maps.Keys(tagsBySource)) {
		hasSource := func(tag *tagNode) bool { return slices.Contains(tag.rank.listSources(), source) }
		candidates := slices.Concat(tagsBySource[source], slices.DeleteFunc(slices.Clone(exact), hasSource))
		for _, tag := range selectBySource(candidates, source) {
			if hasSource(tag) && !slices.Contains(exact, tag) {
				newest = append(newest, tag)
			}
		}
	}
	return newest
}

// selectNewestImages returns the untagged manifests that are among the newest count, whether or not those with
// roleAmbiguous or roleUnproven are images.
func selectNewestImages(nodes []*manifestNode, count int) []*manifestNode {
	selectExcept := func(roles ...manifestRole) []*manifestNode {
		isOmitted := func(node *manifestNode) bool { return slices.Contains(roles, node.role) }
		return selectNewest(slices.DeleteFunc(slices.Clone(nodes), isOmitted), count, (*manifestNode).getRankTime)
	}
	images := selectExcept(roleAmbiguous, roleUnproven)
	newest := slices.Clone(images)
	for _, node := range selectExcept(roleUnproven) {
		if node.role == roleAmbiguous {
			newest = append(newest, node)
		}
	}
	for _, node := range nodes {
		isDisplaced := len(images) == count && (count == 0 || images[count-1].file.Modified > node.file.Modified)
		if node.referrerMark == "" && node.getRankTime() != 0 && !isDisplaced && !slices.Contains(images, node) {
			newest = append(newest, node)
		}
	}
	return newest
}

// selectNewest returns the count items with the latest times, among those whose time is not zero.
func selectNewest[Item any](items []Item, count int, getTime func(Item) core.Timestamp) []Item {
	ranked := slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return getTime(item) == 0 })
	slices.SortStableFunc(ranked, func(a, b Item) int { return cmp.Compare(getTime(b), getTime(a)) })
	return ranked[:min(count, len(ranked))]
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
