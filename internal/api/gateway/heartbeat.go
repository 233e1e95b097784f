package gateway

import (
	"context"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

const minHeartbeatInterval = 100 * time.Millisecond

// SendHeartbeats serves wire.HeartbeatHeader while checkReady succeeds. A client can then tell a long scan, or a wait
// for another upload, from a request that a proxy has lost.
func SendHeartbeats(handler http.Handler, checkReady func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Connection") != wire.HeartbeatHeader || r.Proto != "HTTP/1.1" {
			handler.ServeHTTP(w, r)
			return
		}
		interval, err := time.ParseDuration(r.Header.Get(wire.HeartbeatHeader))
		if err != nil || interval < 0 {
			api.WriteJSON(w, http.StatusBadRequest, api.ErrorBody{
				Code: "invalid_argument", Message: wire.HeartbeatHeader + " is not a duration such as 5s",
			})
			return
		}
		if interval == 0 {
			w.WriteHeader(http.StatusProcessing)
			handler.ServeHTTP(w, r)
			return
		}
		writer := &heartbeatWriter{ResponseWriter: w, header: http.Header{}}
		defer writer.startResponse()
		if r.Trailer == nil && r.ContentLength < 0 {
			r.Trailer = http.Header{} // as in newRecorder
		}
		request := *r
		if r.Body != http.NoBody {
			request.Body = &heartbeatBody{ReadCloser: r.Body, writer: writer}
		}
		go func() {
			for core.Sleep(r.Context(), max(interval, minHeartbeatInterval)) {
				if checkReady(r.Context()) == nil && !writer.sendHeartbeat() {
					return
				}
			}
		}()
		handler.ServeHTTP(writer, &request)
	}
}

// heartbeatWriter lets another goroutine write interim responses until the handler starts the final one.
type heartbeatWriter struct {
	http.ResponseWriter
	// header is separate until then, because net/http sends its own with each interim response.
	header http.Header

	// mu orders the writes to ResponseWriter. Only the handler sets hasResponse.
	mu          sync.Mutex
	hasResponse bool
	// isReceiving holds from the first read of the body, which may write "100 Continue", to the last.
	isReceiving bool
}

// sendHeartbeat returns false once the final response has started. During an upload, only its bytes are progress.
func (w *heartbeatWriter) sendHeartbeat() (isPending bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.hasResponse && !w.isReceiving {
		// Setting a deadline fails only on a closed connection.
		controller := http.NewResponseController(w.ResponseWriter)
		_ = controller.SetWriteDeadline(time.Now().Add(api.BodyStallTimeout))
		w.ResponseWriter.WriteHeader(http.StatusProcessing)
		_ = controller.SetWriteDeadline(time.Time{})
	}
	return !w.hasResponse
}

func (w *heartbeatWriter) startResponse() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.hasResponse {
		maps.Copy(w.ResponseWriter.Header(), w.header)
		w.hasResponse, w.header = true, w.ResponseWriter.Header()
	}
}

func (w *heartbeatWriter) setReceiving(isReceiving bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.isReceiving = isReceiving
}

func (w *heartbeatWriter) Header() http.Header { return w.header }

func (w *heartbeatWriter) WriteHeader(status int) {
	w.startResponse()
	w.ResponseWriter.WriteHeader(status)
}

func (w *heartbeatWriter) Write(data []byte) (int, error) {
	w.startResponse()
	return w.ResponseWriter.Write(data)
}

// FlushError and Unwrap serve http.ResponseController.
func (w *heartbeatWriter) FlushError() error {
	w.startResponse()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *heartbeatWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

type heartbeatBody struct {
	io.ReadCloser
	writer *heartbeatWriter
}

func (b *heartbeatBody) Read(buffer []byte) (int, error) {
	b.writer.setReceiving(true)
	count, err := b.ReadCloser.Read(buffer)
	b.writer.setReceiving(err == nil)
	return count, err
}
