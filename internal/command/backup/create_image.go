package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/registry/descriptor"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

func (c *creator) copyImages(ctx context.Context) error {
	for images, err := range paging.WalkRepositories(ctx, c.remote, c.Prefix) {
		if err == nil {
			copier := repositoryCopier{
				creator: c, name: images[0].Repository, images: map[string]func() (*imageRecord, error){},
			}
			err = copier.copyRepository(ctx, images)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// repositoryCopier copies one repository. It records an image only with all its blobs and children.
type repositoryCopier struct {
	*creator
	name string
	// listed holds the listing of the repository, by digest.
	listed map[string]schema.Image

	imagesMu sync.Mutex
	// images maps a digest to the function that copies its image once.
	images  map[string]func() (*imageRecord, error)
	records []record
}

func (r *repositoryCopier) copyRepository(ctx context.Context, images []schema.Image) error {
	r.listed = make(map[string]schema.Image, len(images))
	for _, image := range images {
		r.listed[image.Digest] = image
	}
	err := r.runParallel(ctx, len(images), func(ctx context.Context, index int) error {
		_, err := r.copyImageOnce(ctx, images[index].Digest)
		return ignoreAbsence(err)
	})
	if err != nil {
		return err
	}
	tagRecords, err := r.copyTags(ctx, images)
	if err != nil {
		return err
	}
	slices.SortFunc(r.records, func(a, b record) int {
		return cmp.Or(cmp.Compare(a.Image.Height, b.Image.Height), strings.Compare(a.Image.Digest, b.Image.Digest))
	})
	return r.segments.addRecords(ctx, append(r.records, tagRecords...))
}

// ignoreAbsence accepts an image that was deleted after its listing, or that copyImageOnce has reported as lost.
func ignoreAbsence(err error) error {
	if errors.Is(err, client.ErrNotFound) || isLost(err) {
		return nil
	}
	return err
}

// copyImageOnce returns client.ErrNotFound for a deleted image. It may be pushed again, so a later call retries.
func (r *repositoryCopier) copyImageOnce(ctx context.Context, manifestDigest string) (*imageRecord, error) {
	r.imagesMu.Lock()
	if r.images[manifestDigest] == nil {
		r.images[manifestDigest] = sync.OnceValues(func() (*imageRecord, error) {
			image, err := r.copyImage(ctx, manifestDigest)
			r.recordResult(manifestDigest, image, err)
			return image, err
		})
	}
	getResult := r.images[manifestDigest]
	r.imagesMu.Unlock()
	return getResult()
}

func (r *repositoryCopier) recordResult(manifestDigest string, image *imageRecord, err error) {
	r.imagesMu.Lock()
	defer r.imagesMu.Unlock()
	switch {
	case err == nil:
		r.records = append(r.records, record{Image: image})
		r.reportProgress(record{Image: image})
	case isLost(err):
		r.reportFailure(r.name+"@"+manifestDigest, err)
	default:
		delete(r.images, manifestDigest)
	}
}

// readManifest takes a listed manifest that the cluster has lost from the store, if that has it.
func (r *repositoryCopier) readManifest(ctx context.Context, reference string) (client.File, []byte, error) {
	file, data, err := r.fetchManifest(ctx, reference)
	if image, isListed := r.listed[reference]; isListed && isLost(err) {
		stored := client.File{SHA256: image.ManifestSHA256, Size: image.ManifestSize, ContentType: image.MediaType}
		if data, err := readVerified(ctx, r.Store, getContent(&stored)); err == nil {
			return stored, data, nil
		}
	}
	return file, data, err
}

func (r *repositoryCopier) fetchManifest(ctx context.Context, reference string) (client.File, []byte, error) {
	reader, err := r.remote.GetManifest(ctx, r.name, reference)
	if err != nil {
		return client.File{}, nil, err
	}
	defer reader.Close()
	data, err := io.ReadAll(reader)
	return reader.File, data, err
}

func (r *repositoryCopier) copyImage(ctx context.Context, manifestDigest string) (*imageRecord, error) {
	file, data, err := r.readManifest(ctx, manifestDigest)
	if err != nil {
		return nil, err
	}
	image := &imageRecord{
		Repository: r.name, Digest: manifestDigest, MediaType: file.ContentType, content: getContent(&file),
		Modified:     cmp.Or(r.listed[manifestDigest].Modified, file.Modified),
		ReferrerMark: r.listed[manifestDigest].ReferrerMark,
	}
	err = r.copyReferences(ctx, image, data)
	if errors.Is(err, client.ErrNotFound) || isLost(err) || image.hasOmissions() {
		// References outlive their manifest. So either that was deleted, and perhaps pushed again, or they are lost.
		if _, _, err := r.readManifest(ctx, manifestDigest); err != nil {
			return nil, err
		}
		image.Blobs, image.AbsentChildren, image.lacksForeignLayer = nil, nil, false
		if err = r.copyReferences(ctx, image, data); errors.Is(err, client.ErrNotFound) {
			err = fmt.Errorf("%w: %s", client.ErrContentMissing, err.Error())
		} else if err == nil && slices.ContainsFunc(image.AbsentChildren, r.isListed) {
			// A stored index keeps its children, so this one was deleted again.
			err = fmt.Errorf("%w: a child of %s was deleted during the backup", client.ErrNotFound, manifestDigest)
		} else if err == nil && image.hasOmissions() {
			_, _, err = r.readManifest(ctx, manifestDigest) // The manifest must have outlived them.
		}
	}
	if err != nil {
		return nil, err
	}
	return image, storeBytes(ctx, r.Store, data)
}

func (r *repositoryCopier) isListed(manifestDigest string) bool {
	_, isListed := r.listed[manifestDigest]
	return isListed
}

// hasOmissions reports whether the repository lacked a reference, which a concurrent delete of i also causes.
func (i *imageRecord) hasOmissions() bool { return len(i.AbsentChildren) > 0 || i.lacksForeignLayer }

func (r *repositoryCopier) copyReferences(ctx context.Context, image *imageRecord, data []byte) error {
	var manifest struct {
		Config            imagespec.Descriptor
		Layers, Manifests []imagespec.Descriptor
	}
	if err := json.Unmarshal(data, &manifest); err != nil {
		return err
	}
	if manifest.Config.Digest != "" {
		manifest.Layers = append(manifest.Layers, manifest.Config)
	}
	for _, blob := range manifest.Layers {
		if err := image.acceptForeignAbsence(blob, r.copyBlob(ctx, image, blob)); err != nil {
			return err
		}
	}
	for _, item := range manifest.Manifests {
		if err := r.copyItem(ctx, image, item); err != nil {
			return err
		}
	}
	return nil
}

// copyItem copies what an index lists. An item of unknown media type is a manifest, a blob or both.
func (r *repositoryCopier) copyItem(ctx context.Context, index *imageRecord, item imagespec.Descriptor) error {
	child, childErr := r.copyImageOnce(ctx, item.Digest.String())
	if childErr == nil {
		index.Height = max(index.Height, child.Height+1)
	}
	if descriptor.HasManifestType(item) && errors.Is(childErr, client.ErrNotFound) {
		index.AbsentChildren = append(index.AbsentChildren, item.Digest.String())
		return nil
	}
	if descriptor.HasManifestType(item) || childErr != nil && !errors.Is(childErr, client.ErrNotFound) {
		return childErr
	}
	err := r.copyBlob(ctx, index, item)
	if childErr == nil && errors.Is(err, client.ErrContentMissing) {
		return nil
	}
	return index.acceptForeignAbsence(item, err)
}

// acceptForeignAbsence returns copyErr, unless it means that the repository lacks blob, and may do so.
func (i *imageRecord) acceptForeignAbsence(blob imagespec.Descriptor, copyErr error) error {
	if descriptor.IsForeign(blob) && getStatus(copyErr) == http.StatusNotFound { // A lost one gets 500.
		i.lacksForeignLayer = true
		return nil
	}
	return copyErr
}

func (r *repositoryCopier) copyBlob(ctx context.Context, image *imageRecord, blob imagespec.Descriptor) error {
	open := func() (*client.Reader, error) { return r.remote.GetBlob(ctx, r.name, blob.Digest.String()) }
	item := content{SHA256: blob.Digest.Encoded(), Size: blob.Size}
	// Only a response has the SHA-256 for another algorithm, or shows that a foreign layer was pushed.
	if blob.Digest.Algorithm() != digest.SHA256 || descriptor.IsForeign(blob) {
		switch reader, err := open(); {
		case err == nil:
			item = getContent(&reader.File)
			_ = reader.Close()
		case !isLost(err) || getStatus(err) == http.StatusNotFound || blob.Digest.Algorithm() != digest.SHA256:
			return err
		}
	}
	if err := r.copyContent(ctx, item, open); err != nil {
		return err
	}
	image.Blobs = append(image.Blobs, blobRecord{Digest: blob.Digest.String(), content: item})
	return nil
}
