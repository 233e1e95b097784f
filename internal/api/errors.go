package api

import (
	"encoding/json"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// ErrorClass is the HTTP form of a class of errors. A 4xx or 507 Status means that nothing changed.
type ErrorClass struct {
	Status int
	// Code is stable: clients branch on it.
	Code string
}

// statusByCode has each code of access.GetErrorCode.
var statusByCode = map[string]int{
	"outcome_unknown":       http.StatusServiceUnavailable,
	"incomplete_body":       http.StatusBadRequest,
	"range_not_satisfiable": http.StatusRequestedRangeNotSatisfiable,
	"method_not_allowed":    http.StatusMethodNotAllowed,
	"failed_dependency":     http.StatusFailedDependency,
	"hash_required":         http.StatusPreconditionRequired,
	"unavailable":           http.StatusServiceUnavailable,
	"invalid_argument":      http.StatusBadRequest,
	"invalid_path":          http.StatusBadRequest,
	"too_large":             http.StatusRequestEntityTooLarge,
	"not_found":             http.StatusNotFound,
	"precondition_failed":   http.StatusPreconditionFailed,
	"hash_mismatch":         http.StatusBadRequest,
	"size_mismatch":         http.StatusBadRequest,
	"content_missing":       http.StatusNotFound,
	"corrupt":               http.StatusInternalServerError,
	"no_space_unrecorded":   http.StatusInsufficientStorage,
	"no_space":              http.StatusInsufficientStorage,
	"quota_exceeded":        http.StatusInsufficientStorage,
	wire.IsTreeCode:         http.StatusConflict,
	wire.NotTreeCode:        http.StatusConflict,
	wire.LeaseEndedCode:     http.StatusGone,
	"immutable":             http.StatusConflict,
	"overloaded":            http.StatusTooManyRequests,
	"unauthenticated":       http.StatusUnauthorized,
	"forbidden":             http.StatusForbidden,
	"key_expired":           http.StatusBadRequest,
	"internal":              http.StatusInternalServerError,
}

// ClassifyError maps err to its status and code. An unclassified error is a 500.
func ClassifyError(err error) ErrorClass {
	code := access.GetErrorCode(err)
	return ErrorClass{statusByCode[code], code}
}

// PrepareError classifies err, records it for the request log and sets Retry-After if a retry can
// succeed. The caller then writes the status and a body in its protocol's format.
func PrepareError(w http.ResponseWriter, err error) ErrorClass {
	RecordError(w, err)
	if access.IsTransient(err) {
		w.Header().Set("Retry-After", "1")
	}
	return ClassifyError(err)
}

// ErrorBody is the body of an error response under /v1/.
type ErrorBody struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// WriteError responds with err as an ErrorBody.
func WriteError(w http.ResponseWriter, err error) {
	class := PrepareError(w, err)
	if class.Status == http.StatusUnauthorized {
		w.Header().Add("WWW-Authenticate", `Bearer realm="dedupvol"`)
	}
	WriteJSON(w, class.Status, ErrorBody{Code: class.Code, Message: err.Error()})
}

// WriteJSON responds with status and the JSON encoding of value.
func WriteJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	if err := json.NewEncoder(w).Encode(value); err != nil {
		RecordError(w, err)
	}
}
