package access

import (
	"context"
	"errors"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// The classes of error that arise in the front ends, in addition to those of package core.
var (
	ErrIncompleteBody      = errors.New("incomplete request body")
	ErrRangeNotSatisfiable = errors.New("range not satisfiable")
	ErrMethodNotAllowed    = errors.New("method not allowed")
)

// errorCodes is searched in order. ErrOutcomeUnknown is first, because it may wrap a refusal. ErrUnrecorded comes with
// either ErrUnavailable or ErrNoSpace.
var errorCodes = []struct {
	err  error
	code string
}{
	{core.ErrOutcomeUnknown, "outcome_unknown"},
	{ErrIncompleteBody, "incomplete_body"},
	{ErrRangeNotSatisfiable, "range_not_satisfiable"},
	{ErrMethodNotAllowed, "method_not_allowed"},
	{core.ErrFailedDependency, "failed_dependency"},
	{volume.ErrHashRequired, "hash_required"},
	{volume.ErrIsTree, wire.IsTreeCode},
	{trees.ErrNotTree, wire.NotTreeCode},
	{trees.ErrLeaseEnded, wire.LeaseEndedCode},
	{core.ErrUnavailable, "unavailable"},
	{core.ErrInvalid, "invalid_argument"},
	{core.ErrInvalidPath, "invalid_path"},
	{core.ErrTooLarge, "too_large"},
	{core.ErrNotFound, "not_found"},
	{core.ErrPrecondition, "precondition_failed"},
	{core.ErrHashMismatch, "hash_mismatch"},
	{core.ErrSizeMismatch, "size_mismatch"},
	{core.ErrContentMissing, "content_missing"},
	{core.ErrCorrupt, "corrupt"},
	{volume.ErrUnrecorded, "no_space_unrecorded"},
	{core.ErrNoSpace, "no_space"},
	{core.ErrQuotaExceeded, "quota_exceeded"},
	{core.ErrImmutable, "immutable"},
	{core.ErrOverloaded, "overloaded"},
	{core.ErrUnauthenticated, "unauthenticated"},
	{core.ErrForbidden, "forbidden"},
	{core.ErrKeyExpired, "key_expired"},
	{core.ErrFenced, "unavailable"},
	{core.ErrConflict, "unavailable"},
	{core.ErrWrongNode, "unavailable"},
	{context.DeadlineExceeded, "outcome_unknown"},
	{context.Canceled, "outcome_unknown"},
}

// GetErrorCode returns the stable name of the class of err, on which clients branch. Each protocol maps it to its own status.
func GetErrorCode(err error) string {
	for _, entry := range errorCodes {
		if errors.Is(err, entry.err) {
			return entry.code
		}
	}
	return "internal"
}

// IsTransient reports whether a client should repeat the request that failed with err.
func IsTransient(err error) bool {
	code := GetErrorCode(err)
	return code == "unavailable" || code == "outcome_unknown" || code == "overloaded"
}
