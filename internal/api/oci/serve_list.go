package oci

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// The default and the largest numbers of items in one response.
const (
	maxTagPageSize     = 10_000
	maxCatalogPageSize = 1000
)

// parsePage returns the parameters last and n. maxLimit is the default and the largest limit.
func parsePage(r *http.Request, maxLimit int) (last string, limit int, err error) {
	query := r.URL.Query()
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

// serveCatalog lists the repositories that the token can read.
func serveCatalog(w http.ResponseWriter, r *http.Request, session *access.Session) error {
	last, limit, err := parsePage(r, maxCatalogPageSize)
	if err != nil {
		return err
	}
	names, hasMore, err := registry.ListRepositories(r.Context(), session, last, limit)
	if err != nil {
		return err
	}
	if hasMore {
		setNextLink(w, r, names[limit-1])
	}
	api.WriteJSON(w, http.StatusOK, map[string]any{"repositories": names})
	return nil
}

func (c *call) serveTagList(ctx context.Context) error {
	last, limit, err := parsePage(c.request, maxTagPageSize)
	if err != nil {
		return err
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	tags, hasMore, err := c.ListTags(ctx, last, limit, &memory)
	if err != nil {
		return err
	}
	if hasMore {
		setNextLink(c.response, c.request, tags[len(tags)-1])
	}
	api.WriteJSON(c.response, http.StatusOK, map[string]any{"name": c.GetName(), "tags": tags})
	return nil
}

// serveReferrerList responds with an image index.
func (c *call) serveReferrerList(ctx context.Context) error {
	query, memory := c.request.URL.Query(), admission.NewReservation(ctx)
	defer memory.Release()
	descriptors, next, err := c.ListReferrers(ctx, c.reference, query.Get("artifactType"), query.Get("last"), &memory)
	if err != nil {
		return err
	}
	if next != "" {
		setNextLink(c.response, c.request, next)
	}
	if query.Get("artifactType") != "" {
		c.response.Header().Set("OCI-Filters-Applied", "artifactType")
	}
	c.response.Header().Set("Content-Type", imagespec.MediaTypeImageIndex)
	index := map[string]any{"schemaVersion": 2, "mediaType": imagespec.MediaTypeImageIndex, "manifests": descriptors}
	if err := json.NewEncoder(c.response).Encode(index); err != nil {
		c.RecordError(err)
	}
	return nil
}

// setNextLink points the client at the page that follows the item last.
func setNextLink(w http.ResponseWriter, r *http.Request, last string) {
	query := r.URL.Query()
	query.Set("last", last)
	next := url.URL{Path: r.URL.Path, RawQuery: query.Encode()}
	w.Header().Set("Link", "<"+next.String()+`>; rel="next"`)
}
