package registry

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// inventoryItemSize estimates the memory that an inventory needs for one path.
const inventoryItemSize = 512

// referrerTagPattern matches the tags by which clients attach content to a subject without the referrers
// API: the specification's "sha256-HEX", and "sha256-HEX.SUFFIX" such as cosign's ".sig".
var referrerTagPattern = regexp.MustCompile(`^sha256-([0-9a-f]{64})(\..+)?$`)

// parseSubject returns the manifest to which tag attaches the manifest tagged, or "".
func parseSubject(tag string, tagged digest.Digest) digest.Digest {
	match := referrerTagPattern.FindStringSubmatch(tag)
	if match == nil || match[1] == tagged.Encoded() {
		return ""
	}
	return digest.NewDigestFromEncoded(digest.SHA256, match[1])
}

// inventory is the graph of a repository's manifests and tags. It is no snapshot, but each manifest was
// read before all parent entries and tags.
type inventory map[digest.Digest]*manifestNode

// manifestNode is a manifest in an inventory. Its file has no attributes, and is zero if only a tag of
// the manifest was listed.
type manifestNode struct {
	digest            digest.Digest
	file              core.File
	tags              []*tagNode
	parents, children []*manifestNode
	subject           *manifestNode
	referrers         []*manifestNode
	referrerTags      []*tagNode
	// subjectDigest is set even if the inventory lacks that manifest.
	subjectDigest digest.Digest
	// role follows from the manifest's keyIsReferrer, or else from inferRole.
	role manifestRole
	// hasUnknownChildren marks an index of disk format 1 whose bytes are lost.
	hasUnknownChildren bool
	// isNeededByTrash is set by markTrashDependencies.
	isNeededByTrash bool
	// isRemoved marks the record that retention has left of a deleted manifest. Its file is zero.
	isRemoved bool
}

// tagNode is a tag in an inventory. Its file has no attributes.
type tagNode struct {
	name     string
	file     core.File
	manifest *manifestNode
	// subjectDigest is the result of parseSubject. subject is set if the inventory has that manifest.
	subjectDigest digest.Digest
	subject       *manifestNode
}

// loadInventory adds the inventory to memory.
func (r repository) loadInventory(ctx context.Context, memory *admission.Reservation) (inventory, error) {
	graph := inventory{}
	var format1Indexes []core.File
	// The listing's order is the required one: manifests, parents, referrers, removed, tags.
	request := core.ListRequest{Prefix: r.joinPath(), After: r.joinPath("manifests")}
	for file, err := range walkFiles(ctx, r.volume, request) {
		if err == nil {
			err = memory.Grow(ctx, inventoryItemSize)
		}
		if err != nil {
			return nil, err
		}
		if isPlaceholder(file) {
			continue
		}
		graph.addFile(file)
		if directory, _ := splitPath(file.Path); directory == "manifests" && needsUpgrade(file) {
			format1Indexes = append(format1Indexes, file)
		}
	}
	for _, file := range format1Indexes {
		err := r.visitManifest(ctx, file, func(index *manifest) {
			graph[index.digest].hasUnknownChildren = index.content == nil
			for _, child := range index.children {
				graph[index.digest].addChild(graph[child.Digest])
			}
		})
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			return nil, err
		}
	}
	return graph, nil
}

// visitManifest calls visit with the parsed manifest in file, which has only a digest if its bytes are lost.
func (r repository) visitManifest(ctx context.Context, file core.File, visit func(*manifest)) error {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, file, &memory)
	if err == nil {
		visit(g.manifest)
	}
	return err
}

// splitPath returns the first two elements of a repository's path, such as "tags" and the tag.
func splitPath(path core.Path) (directory, name string) {
	_, rest, _ := path.SplitRepository()
	directory, rest, _ = strings.Cut(rest, "/")
	name, _, _ = strings.Cut(rest, "/")
	return directory, name
}

func (graph inventory) addFile(file core.File) {
	directory, name := splitPath(file.Path)
	ownerDigest, mark := getDigest(file), file.Attributes.Metadata[keyIsReferrer]
	if file.Attributes.Metadata[keyEstimateSource] != "" {
		file.Created = core.NeverCreated
	}
	file.Attributes = core.Attributes{}
	if directory == "tags" && graph[ownerDigest] == nil {
		// A tag that has moved to a new manifest during the listing must not be missing from it.
		graph[ownerDigest] = &manifestNode{digest: ownerDigest}
	}
	switch owner := graph[ownerDigest]; {
	case directory == "manifests":
		graph[ownerDigest] = &manifestNode{digest: ownerDigest, file: file, role: rolesByReferrerMark[mark]}
	case directory == "removed" && owner == nil:
		graph[ownerDigest] = &manifestNode{digest: ownerDigest, isRemoved: true}
	case owner == nil: // It was deleted, or pushed during the listing.
	case directory == "parents":
		owner.addChild(graph[digest.Digest(name)])
	case directory == "referrers" && owner.subject == nil:
		owner.subjectDigest = digest.Digest(name)
		if owner.subject = graph[owner.subjectDigest]; owner.subject != nil {
			owner.subject.referrers = append(owner.subject.referrers, owner)
		}
	case directory == "tags":
		tag := &tagNode{name: name, file: file, manifest: owner, subjectDigest: parseSubject(name, ownerDigest)}
		owner.tags, owner.isRemoved = append(owner.tags, tag), false
		if tag.subject = graph[tag.subjectDigest]; tag.subject != nil {
			tag.subject.referrerTags = append(tag.subject.referrerTags, tag)
		}
	}
}

// addChild ignores a nil child, and one that n has already.
func (n *manifestNode) addChild(child *manifestNode) {
	if child != nil && !slices.Contains(n.children, child) {
		n.children = append(n.children, child)
		child.parents = append(child.parents, n)
	}
}

// listNodes returns the manifests in the order of their digests.
func (graph inventory) listNodes() []*manifestNode {
	nodes := slices.SortedFunc(maps.Values(graph), func(a, b *manifestNode) int {
		return strings.Compare(string(a.digest), string(b.digest))
	})
	return slices.DeleteFunc(nodes, func(node *manifestNode) bool { return node.isRemoved })
}

// measureClockLag returns how far the slowest shard that stores a manifest or a tag is behind reference, or zero.
func (graph inventory) measureClockLag(reference shard.TimeSample) (lag core.Timestamp) {
	addFile := func(file *core.File) {
		if file.Clock != nil && reference.Time != 0 {
			lag = max(lag, reference.ExtrapolateTime()-file.Clock.ReadLatest())
		}
	}
	for _, node := range graph {
		addFile(&node.file)
		for _, tag := range node.tags {
			addFile(&tag.file)
		}
	}
	return lag
}
