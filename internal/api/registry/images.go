package registry

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/registry/descriptor"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// maxRepositoriesPerPage bounds the work for a page of images.
const maxRepositoriesPerPage = 1000

// ImageQuery selects one page of images.
type ImageQuery struct {
	Prefixes []core.Path
	// After excludes the images up to "NAME@DIGEST", or the repositories up to "NAME".
	After string
	// Limit is the largest number of images in the page. It must be positive.
	Limit int
}

// ListImages returns a page of manifests, tagged or not, in the order of their repositories and digests.
func ListImages(ctx context.Context, volume access.Volume, query ImageQuery) (schema.ImageList, error) {
	page := imagePage{ImageList: schema.ImageList{Images: []schema.Image{}}, limit: query.Limit}
	afterName, afterDigest, isWithinRepository := strings.Cut(query.After, "@")
	if isWithinRepository && slices.ContainsFunc(query.Prefixes, core.Path(afterName+"/").HasPrefix) {
		r, err := openRepository(volume, afterName)
		if err == nil {
			err = page.addRepository(ctx, r, digest.Digest(afterDigest))
		}
		if err != nil || page.Next != "" {
			return page.ImageList, err
		}
	}
	repositoryCount := 0
	for r, err := range walkRepositories(ctx, volume, query.Prefixes, afterName) {
		if err == nil {
			err = page.addRepository(ctx, r, "")
		}
		if repositoryCount++; repositoryCount == maxRepositoriesPerPage {
			page.Next = cmp.Or(page.Next, r.name)
		}
		if err != nil || page.Next != "" {
			return page.ImageList, err
		}
	}
	return page.ImageList, nil
}

// maxImagePageItemCount ends a page after the repository with which it reaches 16 MiB.
const maxImagePageItemCount = 16 << 20 / inventoryItemSize

type imagePage struct {
	schema.ImageList
	limit int
	// itemCount estimates the memory of the page, in units of inventoryItemSize.
	itemCount int
}

// addRepository sets Next if the manifests above after do not all fit.
func (p *imagePage) addRepository(ctx context.Context, r repository, after digest.Digest) error {
	images, err := r.describeImages(ctx, func(graph inventory) []*manifestNode {
		nodes := slices.DeleteFunc(graph.listNodes(), func(node *manifestNode) bool { return node.digest <= after })
		capacity := p.limit - len(p.Images)
		if len(nodes) <= capacity {
			return nodes
		}
		p.Next = r.name + "@"
		if capacity > 0 {
			p.Next += nodes[capacity-1].digest.String()
		}
		return nodes[:capacity]
	})
	if err != nil {
		return err
	}
	p.Images = append(p.Images, images...)
	itemCount := 0
	for _, image := range images {
		itemCount += responseCopyCount + len(image.Tags) + len(image.Parents)
	}
	if p.itemCount += itemCount; p.itemCount >= maxImagePageItemCount {
		p.Next = cmp.Or(p.Next, r.name)
	}
	memory := admission.NewReservation(ctx) // The end of the request releases it.
	return memory.Grow(ctx, int64(itemCount)*inventoryItemSize)
}

// describeImages returns the manifests that selectNodes chooses, apart from those deleted meanwhile.
func (r repository) describeImages(
	ctx context.Context, selectNodes func(inventory) []*manifestNode,
) ([]schema.Image, error) {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	graph, err := r.loadInventory(ctx, &memory)
	if err != nil {
		return nil, err
	}
	nodes := selectNodes(graph)
	images := make([]schema.Image, len(nodes))
	err = runParallel(nodes, func(index int, node *manifestNode) error {
		image, err := r.describeImage(ctx, node)
		if errors.Is(err, core.ErrNotFound) {
			return nil
		}
		images[index] = image
		return err
	})
	return slices.DeleteFunc(images, func(image schema.Image) bool { return image.Digest == "" }), err
}

func (r repository) describeImage(ctx context.Context, node *manifestNode) (schema.Image, error) {
	file, err := r.statManifest(ctx, node.digest)
	if err != nil {
		return schema.Image{}, err
	}
	image := schema.Image{
		Repository: r.name, Digest: node.digest.String(), MediaType: file.Attributes.ContentType,
		Size: file.Size, Modified: file.Modified.Time(), Tags: []schema.Tag{},
		ManifestSHA256: file.Fingerprint.String(), ManifestSize: file.Size,
		ReferrerMark: file.Attributes.Metadata[keyIsReferrer],
	}
	for _, tag := range node.tags {
		image.Tags = append(image.Tags, schema.Tag{Name: tag.name, Modified: tag.file.Modified.Time()})
	}
	for _, parent := range node.parents {
		image.Parents = append(image.Parents, parent.digest.String())
	}
	if node.subject != nil {
		image.Subject = node.subject.digest.String()
	}
	err = r.visitManifest(ctx, file, func(m *manifest) {
		for _, blob := range m.listBlobs() {
			if !descriptor.IsForeign(blob) {
				image.Size += blob.Size
			}
		}
	})
	return image, err
}
