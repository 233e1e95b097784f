package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/api"
)

const (
	// DefaultSlowRequest is the default of Config.SlowRequest.
	DefaultSlowRequest = 500 * time.Millisecond
	// transferTimePerByte is added to that threshold, so that a large transfer at 50 MB/s is not slow.
	transferTimePerByte = 20 * time.Nanosecond
	// The node's log gets logLineRate lines per second of each logClass, after a burst of logLineBurst.
	logLineRate  = 10
	logLineBurst = 200

	maxRequestIDLength = 128
)

// chooseRequestID returns the caller's ID if that is visible ASCII, and otherwise a random one.
func chooseRequestID(r *http.Request) string {
	id, isInvalid := r.Header.Get(api.RequestIDHeader), func(char rune) bool { return char <= ' ' || char > '~' }
	if id == "" || len(id) > maxRequestIDLength || strings.ContainsFunc(id, isInvalid) {
		return strconv.FormatUint(rand.Uint64()|1<<63, 16)
	}
	return id
}

// logClass is a reason to log a request. Each has its own limit, so a flood of refusals hides no slow save.
type logClass struct {
	level   slog.Level
	message string
	limiter *rate.Limiter
	// suppressedCount is the number of requests that were omitted since the last line.
	suppressedCount atomic.Int64
}

type logClasses struct{ failed, slow, refused, routine *logClass }

func newLogClasses() logClasses {
	newClass := func(level slog.Level, message string, limit rate.Limit) *logClass {
		return &logClass{level: level, message: message, limiter: rate.NewLimiter(limit, logLineBurst)}
	}
	return logClasses{
		failed:  newClass(slog.LevelWarn, "request failed", logLineRate),
		slow:    newClass(slog.LevelWarn, "slow request", logLineRate),
		refused: newClass(slog.LevelInfo, "request failed", logLineRate),
		routine: newClass(slog.LevelDebug, "request failed", rate.Inf),
	}
}

// classifyRequest returns nil for a fast success.
func (g *gateway) classifyRequest(record *recorder) *logClass {
	transferTime := time.Duration(record.body.byteCount.Load()+record.sentBytes) * transferTimePerByte
	switch status := record.status; {
	case status >= http.StatusInternalServerError && record.frontEnd != "probe":
		return g.classes.failed
	case record.duration >= cmp.Or(g.SlowRequest, DefaultSlowRequest)+transferTime:
		return g.classes.slow
	case record.err == nil:
		return nil
	case status == http.StatusNotFound, status == http.StatusPreconditionFailed, status == api.StatusClientClosed,
		status == http.StatusPreconditionRequired,
		status == http.StatusUnauthorized && record.request.Header["Authorization"] == nil:
		return g.classes.routine // cache misses, canceled hedges and login challenges
	}
	return g.classes.refused
}

func (g *gateway) logRequest(ctx context.Context, record *recorder) {
	if g.AccessLog != nil {
		g.AccessLog.addEntry(g.buildLogEntry(record))
	}
	class := g.classifyRequest(record)
	if class == nil || !g.Logger.Enabled(ctx, class.level) {
		return
	}
	if !class.limiter.Allow() {
		class.suppressedCount.Add(1)
		return
	}
	attributes := g.buildLogEntry(record).listAttributes()
	if count := class.suppressedCount.Swap(0); count > 0 {
		attributes = append(attributes, slog.Int64("suppressed_count", count))
	}
	g.Logger.LogAttrs(ctx, class.level, class.message, attributes...)
}
