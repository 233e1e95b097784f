package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// The classes of error that arise in HTTP handling, in addition to those of package core.
var (
	ErrIncompleteBody      = errors.New("incomplete request body")
	ErrRangeNotSatisfiable = errors.New("range not satisfiable")
	ErrMethodNotAllowed    = errors.New("method not allowed")
)

// ErrorClass is the HTTP form of a class of errors. A 4xx or 507 Status means that nothing changed.
type ErrorClass struct {
	Status int
	// Code is stable: clients branch on it.
	Code string
}

// errorClasses is searched in order. ErrOutcomeUnknown is first, because it may wrap a refusal. ErrUnrecorded comes with
// either ErrUnavailable or ErrNoSpace.
var errorClasses = []struct {
	err   error
	class ErrorClass
}{
	{core.ErrOutcomeUnknown, ErrorClass{http.StatusServiceUnavailable, "outcome_unknown"}},
	{ErrIncompleteBody, ErrorClass{http.StatusBadRequest, "incomplete_body"}},
	{ErrRangeNotSatisfiable, ErrorClass{http.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable"}},
	{ErrMethodNotAllowed, ErrorClass{http.StatusMethodNotAllowed, "method_not_allowed"}},
	{core.ErrFailedDependency, ErrorClass{http.StatusFailedDependency, "failed_dependency"}},
	{volume.ErrHashRequired, ErrorClass{http.StatusPreconditionRequired, "hash_required"}},
	{core.ErrUnavailable, ErrorClass{http.StatusServiceUnavailable, "unavailable"}},
	{core.ErrInvalid, ErrorClass{http.StatusBadRequest, "invalid_argument"}},
	{core.ErrInvalidPath, ErrorClass{http.StatusBadRequest, "invalid_path"}},
	{core.ErrTooLarge, ErrorClass{http.StatusRequestEntityTooLarge, "too_large"}},
	{core.ErrNotFound, ErrorClass{http.StatusNotFound, "not_found"}},
	{core.ErrPrecondition, ErrorClass{http.StatusPreconditionFailed, "precondition_failed"}},
	{core.ErrHashMismatch, ErrorClass{http.StatusBadRequest, "hash_mismatch"}},
	{core.ErrSizeMismatch, ErrorClass{http.StatusBadRequest, "size_mismatch"}},
	{core.ErrContentMissing, ErrorClass{http.StatusNotFound, "content_missing"}},
	{core.ErrCorrupt, ErrorClass{http.StatusInternalServerError, "corrupt"}},
	{volume.ErrUnrecorded, ErrorClass{http.StatusInsufficientStorage, "no_space_unrecorded"}},
	{core.ErrNoSpace, ErrorClass{http.StatusInsufficientStorage, "no_space"}},
	{core.ErrQuotaExceeded, ErrorClass{http.StatusInsufficientStorage, "quota_exceeded"}},
	{core.ErrImmutable, ErrorClass{http.StatusConflict, "immutable"}},
	{core.ErrOverloaded, ErrorClass{http.StatusTooManyRequests, "overloaded"}},
	{core.ErrUnauthenticated, ErrorClass{http.StatusUnauthorized, "unauthenticated"}},
	{core.ErrForbidden, ErrorClass{http.StatusForbidden, "forbidden"}},
	{core.ErrKeyExpired, ErrorClass{http.StatusBadRequest, "key_expired"}},
	{core.ErrFenced, ErrorClass{http.StatusServiceUnavailable, "unavailable"}},
	{core.ErrConflict, ErrorClass{http.StatusServiceUnavailable, "unavailable"}},
	{core.ErrWrongNode, ErrorClass{http.StatusServiceUnavailable, "unavailable"}},
	{context.DeadlineExceeded, ErrorClass{http.StatusServiceUnavailable, "outcome_unknown"}},
	{context.Canceled, ErrorClass{http.StatusServiceUnavailable, "outcome_unknown"}},
}

// ClassifyError maps err to its status and code. An unclassified error is a 500.
func ClassifyError(err error) ErrorClass {
	for _, entry := range errorClasses {
		if errors.Is(err, entry.err) {
			return entry.class
		}
	}
	return ErrorClass{http.StatusInternalServerError, "internal"}
}

// PrepareError classifies err, records it for the request log and sets Retry-After if a retry can
// succeed. The caller then writes the status and a body in its protocol's format.
func PrepareError(w http.ResponseWriter, err error) ErrorClass {
	RecordError(w, err)
	if IsTransient(err) {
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
