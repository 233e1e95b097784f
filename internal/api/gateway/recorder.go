package gateway

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

const (
	// writeTimeoutPerByte lets a client read as slowly as 5 kB/s.
	writeTimeoutPerByte = 200 * time.Microsecond
	// resetTimeout bounds the wait for the reset of an HTTP/2 stream, which a full socket delays.
	resetTimeout = 500 * time.Millisecond
)

var errPreempted = fmt.Errorf("%w: the transfer was aborted, because its token holds more than its share of the node",
	core.ErrOverloaded)

// defaultOperations bounds the values of the operation label.
var defaultOperations = map[string]string{
	http.MethodGet: "get", http.MethodHead: "head", http.MethodPut: "put",
	http.MethodPost: "post", http.MethodPatch: "patch", http.MethodDelete: "delete",
}

// recorder observes one request and its response in a single allocation. It implements api.Recorder and
// admission.Client.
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
	start     time.Time
	trace     *tracing.Trace
	call      api.CallSummary
	// frontEnd and duration are set when the request has ended.
	frontEnd string
	duration time.Duration

	admitted                                 *admission.Request
	isWriting, isReadAborted, isWriteAborted atomic.Bool
}

// newRecorder starts a request of controller, which the caller must finish.
func newRecorder(w http.ResponseWriter, r *http.Request, controller *admission.Controller) *recorder {
	record := &recorder{
		ResponseWriter: w, operation: cmp.Or(defaultOperations[r.Method], "other"), status: http.StatusOK,
	}
	if r.Trailer == nil && r.ContentLength < 0 {
		r.Trailer = http.Header{} // net/http would otherwise give undeclared trailers to r, but not to its copy.
	}
	verification := r.Header.Get(wire.VerifyDuplicatesHeader)
	record.start = time.Now()
	ctx, started := access.StartRequest(r.Context(), controller, access.RequestOptions{
		Client: record, OverheadBytes: estimateOverhead(r),
		KeepsLastRead:      r.Header.Get(wire.KeepLastReadHeader) == "true",
		VerifiesDuplicates: verification != "" && verification != "false",
	})
	record.request, record.admitted, record.trace = *r.WithContext(ctx), started.Admitted, started.Trace
	if r.Body != http.NoBody {
		record.body = countingBody{ReadCloser: r.Body, record: record}
		record.request.Body = &record.body
	}
	return record
}

func (r *recorder) RecordOperation(name string) { r.operation = name }
func (r *recorder) RecordError(err error)       { r.err = err }

func (r *recorder) RecordCall(summary api.CallSummary) {
	if r.call = summary; summary.Status != 0 {
		r.recordStatus(summary.Status)
	}
}

// Unwrap serves http.ResponseController.
func (r *recorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *recorder) WriteHeader(status int) {
	if status >= http.StatusOK { // A 1xx is not the final status.
		r.recordStatus(status)
	}
	r.ResponseWriter.WriteHeader(status)
}

// Write has a deadline, so that a client that stopped reading pins neither a response in memory nor
// a deleted blob. Setting it fails only on a closed connection.
func (r *recorder) Write(data []byte) (int, error) {
	timeout := api.BodyStallTimeout + time.Duration(len(data))*writeTimeoutPerByte
	_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(time.Now().Add(timeout))
	// AbortTransfer sets its deadline only while isWriting is set, so the one above cannot replace it.
	r.isWriting.Store(true)
	defer r.isWriting.Store(false)
	if r.isWriteAborted.Load() {
		return 0, errPreempted
	}
	r.admitted.BeginTransfer()
	span := r.trace.StartSpan(tracing.Key{Step: "send"})
	count, err := r.ResponseWriter.Write(data)
	span.End()
	r.admitted.EndTransfer()
	r.sentBytes += int64(count)
	if err != nil && r.isWriteAborted.Load() {
		err = errPreempted
	}
	return count, err
}

// AbortTransfer spares a response that has not begun, so that an aborted upload gets its error.
func (r *recorder) AbortTransfer() {
	controller, expired := http.NewResponseController(r.ResponseWriter), time.Unix(1, 0)
	r.isReadAborted.Store(true)
	_ = controller.SetReadDeadline(expired)
	if !r.isWriting.Load() || r.isWriteAborted.Swap(true) {
		return
	}
	_ = controller.SetWriteDeadline(expired)
	if connection := access.GetConnection(r.request.Context()); connection != nil && r.request.ProtoMajor == 2 {
		time.AfterFunc(resetTimeout, func() {
			if r.isWriting.Load() {
				connection.Abort()
			}
		})
	}
}

// recordStatus keeps a 5xx only if it is the server's failure. It must run before the response is
// sent, because a client that has received one may disconnect while the handler still runs.
func (r *recorder) recordStatus(status int) {
	r.status = status
	if status >= http.StatusInternalServerError && r.request.Context().Err() != nil {
		r.status = api.StatusClientClosed
	}
}

type countingBody struct {
	io.ReadCloser
	record    *recorder
	byteCount atomic.Int64
}

func (b *countingBody) Read(buffer []byte) (int, error) {
	if b.record.isReadAborted.Load() {
		return 0, errPreempted
	}
	b.record.admitted.BeginTransfer()
	span := b.record.trace.StartSpan(tracing.Key{Step: "receive"})
	count, err := b.ReadCloser.Read(buffer)
	span.End()
	b.record.admitted.EndTransfer()
	b.byteCount.Add(int64(count))
	if err != nil && b.record.isReadAborted.Load() {
		err = errPreempted
	}
	return count, err
}
