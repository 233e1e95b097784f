package reapi

import (
	"errors"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

// maxErrorLength keeps the trailers below the 8 KiB that clients accept, even if every byte is escaped.
const maxErrorLength = 2 << 10

// codesByClass maps the results of access.GetErrorCode. Clients retry after codes.Unavailable.
var codesByClass = map[string]codes.Code{
	"outcome_unknown":       codes.Unavailable,
	"unavailable":           codes.Unavailable,
	"overloaded":            codes.Unavailable,
	"content_missing":       codes.Unavailable, // It was deleted during the call.
	"incomplete_body":       codes.Unavailable,
	"invalid_argument":      codes.InvalidArgument,
	"invalid_path":          codes.InvalidArgument,
	"too_large":             codes.InvalidArgument,
	"hash_mismatch":         codes.InvalidArgument,
	"size_mismatch":         codes.InvalidArgument,
	"range_not_satisfiable": codes.OutOfRange,
	"not_found":             codes.NotFound,
	"corrupt":               codes.DataLoss,
	"no_space":              codes.ResourceExhausted,
	"no_space_unrecorded":   codes.ResourceExhausted,
	"quota_exceeded":        codes.ResourceExhausted,
	"immutable":             codes.FailedPrecondition,
	"unauthenticated":       codes.Unauthenticated,
	"forbidden":             codes.PermissionDenied,
}

// convertError returns the gRPC status of err, which may be nil or have a status already.
func convertError(err error) *status.Status {
	if converted, hasStatus := status.FromError(err); hasStatus {
		return converted
	}
	code, isKnown := codesByClass[access.GetErrorCode(err)]
	if errors.Is(err, core.ErrVersionInactive) {
		code = codes.FailedPrecondition
	} else if !isKnown {
		code = codes.Internal
	}
	message := err.Error()
	return status.New(code, strings.ToValidUTF8(message[:min(len(message), maxErrorLength)], "?"))
}

// getHTTPStatus returns the status under which the metrics and the logs count a call that failed with err.
func getHTTPStatus(err error) int {
	switch status.Code(err) {
	case codes.Unknown:
		return api.ClassifyError(err).Status
	case codes.ResourceExhausted:
		return http.StatusRequestEntityTooLarge
	case codes.Unimplemented:
		return http.StatusNotFound
	case codes.Canceled, codes.DeadlineExceeded, codes.Unavailable:
		return api.StatusClientClosed
	}
	return http.StatusBadRequest // grpc-go has refused the framing of the request.
}
