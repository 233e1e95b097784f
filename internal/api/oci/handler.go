// Package oci serves the repositories of package registry by the OCI distribution API 1.1.
package oci

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const (
	digestHeader  = "Docker-Content-Digest"
	versionHeader = "Docker-Distribution-API-Version"
)

// Config holds the dependencies of the handler.
type Config struct {
	Volume   access.Volume
	Tokens   auth.TokenSource
	Policies registry.PolicySource
	Logger   *slog.Logger
}

type handler struct {
	gate     *access.Gate
	registry *registry.Registry
}

// NewHandler returns the handler of the URLs under /v2/ on one node.
func NewHandler(config Config) http.Handler {
	return &handler{access.NewGate(config.Volume, config.Tokens), registry.New(config.Policies, config.Logger)}
}

// call is one request on a repository, and its response.
type call struct {
	registry.Call
	response http.ResponseWriter
	request  *http.Request
	// reference is the last element of the URL path: a digest, a tag or an upload ID.
	reference string
}

type route struct {
	operation string
	action    registry.Action
	serve     func(*call, context.Context) error
}

// urlPattern captures the repository name, the kind of resource and the reference.
var urlPattern = regexp.MustCompile(`^/v2/(.+)/(blobs/uploads|blobs|manifests|referrers|tags)/([^/]*)$`)

// routes is keyed by method and kind of resource.
var routes = map[string]route{
	"HEAD blobs":           {"head_blob", registry.Check, (*call).serveBlobHead},
	"GET blobs":            {"get_blob", registry.Pull, (*call).serveBlobGet},
	"DELETE blobs":         {"delete_blob", registry.Delete, (*call).serveBlobDelete},
	"POST blobs/uploads":   {"start_upload", registry.Push, (*call).serveUploadPost},
	"GET blobs/uploads":    {"get_upload", registry.Push, (*call).serveUploadGet},
	"PATCH blobs/uploads":  {"append_upload", registry.Push, (*call).serveUploadPatch},
	"PUT blobs/uploads":    {"complete_upload", registry.Push, (*call).serveUploadPut},
	"DELETE blobs/uploads": {"cancel_upload", registry.Push, (*call).serveUploadDelete},
	"HEAD manifests":       {"head_manifest", registry.Check, (*call).serveManifestGet},
	"GET manifests":        {"get_manifest", registry.Pull, (*call).serveManifestGet},
	"PUT manifests":        {"put_manifest", registry.Push, (*call).serveManifestPut},
	"DELETE manifests":     {"delete_manifest", registry.Delete, (*call).serveManifestDelete},
	"GET referrers":        {"list_referrers", registry.Pull, (*call).serveReferrerList},
	"GET tags":             {"list_tags", registry.Pull, (*call).serveTagList},
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(versionHeader, "registry/2.0")
	if err := h.dispatchRequest(w, r); err != nil {
		writeError(w, err)
	}
}

func (h *handler) dispatchRequest(w http.ResponseWriter, r *http.Request) error {
	session, err := api.Authenticate(r, h.gate)
	if err != nil {
		return err
	}
	if r.URL.Path == "/v2/" || r.URL.Path == "/v2" {
		api.WriteJSON(w, http.StatusOK, struct{}{})
		return nil
	}
	if r.URL.Path == "/v2/_catalog" && r.Method == http.MethodGet {
		api.RecordOperation(w, "list_repositories")
		return serveCatalog(w, r, session)
	}
	match := urlPattern.FindStringSubmatch(r.URL.Path)
	if match == nil || match[2] == "tags" && match[3] != "list" {
		return fmt.Errorf("%w: %.300q is not a registry endpoint", core.ErrNotFound, r.URL.Path)
	}
	route, ok := routes[r.Method+" "+match[2]]
	if !ok {
		return fmt.Errorf("%w: %.20s on %s", access.ErrMethodNotAllowed, r.Method, match[2])
	}
	api.RecordOperation(w, route.operation)
	c := &call{response: w, request: r, reference: match[3]}
	c.Call, err = h.registry.OpenRepository(session, match[1], route.action, registry.Client{
		Address: r.RemoteAddr, UserAgent: r.UserAgent(), RepeatsCheck: r.Header.Get(versionHeader) != "",
		KeepsLastRead: r.Header.Get(wire.KeepLastReadHeader) == "true", Errors: c,
	})
	if err != nil {
		return err
	}
	return route.serve(c, r.Context())
}

// RecordError attaches err to the request's log record.
func (c *call) RecordError(err error) { api.RecordError(c.response, err) }

// formatURL returns the absolute URL path of one of the repository's resources.
func (c *call) formatURL(kind, reference string) string {
	return "/v2/" + c.GetName() + "/" + kind + "/" + reference
}

// writeStatus responds with status, unless it returns err.
func (c *call) writeStatus(status int, err error) error {
	if err == nil {
		c.response.WriteHeader(status)
	}
	return err
}

// writeCreated acknowledges a new blob or manifest. kind is "blobs" or "manifests".
func (c *call) writeCreated(kind, createdDigest string) {
	c.response.Header().Set("Location", c.formatURL(kind, createdDigest))
	c.response.Header().Set(digestHeader, createdDigest)
	c.response.WriteHeader(http.StatusCreated)
}
