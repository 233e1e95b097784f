package oci

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"

	"github.com/opencontainers/go-digest"
	"golang.org/x/sync/singleflight"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const (
	digestHeader  = "Docker-Content-Digest"
	versionHeader = "Docker-Distribution-API-Version"
)

// Config holds the dependencies of a Handler.
type Config struct {
	Volume   access.Volume
	Tokens   auth.TokenSource
	Policies PolicySource
	Logger   *slog.Logger
}

// Handler serves the URLs under /v2/. Its owner also calls Sweep periodically.
type Handler struct {
	config Config
	gate   *access.Gate
	// manifestPushes lets concurrent pushes of one manifest through this node share a generation.
	manifestPushes singleflight.Group
	// digestChecks lets the retries of a closing request share the reading of its blob.
	digestChecks singleflight.Group
}

// NewHandler returns the registry front end of one node.
func NewHandler(config Config) *Handler {
	return &Handler{config: config, gate: access.NewGate(config.Volume, config.Tokens)}
}

// call is one authorized request on a repository.
type call struct {
	repository
	handler  *Handler
	response http.ResponseWriter
	request  *http.Request
	token    *auth.Token
	// reference is the last element of the URL path: a digest, a tag or an upload ID.
	reference string
}

type route struct {
	operation string
	grants    auth.Grant
	serve     func(*call, context.Context) error
}

// urlPattern captures the repository name, the kind of resource and the reference.
var urlPattern = regexp.MustCompile(`^/v2/(.+)/(blobs/uploads|blobs|manifests|referrers|tags)/([^/]*)$`)

// routes is keyed by method and kind of resource. HEAD needs the read or the write grant.
var routes = map[string]route{
	"HEAD blobs":           {"head_blob", auth.Read, (*call).serveBlobHead},
	"GET blobs":            {"get_blob", auth.Read, (*call).serveBlobGet},
	"DELETE blobs":         {"delete_blob", auth.Delete, (*call).serveBlobDelete},
	"POST blobs/uploads":   {"start_upload", auth.Write, (*call).serveUploadPost},
	"GET blobs/uploads":    {"get_upload", auth.Write, (*call).serveUploadGet},
	"PATCH blobs/uploads":  {"append_upload", auth.Write, (*call).serveUploadPatch},
	"PUT blobs/uploads":    {"complete_upload", auth.Write, (*call).serveUploadPut},
	"DELETE blobs/uploads": {"cancel_upload", auth.Write, (*call).serveUploadDelete},
	"HEAD manifests":       {"head_manifest", auth.Read, (*call).serveManifestGet},
	"GET manifests":        {"get_manifest", auth.Read, (*call).serveManifestGet},
	"PUT manifests":        {"put_manifest", auth.Write, (*call).serveManifestPut},
	"DELETE manifests":     {"delete_manifest", auth.Delete, (*call).serveManifestDelete},
	"GET referrers":        {"list_referrers", auth.Read, (*call).serveReferrerList},
	"GET tags":             {"list_tags", auth.Read, (*call).serveTagList},
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(versionHeader, "registry/2.0")
	if err := h.dispatchRequest(w, r); err != nil {
		writeError(w, err)
	}
}

func (h *Handler) dispatchRequest(w http.ResponseWriter, r *http.Request) error {
	session, err := api.Authenticate(r, h.gate)
	if err != nil {
		return err
	}
	token := session.GetToken()
	if r.URL.Path == "/v2/" || r.URL.Path == "/v2" {
		api.WriteJSON(w, http.StatusOK, struct{}{})
		return nil
	}
	if r.URL.Path == "/v2/_catalog" && r.Method == http.MethodGet {
		api.RecordOperation(w, "list_repositories")
		if err := session.OpenState(access.StateScope{Prefix: rootPrefix, Grants: auth.Read, AcceptsPart: true}); err != nil {
			return err
		}
		return (&call{repository{volume: session}, h, w, r, token, ""}).serveCatalog(r.Context())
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
	repository, err := openRepository(session, match[1])
	if err != nil {
		return err
	}
	if r.Method == http.MethodHead && token.HasGrantOn(auth.Write, repository.getPolicyPath()) {
		route.grants = auth.Write // Every client sends HEAD during a push.
	}
	scope := access.StateScope{Prefix: rootPrefix, Owner: repository.getPolicyPath(), Grants: route.grants}
	if err := session.OpenState(scope); err != nil {
		return err
	}
	return route.serve(&call{repository, h, w, r, token, match[3]}, r.Context())
}

// hasGrant reports whether the token has grants on the repository.
func (c *call) hasGrant(grants auth.Grant) bool { return c.token.HasGrantOn(grants, c.getPolicyPath()) }

// writeCreated acknowledges a new blob or manifest. kind is "blobs" or "manifests".
func (c *call) writeCreated(kind string, created digest.Digest) {
	c.response.Header().Set("Location", c.formatURL(kind, created.String()))
	c.response.Header().Set(digestHeader, created.String())
	c.response.WriteHeader(http.StatusCreated)
}
