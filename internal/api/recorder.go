package api

import "net/http"

// RequestIDHeader is set in the response before a front end runs, to the caller's value or a random one.
const RequestIDHeader = "X-Request-Id"

// Recorder is implemented by the gateway's http.ResponseWriter, for its metrics and its log.
type Recorder interface {
	RecordOperation(name string)
	RecordError(err error)
	RecordCall(summary CallSummary)
}

// StatusClientClosed labels a request that failed after its client disconnected, as in nginx.
const StatusClientClosed = 499

// CallSummary replaces what the URL, the method and the status of other requests say about a gRPC call.
type CallSummary struct {
	// Path is that of the file or the prefix, and Status that of the same failure in the native API. Both may be zero.
	Path   string
	Status int
	IsRead bool
}

// RecordCall attaches summary to the request's metrics and log record.
func RecordCall(w http.ResponseWriter, summary CallSummary) {
	if recorder, ok := w.(Recorder); ok {
		recorder.RecordCall(summary)
	}
}

// RecordOperation labels the request's metrics with name, which must come from a fixed set. The
// default is the HTTP method in lower case.
func RecordOperation(w http.ResponseWriter, name string) {
	if recorder, ok := w.(Recorder); ok {
		recorder.RecordOperation(name)
	}
}

// RecordError attaches err to the request's log record.
func RecordError(w http.ResponseWriter, err error) {
	if recorder, ok := w.(Recorder); ok {
		recorder.RecordError(err)
	}
}
