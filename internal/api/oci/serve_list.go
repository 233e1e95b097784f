package oci

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	// maxTagPageSize is the default and the largest number of tags in one response.
	maxTagPageSize = 10_000
	// responseCopyCount covers the items of a response, and the growing buffer that encodes them.
	responseCopyCount = 3
)

// parsePage returns the parameters last and n. maxLimit is the default and the largest limit.
func (c *call) parsePage(maxLimit int) (last string, limit int, err error) {
	query := c.request.URL.Query()
	if _, err := core.ParsePrefix(query.Get("last")); err != nil {
		return "", 0, err
	}
	limit = maxLimit
	if text := query.Get("n"); text != "" {
		if limit, err = strconv.Atoi(text); err != nil || limit < 0 {
			return "", 0, fmt.Errorf("%w: parameter n is %.80q, expected a non-negative integer", core.ErrInvalid, text)
		}
	}
	return query.Get("last"), min(limit, maxLimit), nil
}

func (c *call) serveTagList(ctx context.Context) error {
	last, limit, err := c.parsePage(maxTagPageSize)
	if err != nil {
		return err
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	tags, hasMore, err := c.listTags(ctx, last, limit, &memory)
	if err != nil {
		return err
	}
	if hasMore {
		c.setNextLink(tags[len(tags)-1])
	}
	api.WriteJSON(c.response, http.StatusOK, map[string]any{"name": c.name, "tags": tags})
	return nil
}

// serveReferrerList responds with an image index, and starts a new page near maxManifestSize.
func (c *call) serveReferrerList(ctx context.Context) error {
	subject, err := parseDigest(c.reference)
	if err != nil {
		return err
	}
	query := c.request.URL.Query()
	last, err := core.ParsePrefix(query.Get("last"))
	if err != nil {
		return err
	}
	artifactType, prefix := query.Get("artifactType"), c.joinPath("referrers", subject.String(), "")
	const envelopeSize = 256
	descriptors, responseSize := []json.RawMessage{}, envelopeSize
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	for entry, err := range walkFiles(ctx, c.volume, core.ListRequest{Prefix: prefix, After: prefix + last}) {
		if err != nil {
			return err
		}
		descriptor, err := c.encodeReferrer(ctx, entry, artifactType)
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			return err
		} else if descriptor == nil {
			continue
		}
		if responseSize += len(descriptor) + len(","); responseSize > maxManifestSize && len(descriptors) > 0 {
			c.setNextLink(string(last))
			break
		}
		if err := memory.Grow(ctx, responseCopyCount*int64(len(descriptor))); err != nil {
			return err
		}
		descriptors, last = append(descriptors, descriptor), entry.Path[len(prefix):]
	}
	if artifactType != "" {
		c.response.Header().Set("OCI-Filters-Applied", "artifactType")
	}
	c.response.Header().Set("Content-Type", imagespec.MediaTypeImageIndex)
	index := map[string]any{"schemaVersion": 2, "mediaType": imagespec.MediaTypeImageIndex, "manifests": descriptors}
	if err := json.NewEncoder(c.response).Encode(index); err != nil {
		api.RecordError(c.response, err)
	}
	return nil
}

// encodeReferrer returns the descriptor for a referrer entry. It returns nil if the entry's
// generation is not live, or if a non-empty artifactType does not match.
func (r repository) encodeReferrer(ctx context.Context, entry core.File, artifactType string) ([]byte, error) {
	if isPlaceholder(entry) {
		return nil, nil
	}
	file, err := r.statManifest(ctx, getDigest(entry))
	if err != nil {
		return nil, err
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, file, &memory)
	if err != nil || g.id != entry.Attributes.Metadata[keyGeneration] {
		return nil, err
	}
	if g.manifest.content == nil {
		return nil, fmt.Errorf("%w: the bytes of referrer %s are lost; push it again or delete it",
			core.ErrCorrupt, g.manifest.digest)
	}
	descriptor := g.manifest.buildDescriptor()
	if artifactType != "" && artifactType != descriptor.ArtifactType {
		return nil, nil
	}
	return json.Marshal(descriptor)
}

// setNextLink points the client at the page that follows the item last.
func (c *call) setNextLink(last string) {
	query := c.request.URL.Query()
	query.Set("last", last)
	next := url.URL{Path: c.request.URL.Path, RawQuery: query.Encode()}
	c.response.Header().Set("Link", "<"+next.String()+`>; rel="next"`)
}
