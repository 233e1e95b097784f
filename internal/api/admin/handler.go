// Package admin serves the administration routes under /v1/. Most require the admin grant; the
// others answer within the prefixes of the request's token.
package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/eviction"
	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/oidc"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

const maxBodyBytes = 64 << 10

// Operations is the part of *node.Node that changes the cluster's membership, or asks its hosts.
type Operations interface {
	DrainMember(ctx context.Context, id core.NodeID) error
	RemoveMember(ctx context.Context, id core.NodeID) error
	SetDiskRole(ctx context.Context, owner core.NodeID, id disk.ID, role core.Role) error
	ForceRecovery(ctx context.Context, lost []core.NodeID) (restartedCount int, err error)
	AbandonLostRanges(ctx context.Context, lost []core.NodeID) (restartedCount int, ranges []string, err error)
	ResumeReclamation(ctx context.Context) error
	LocateContent(ctx context.Context, fingerprint core.Fingerprint) (_ core.Content, storedSize int64, _ error)
}

// Config holds the dependencies of a Handler.
type Config struct {
	Operations Operations
	Control    *control.Service
	Mirror     *control.Mirror
	Router     *routing.Router
	Fsck       *fsck.Checker
	Evictor    *eviction.Evictor
	Volume     access.Volume
	Trees      *trees.Coordinator
	Logger     *slog.Logger
}

// Handler serves the administration routes.
type Handler struct {
	config    Config
	namespace namespace.Client
	mux       *http.ServeMux

	oidcVerifier oidc.Verifier
}

// NewHandler returns a Handler.
func NewHandler(config Config) *Handler {
	h := &Handler{config: config, namespace: namespace.NewClient(config.Router), mux: http.NewServeMux()}
	h.mux.Handle("GET "+schema.ClusterRoute, respondWithJSON(h.identifyCluster))
	h.addRoute("GET /v1/endpoints", 0, respondWithJSON(h.listEndpoints))
	h.addRoute("GET /v1/token", 0, respondWithJSON(describeOwnToken))
	h.addRoute("POST /v1/token/derive", 0, respondWithJSON(h.deriveToken))
	h.addOIDCRoutes()
	h.addRoute("GET /v1/images", auth.Read, respondWithJSON(h.listImages))
	h.addRoute("GET /v1/find", auth.Read, respondWithJSON(h.findContent))
	h.addRoute("GET /v1/usage", auth.Read, respondWithJSON(h.getUsage))
	h.addRoute("GET /v1/usage/metrics", auth.Read, http.HandlerFunc(h.serveUsageMetrics))
	h.addRoute("GET /v1/immutable", auth.Read, respondWithJSON(h.listImmutablePrefixes))
	h.addRoute("GET /v1/trash", auth.Read, respondWithJSON(h.listTrash))
	h.addRoute("POST /v1/trash/restore", auth.Write, respondWithJSON(h.restoreTrashed))
	for pattern, serve := range map[string]func(*http.Request) (any, error){
		"GET /v1/status":              h.getStatus,
		"GET /v1/traffic":             h.getTraffic,
		"GET /v1/shared":              h.listMostShared,
		"GET /v1/storage/{sha256}":    h.describeContent,
		"GET /v1/fsck":                h.runFsck,
		"GET /v1/nodes":               h.listNodes,
		"GET /v1/nodes/ok-to-stop":    h.checkStop,
		"PUT /v1/nodes/{id}/drain":    withNodeID(config.Operations.DrainMember),
		"DELETE /v1/nodes/{id}/drain": withNodeID(h.cancelDrain),
		"DELETE /v1/nodes/{id}":       withNodeID(config.Operations.RemoveMember),
		"PUT /v1/maintenance":         h.startMaintenance,
		"DELETE /v1/maintenance":      h.cancelMaintenance,
		"POST /v1/recovery":           h.forceRecovery,
		"POST /v1/reclamation/resume": h.resumeReclamation,
		"GET /v1/upgrade":             h.getUpgrade,
		"POST /v1/upgrade/finalize":   h.finalizeUpgrade,
		"GET /v1/tokens":              h.listTokens,
		"POST /v1/tokens":             h.createToken,
		"DELETE /v1/tokens/{id}":      h.revokeToken,
		"GET /v1/retention":           h.listRules,
		"PUT /v1/retention":           h.setRule,
		"DELETE /v1/retention":        h.removeParts(control.RetentionPart),
		"GET /v1/retention/preview":   h.previewRule,
		"POST /v1/retention/pause":    h.pauseRules,
		"POST /v1/retention/resume":   h.resumeRules,
		"GET /v1/quotas":              h.listQuotas,
		"PUT /v1/quotas":              h.setQuota,
		"DELETE /v1/quotas":           h.removeParts(control.QuotaPart),
		"GET /v1/protections":         h.listProtections,
		"PUT /v1/protections":         h.setProtection,
		"DELETE /v1/protections":      h.removeParts(control.ProtectionParts),
		"GET /v1/homes":               h.listHomeSites,
		"PUT /v1/homes":               h.setHomeSite,
		"DELETE /v1/homes":            h.removeHomeSite,
		"DELETE /v1/trash":            h.purgeTrash,
	} {
		h.addRoute(pattern, auth.Admin, respondWithJSON(serve))
	}
	h.addDiskRoutes()
	for name, serve := range map[string]http.HandlerFunc{
		"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace,
	} {
		h.addRoute("GET /v1/debug/pprof/"+name, auth.Admin, http.StripPrefix("/v1", serve))
	}
	h.addRoute("/", 0, respondWithJSON(func(r *http.Request) (any, error) {
		return nil, fmt.Errorf("%w: no route matches this path and the method %s", core.ErrNotFound, r.Method)
	}))
	return h
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) { h.mux.ServeHTTP(w, r) }

func (h *Handler) addRoute(pattern string, grants auth.Grant, handler http.Handler) {
	gate := access.NewGate(h.config.Volume, h.config.Mirror)
	h.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		session, err := api.Authenticate(r, gate)
		if err != nil {
			api.WriteError(w, err)
			return
		}
		token := session.GetToken()
		if !token.HasGrant(grants) {
			err = token.Authorize(grants, "")
		}
		isChange := grants == auth.Admin && r.Method != http.MethodGet && r.Method != http.MethodHead
		if err == nil && isChange {
			err = h.reauthenticate(w, r, token)
		}
		if err != nil {
			api.WriteError(w, err)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		if isChange {
			// A failure is logged under the same request ID.
			id := r.PathValue("id")
			if strings.HasPrefix(r.URL.Path, "/v1/tokens/") {
				id = auth.RedactID(id)
			}
			h.config.Logger.Info("administrative request", "request_id", w.Header().Get(api.RequestIDHeader),
				"token", token.ID, "client", r.RemoteAddr, "route", pattern, "target", cmp.Or(id,
					r.URL.Query().Get("prefix")))
		}
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), tokenKey{}, token)))
	})
}

type tokenKey struct{}

// getToken returns the token with which addRoute has authenticated r.
func getToken(r *http.Request) *auth.Token { return r.Context().Value(tokenKey{}).(*auth.Token) }

// respondWithJSON sends the value that serve returns, or 204 for nil.
func respondWithJSON(serve func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
		switch response, err := serve(r); {
		case err != nil:
			api.WriteError(w, err)
		case response == nil:
			w.WriteHeader(http.StatusNoContent)
		default:
			api.WriteJSON(w, http.StatusOK, response)
		}
	}
}

// decodeBody refuses unknown fields: a misspelled "prefixes" would give a token for all paths.
func decodeBody(r *http.Request, value any) error {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("%w: JSON body: %w", core.ErrInvalid, err)
	}
	return nil
}
