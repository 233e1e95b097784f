package admin

import (
	"cmp"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const imagePageSize = 10_000

func (h *Handler) listImages(r *http.Request) (any, error) {
	prefix, prefixErr := core.ParsePrefix(r.URL.Query().Get("prefix"))
	after, afterErr := core.ParsePrefix(r.URL.Query().Get("after"))
	if err := cmp.Or(prefixErr, afterErr); err != nil {
		return nil, err
	}
	readable := getToken(r).IntersectPrefix(auth.Read, prefix)
	query := registry.ImageQuery{Prefixes: readable, After: string(after), Limit: imagePageSize}
	if len(query.Prefixes) == 0 {
		return nil, getToken(r).Authorize(auth.Read, prefix)
	}
	return registry.ListImages(r.Context(), h.config.Volume, query)
}
