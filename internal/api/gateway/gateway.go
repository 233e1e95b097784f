// Package gateway is the root handler of the client port. It routes each request to a front end by
// its path, which it never normalizes, and adds request IDs, admission, write deadlines, metrics and
// the logs of requests.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/reapi"
	"github.com/wutong-build/dedupvol/internal/api/taskcache"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/load"
	"github.com/wutong-build/dedupvol/internal/platform/traffic"
)

// busyRequestCount is about the number of concurrent small saves that saturates a node.
const busyRequestCount = 128

// Config holds the front ends, of which any may be nil, and the node's probes.
type Config struct {
	Native     http.Handler // /v1/files, /v1/batch, /v1/trees and /v1/tree-lease
	Nx, Turbo  http.Handler // /v1/nx and /v1/turbo
	Admin      http.Handler // the rest of /v1/
	OCI        http.Handler // /v2/
	StatusPage http.Handler // /-/ui
	REAPI      http.Handler // gRPC calls
	S3         http.Handler // every path outside /v1/, /v2/ and /-/
	// CheckReady answers /-/ready. Clients call it while they wait, so it must be cheap.
	CheckReady func(context.Context) error
	// IsSlow, if not nil, says whether responses should ask clients to prefer other nodes.
	IsSlow func() bool
	Limits Limits
	// Registry receives the request metrics and is served at /-/metrics.
	Registry *prometheus.Registry
	// Traffic and Load measure the requests for files and images. Either both or neither are nil.
	Traffic *traffic.Meter
	Load    *load.RequestMeter
	// Logger gets the failed requests, and those that take SlowRequest or, if that is zero, DefaultSlowRequest.
	Logger      *slog.Logger
	SlowRequest time.Duration
	// AccessLog, if not nil, gets all requests.
	AccessLog *AccessLog
	// Members names the hosts in both logs.
	Members core.Membership
}

type gateway struct {
	Config
	admission *admission.Controller
	metrics   *requestMetrics
	probes    map[string]http.Handler
	classes   logClasses
}

// New returns the root handler.
func New(config Config) http.Handler {
	controller := newController(config.Limits)
	registerAdmissionMetrics(config.Registry, controller)
	probes := map[string]http.Handler{
		"/-/healthy": newProbe(func(context.Context) error { return nil }),
		"/-/ready":   reportBusy(controller, newProbe(config.CheckReady)),
		"/-/metrics": promhttp.HandlerFor(config.Registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount}),
	}
	if config.AccessLog != nil {
		registerAccessLogMetrics(config.Registry, config.AccessLog)
	}
	return &gateway{
		Config: config, admission: controller, metrics: newRequestMetrics(config.Registry), probes: probes,
		classes: newLogClasses(),
	}
}

func newProbe(check func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := check(r.Context()); err != nil {
			w.Header().Set("Retry-After", "1")
			api.WriteJSON(w, http.StatusServiceUnavailable, api.ErrorBody{Code: "unavailable", Message: err.Error()})
			return
		}
		api.WriteJSON(w, http.StatusOK, map[string]bool{"ok": true})
	}
}

// reportBusy adds wire.BusyHeader to the responses of probe while controller has busyRequestCount requests.
func reportBusy(controller *admission.Controller, probe http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if usage := controller.GetUsage(); usage.QueuedCount > 0 || usage.AdmittedCount >= busyRequestCount {
			w.Header().Set(wire.BusyHeader, "true")
		}
		probe(w, r)
	}
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(api.RequestIDHeader, chooseRequestID(r))
	if g.IsSlow != nil && g.IsSlow() {
		w.Header().Set(wire.SlowHeader, "true")
	}
	frontEnd, handler := g.selectFrontEnd(r)
	record, isAborted := newRecorder(w, r, g.admission), true
	g.metrics.inFlight.Inc()
	defer func() {
		record.admitted.Finish()
		g.metrics.inFlight.Dec()
		record.frontEnd, record.duration = frontEnd, time.Since(record.start)
		if isAborted {
			record.recordStatus(http.StatusInternalServerError)
		}
		g.metrics.observeRequest(frontEnd, record, record.duration)
		g.observeTraffic(frontEnd, record, record.duration)
		g.logRequest(r.Context(), record)
	}()
	if handler == nil {
		api.WriteError(record, fmt.Errorf("%w: route %.80q", core.ErrNotFound, r.URL.Path))
	} else {
		handler.ServeHTTP(record, &record.request)
	}
	isAborted = false
}

func (g *gateway) selectFrontEnd(r *http.Request) (name string, handler http.Handler) {
	switch path := r.URL.Path; {
	case reapi.IsCall(r):
		return "reapi", g.REAPI
	case path == "/" && r.URL.RawQuery == "" && r.Header["Authorization"] == nil &&
		strings.Contains(r.Header.Get("Accept"), "text/html"):
		return "ui", http.RedirectHandler("/-/ui", http.StatusFound)
	case isUnder(path, wire.FilesRoute), isUnder(path, wire.BatchRoute), isUnder(path, wire.TreesRoute),
		isUnder(path, wire.LeaseRoute):
		return "native", g.Native
	case isUnder(path, taskcache.NxRoute):
		return "nx", g.Nx
	case isUnder(path, taskcache.TurboRoute):
		return "turbo", g.Turbo
	case isUnder(path, "/v1"):
		return "admin", g.Admin
	case isUnder(path, "/v2"):
		return "oci", g.OCI
	case isUnder(path, "/-/ui"):
		return "ui", g.StatusPage
	case isUnder(path, "/-"):
		return "probe", g.probes[path]
	}
	return "s3", g.S3
}

func isUnder(path, route string) bool {
	suffix, ok := strings.CutPrefix(path, route)
	return ok && (suffix == "" || suffix[0] == '/')
}

func (g *gateway) observeTraffic(frontEnd string, record *recorder, duration time.Duration) {
	if g.Traffic != nil && frontEnd != "admin" && frontEnd != "ui" && frontEnd != "probe" {
		method, path := record.request.Method, record.request.URL.Path
		request := traffic.Request{
			IsRead: method == http.MethodGet || method == http.MethodHead || path == wire.PackedReadRoute ||
				path == wire.TreeReadRoute || record.call.IsRead || frontEnd == "turbo" && method == http.MethodPost,
			IsError:   record.status >= http.StatusInternalServerError || record.status == http.StatusTooManyRequests,
			ByteCount: record.body.byteCount.Load() + record.sentBytes, Latency: duration,
		}
		g.Traffic.ObserveRequest(request)
		g.Load.RecordRequest(load.Request{
			IsRead: request.IsRead, Start: record.start, ByteCount: request.ByteCount, Trace: record.trace,
		})
	}
}
