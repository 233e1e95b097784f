//go:build linux

package server

import (
	"net/http"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/gateway"
)

const (
	// maxOverdueBytes bounds the memory of the streams that have exceeded one of the two timeouts below.
	maxOverdueBytes = 64 << 20
	// authenticationTimeout allows for the lookup of a new token in another site.
	authenticationTimeout = time.Second
	// flushTimeout is for the end of a response, which net/http sends after the handler has returned.
	flushTimeout = 100 * time.Millisecond
	// streamBytes is what a stream occupies without its headers and its body.
	streamBytes = 24 << 10
)

// streamTable bounds the HTTP/2 streams that admission does not count: those without a verified token, and those whose
// handler has returned. The connection limit does that for HTTP/1. Above its limit, the table closes the connection that
// holds the most, because the reset of a stream would wait behind the frames that the client does not read.
// See journal/bugs/http2-streams-outside-admission.md.
type streamTable struct {
	limit int64

	mu           sync.Mutex
	totalBytes   int64
	overdueBytes map[*connection]int64
}

func newStreamTable(limit int64) *streamTable {
	return &streamTable{limit: limit, overdueBytes: map[*connection]int64{}}
}

// stream is the access.Connection of one HTTP/2 request.
type stream struct {
	*connection
	endCharge func()
}

// MarkAuthenticated leaves the stream to admission.
func (s stream) MarkAuthenticated() {
	s.endCharge()
	s.connection.MarkAuthenticated()
}

// trackStreams also discards each body that handler will not read.
func (t *streamTable) trackStreams(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		used, isTracked := access.GetConnection(r.Context()).(*connection)
		if !isTracked || r.ProtoMajor != 2 {
			handler.ServeHTTP(w, r)
			return
		}
		if used.isAborted.Load() {
			return
		}
		byteCount, bodyBytes := streamBytes+gateway.EstimateHeaderBytes(r), api.GetMaxUnreadBytes(r)
		if r.Method == http.MethodGet && bodyBytes > 0 { // The status page and the metrics need no token.
			_ = r.Body.Close() // It never fails in HTTP/2.
			r.Body, bodyBytes = http.NoBody, 0
		}
		endCharge := t.chargeAfter(authenticationTimeout, used, byteCount+bodyBytes)
		defer endCharge()
		handler.ServeHTTP(w, r.WithContext(access.WithConnection(r.Context(), stream{used, endCharge})))

		_ = r.Body.Close()
		endFlushCharge := func() { t.addBytes(used, -byteCount) }
		if used.isAuthenticated.Load() {
			endFlushCharge = t.chargeAfter(flushTimeout, used, byteCount)
		} else { // Timers run late while such streams saturate the processors.
			t.addBytes(used, byteCount)
		}
		//nolint:staticcheck // The request's context ends with the handler, before the stream does.
		closed := w.(http.CloseNotifier).CloseNotify()
		go func() {
			<-closed
			endFlushCharge()
		}()
	}
}

// chargeAfter counts byteCount against owner from timeout on, until the first call of endCharge.
func (t *streamTable) chargeAfter(timeout time.Duration, owner *connection, byteCount int64) (endCharge func()) {
	timer := time.AfterFunc(timeout, func() { t.addBytes(owner, byteCount) })
	return sync.OnceFunc(func() {
		if !timer.Stop() {
			t.addBytes(owner, -byteCount)
		}
	})
}

func (t *streamTable) addBytes(owner *connection, delta int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if owner.isAborted.Load() {
		t.removeConnection(owner)
		return
	}
	t.totalBytes += delta
	if t.overdueBytes[owner] += delta; t.overdueBytes[owner] == 0 {
		delete(t.overdueBytes, owner)
	}
	for t.totalBytes > t.limit {
		var largest *connection
		var largestBytes int64
		for candidate, byteCount := range t.overdueBytes {
			if byteCount > largestBytes {
				largest, largestBytes = candidate, byteCount
			}
		}
		largest.Abort()
		t.removeConnection(largest)
	}
}

// removeConnection requires t.mu.
func (t *streamTable) removeConnection(removed *connection) {
	t.totalBytes -= t.overdueBytes[removed]
	delete(t.overdueBytes, removed)
}
