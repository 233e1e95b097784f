package gateway

import (
	"cmp"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
)

// statusClientClosed labels a request that failed after its client disconnected, as in nginx.
const statusClientClosed = 499

// writeTimeoutPerByte lets a client read as slowly as 5 kB/s.
const writeTimeoutPerByte = 200 * time.Microsecond

// defaultOperations bounds the values of the operation label.
var defaultOperations = map[string]string{
	http.MethodGet: "get", http.MethodHead: "head", http.MethodPut: "put",
	http.MethodPost: "post", http.MethodPatch: "patch", http.MethodDelete: "delete",
}

// recorder observes one request and its response in a single allocation. It implements api.Recorder.
type recorder struct {
	http.ResponseWriter
	// request is a copy with a counting body. net/http inspects the type of the original's Body to
	// decide whether it must drain it, and would otherwise wait for a body that was never requested.
	request   http.Request
	body      countingBody
	operation string
	status    int
	sentBytes int64
	err       error
}

func newRecorder(w http.ResponseWriter, r *http.Request) *recorder {
	record := &recorder{ResponseWriter: w, request: *r, operation: cmp.Or(defaultOperations[r.Method], "other"), status: http.StatusOK}
	if r.Body != http.NoBody {
		record.body.ReadCloser, record.request.Body = r.Body, &record.body
	}
	return record
}

func (r *recorder) RecordOperation(name string) { r.operation = name }
func (r *recorder) RecordError(err error)       { r.err = err }

// Unwrap serves http.ResponseController.
func (r *recorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *recorder) WriteHeader(status int) {
	r.recordStatus(status)
	r.ResponseWriter.WriteHeader(status)
}

// Write has a deadline, so that a client that stopped reading pins neither a response in memory nor
// a deleted blob. Setting it fails only on a closed connection.
func (r *recorder) Write(data []byte) (int, error) {
	timeout := api.BodyStallTimeout + time.Duration(len(data))*writeTimeoutPerByte
	_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(time.Now().Add(timeout))
	count, err := r.ResponseWriter.Write(data)
	r.sentBytes += int64(count)
	return count, err
}

// recordStatus keeps a 5xx only if it is the server's failure. It must run before the response is
// sent, because a client that has received one may disconnect while the handler still runs.
func (r *recorder) recordStatus(status int) {
	r.status = status
	if status >= http.StatusInternalServerError && r.request.Context().Err() != nil {
		r.status = statusClientClosed
	}
}

type countingBody struct {
	io.ReadCloser
	byteCount atomic.Int64
}

func (b *countingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.byteCount.Add(int64(count))
	return count, err
}
