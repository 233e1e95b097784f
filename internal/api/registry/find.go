package registry

import (
	"context"
	"errors"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
)

// MatchLinks explains links, which are files of the repository name. It returns the images that own them,
// the indexes that list those images at any depth, and the blobs among them that no manifest references.
func MatchLinks(
	ctx context.Context, volume access.Volume, name string, links []core.File,
) (matches []schema.Match, _ error) {
	r := repository{volume, name}
	images, err := r.describeImages(ctx, func(graph inventory) []*manifestNode {
		owners := inventory{}
		for _, link := range links {
			owners.addWithAncestors(graph[getDigest(link)])
		}
		return owners.listNodes()
	})
	if err != nil {
		return nil, err
	}
	for _, image := range images {
		matches = append(matches, schema.Match{
			Kind: schema.ImageMatch, Repository: name, Digest: image.Digest, Tags: image.ListTagNames(),
			Modified: image.Modified,
		})
	}
	for _, link := range links {
		_, blobDigest := splitPath(link.Path)
		if link.Path != r.getLeasePath(digest.Digest(blobDigest)) {
			continue
		}
		switch err := r.checkNoPin(ctx, digest.Digest(blobDigest)); {
		case err == nil:
			match := schema.Match{
				Kind: schema.BlobMatch, Repository: name, Digest: blobDigest, Modified: link.Modified.Time(),
			}
			matches = append(matches, match)
		case !errors.Is(err, errBlobInUse):
			return nil, err
		}
	}
	return matches, nil
}

// MatchTrashedLink returns the path, or the image, to which a link in the trash belongs.
func MatchTrashedLink(link core.File) schema.Match {
	match := schema.Match{Kind: schema.TrashMatch, Modified: link.Modified.Time()}
	if name, _, isInRepository := link.Path.SplitRepository(); isInRepository {
		match.Repository, match.Digest = name, getDigest(link).String()
	} else {
		match.Path = string(link.Path)
	}
	return match
}

func (graph inventory) addWithAncestors(node *manifestNode) {
	if node == nil || graph[node.digest] != nil {
		return
	}
	graph[node.digest] = node
	for _, parent := range node.parents {
		graph.addWithAncestors(parent)
	}
}
