package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// pushedEvent is recorded for each acknowledged manifest.
const pushedEvent = "oci push before delete"

// registry pushes images through the OCI API. Its invariants are that an acknowledged manifest
// exists, and that every manifest that exists has its blobs.
type registry struct {
	workload *Workload
	images   []*image
	// deleteDelay converges on the head start at which a push wins half of its races.
	deleteDelay time.Duration
}

// image has a repository to itself, but shares its layer with the paths of the other workers.
type image struct {
	repositoryURL  string
	config, layer  Content
	uploadURLs     []string
	isAcknowledged bool
}

func (i *image) formatBlobURL(blob Content) string {
	return fmt.Sprint(i.repositoryURL, "/blobs/sha256:", blob.Hash())
}

func (i *image) encodeManifest() []byte {
	return fmt.Appendf(nil, `{"schemaVersion":2,"mediaType":"application/vnd.oci.image.manifest.v1+json",
"config":{"mediaType":"application/vnd.oci.image.config.v1+json","digest":"sha256:%s","size":%d},
"layers":[{"mediaType":"application/vnd.oci.image.layer.v1.tar","digest":"sha256:%s","size":%d}]}`,
		i.config.Hash(), i.config.Size, i.layer.Hash(), i.layer.Size)
}

func (i *image) formatManifestURL() string {
	return fmt.Sprint(i.repositoryURL, "/manifests/sha256:", testcluster.HashContent(i.encodeManifest()))
}

// sendRequest goes to a random node.
func (r *registry) sendRequest(ctx context.Context, method, target string, body []byte) (testcluster.Response, error) {
	start := time.Now()
	response, err := chooseEndpoint(r.workload.config.Endpoints).Call(ctx, method, target, bytes.NewReader(body))
	r.workload.RecordEvent("oci "+string(classifyError(err)), "start", start, "method", method,
		"target", target, "error", err)
	return response, err
}

// beginUpload sends the first half of blob. location is empty if no upload was acknowledged.
func (r *registry) beginUpload(ctx context.Context, pushed *image, blob Content) (location string, err error) {
	response, err := r.sendRequest(ctx, http.MethodPost, pushed.repositoryURL+"/blobs/uploads/", nil)
	if err != nil {
		return "", err
	}
	location = response.Header.Get("Location")
	response, err = r.sendRequest(ctx, http.MethodPatch, location, blob.Generate()[:blob.Size/2])
	r.workload.checkUploadIsKnown(location, response)
	return location, err
}

func (r *registry) completeUpload(ctx context.Context, location string, blob Content) error {
	target := fmt.Sprint(location, "?digest=sha256:", blob.Hash())
	response, err := r.sendRequest(ctx, http.MethodPut, target, blob.Generate()[blob.Size/2:])
	r.workload.checkUploadIsKnown(location, response)
	return err
}

func (r *registry) uploadBlob(ctx context.Context, pushed *image, blob Content) error {
	location, err := r.beginUpload(ctx, pushed, blob)
	if err == nil {
		err = r.completeUpload(ctx, location, blob)
	}
	if err != nil && location != "" {
		pushed.uploadURLs = append(pushed.uploadURLs, location)
	}
	return err
}

// pushImage uploads the blobs, and then races the push of the manifest with a delete of its layer.
func (r *registry) pushImage(random *rand.Rand) {
	w := r.workload
	ctx, cancel := context.WithTimeout(w.t.Context(), 2*requestTimeout)
	defer cancel()
	pushed := &image{
		repositoryURL: fmt.Sprint("/v2/", Prefix, len(r.images)), config: Content{Seed: 1, Size: 100},
		layer: w.chooseContent(random),
	}
	pushed.layer.Size = max(pushed.layer.Size, 2)
	r.images = append(r.images, pushed)
	if r.uploadBlob(ctx, pushed, pushed.config) != nil || r.uploadBlob(ctx, pushed, pushed.layer) != nil {
		return
	}
	var deletion sync.WaitGroup
	var deleteErr error
	manifest, layerURL := pushed.encodeManifest(), pushed.formatBlobURL(pushed.layer)
	deleteDelay := time.Duration((0.5 + random.Float64()) * float64(r.deleteDelay))
	deletion.Go(func() {
		time.Sleep(deleteDelay)
		_, deleteErr = r.sendRequest(ctx, http.MethodDelete, layerURL, nil)
	})
	_, err := r.sendRequest(ctx, http.MethodPut, pushed.repositoryURL+"/manifests/latest", manifest)
	pushed.isAcknowledged = err == nil
	switch deletion.Wait(); {
	case err == nil && deleteErr == nil:
		w.t.Errorf("%s: both the manifest push and the delete of its layer were acknowledged", pushed.repositoryURL)
	case err == nil:
		w.RecordEvent(pushedEvent)
		r.deleteDelay -= r.deleteDelay / 4
	case deleteErr == nil:
		w.RecordEvent("oci delete before push")
		r.deleteDelay += r.deleteDelay/4 + 200*time.Microsecond
	}
}

// WaitForImages waits until count images have been acknowledged since Start.
func (w *Workload) WaitForImages(count int) {
	w.t.Helper()
	testcluster.WaitUntil(w.t, func() error {
		return testcluster.Checkf(w.GetCounts()[pushedEvent] >= count, "fewer than %d images were acknowledged", count)
	})
}

func (r *registry) verifyImage(ctx context.Context, pushed *image) error {
	expected := map[string][]byte{
		pushed.formatBlobURL(pushed.config): pushed.config.Generate(),
		pushed.formatBlobURL(pushed.layer):  pushed.layer.Generate(),
	}
	if pushed.isAcknowledged {
		expected[pushed.repositoryURL+"/manifests/latest"] = pushed.encodeManifest()
	} else if _, err := r.sendRequest(ctx, http.MethodGet, pushed.formatManifestURL(), nil); err != nil {
		return ignoreNotFound(err)
	}
	for target, content := range expected {
		if response, err := r.sendRequest(ctx, http.MethodGet, target, nil); err != nil ||
			!bytes.Equal(response.Body, content) {
			return errors.Join(fmt.Errorf("%s does not return the bytes that were pushed", target), err)
		}
	}
	return nil
}

func (r *registry) deleteImage(ctx context.Context, pushed *image) error {
	for _, target := range append(pushed.uploadURLs, pushed.formatManifestURL(), pushed.formatBlobURL(pushed.config),
		pushed.formatBlobURL(pushed.layer)) {
		if _, err := r.sendRequest(ctx, http.MethodDelete, target, nil); ignoreNotFound(err) != nil {
			return fmt.Errorf("delete %s: %w", target, err)
		}
	}
	return nil
}

func ignoreNotFound(err error) error {
	if classifyError(err) == history.NotFound {
		return nil
	}
	return err
}
