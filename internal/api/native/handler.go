// Package native serves the routes for files and trees of the native HTTP API (docs/reference/http-api.md). It
// routes by string prefix, because http.ServeMux would normalize paths.
package native

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/treestream"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

// NewHandler returns the handler of /v1/files, /v1/batch, /v1/trees and /v1/tree-lease. The last two need access.Gate.WithTrees.
func NewHandler(gate *access.Gate) http.Handler {
	blocks, stager := treestream.NewCache(), treestream.NewStager()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		session, err := api.Authenticate(r, gate)
		if err == nil {
			err = handler{session, blocks, stager}.routeRequest(w, r)
		}
		if errors.Is(err, core.ErrUnauthenticated) {
			// wget sends its password only after this challenge. The routes that the status page calls
			// omit it, because a browser would answer with a login dialog.
			w.Header().Set("WWW-Authenticate", `Basic realm="dedupvol"`)
		}
		if err != nil {
			api.WriteError(w, err)
		}
	})
}

// handler serves one authenticated request. A method that returns an error has sent nothing.
type handler struct {
	session *access.Session
	blocks  *treestream.Cache
	stager  *treestream.Stager
}

func (h handler) routeRequest(w http.ResponseWriter, r *http.Request) error {
	if path, ok := strings.CutPrefix(r.URL.Path, wire.FilesRoute+"/"); ok {
		switch r.Method {
		case http.MethodGet, http.MethodHead:
			return h.serveFile(w, r, path)
		case http.MethodPut, http.MethodDelete:
			return h.serveWrite(w, r, path)
		}
		return rejectMethod(w, r, "GET, HEAD, PUT, DELETE")
	}
	if path, ok := strings.CutPrefix(r.URL.Path, wire.TreesRoute+"/"); ok {
		return h.routeTreeRequest(w, r, path)
	}
	switch r.URL.Path {
	case wire.FilesRoute:
		if r.Method != http.MethodGet {
			return rejectMethod(w, r, http.MethodGet)
		}
		return h.serveListing(w, r)
	case wire.BatchRoute, wire.PackedWriteRoute, wire.PackedReadRoute:
		switch {
		case r.Method != http.MethodPost:
			return rejectMethod(w, r, http.MethodPost)
		case r.URL.Path == wire.PackedReadRoute:
			return h.serveBatchRead(w, r)
		case r.URL.Path == wire.PackedWriteRoute:
			return h.serveBatch(w, r, &packedFormat)
		}
		return h.serveBatch(w, r, &jsonFormat)
	}
	return h.routeLeaseRequest(w, r)
}

func rejectMethod(w http.ResponseWriter, r *http.Request, allowed string) error {
	w.Header().Set("Allow", allowed)
	return fmt.Errorf("%w: %.20q is not one of %s", access.ErrMethodNotAllowed, r.Method, allowed)
}
