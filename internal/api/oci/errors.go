package oci

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

// protocolError is an error code of the distribution specification. Its class gives the HTTP status.
type protocolError struct {
	code    string
	message string
	class   error
}

func (e *protocolError) Error() string { return e.message }
func (e *protocolError) Unwrap() error { return e.class }

func newProtocolError(code, message string, class error) error {
	return &protocolError{code, message, class}
}

var (
	errBlobInUse       = newProtocolError("UNSUPPORTED", "blob is in use", access.ErrMethodNotAllowed)
	errBlobUnknown     = newProtocolError("BLOB_UNKNOWN", "blob unknown", core.ErrNotFound)
	errBlobDeleted     = fmt.Errorf("%w: deleted", errBlobUnknown)
	errChunkOutOfOrder = newProtocolError("BLOB_UPLOAD_INVALID", "chunk is out of order",
		access.ErrRangeNotSatisfiable)
	errDigestInvalid       = newProtocolError("DIGEST_INVALID", "invalid digest", core.ErrInvalid)
	errManifestBlobUnknown = newProtocolError("MANIFEST_BLOB_UNKNOWN", "manifest references unknown content",
		core.ErrInvalid)
	errManifestInUse   = newProtocolError("UNSUPPORTED", "manifest is in use", access.ErrMethodNotAllowed)
	errManifestInvalid = newProtocolError("MANIFEST_INVALID", "invalid manifest", core.ErrInvalid)
	errManifestUnknown = newProtocolError("MANIFEST_UNKNOWN", "manifest unknown", core.ErrNotFound)
	errNameInvalid     = newProtocolError("NAME_INVALID", "invalid repository name", core.ErrInvalid)
	errUploadInvalid   = newProtocolError("BLOB_UPLOAD_INVALID", "invalid upload", core.ErrInvalid)
	errUploadUnknown   = newProtocolError("BLOB_UPLOAD_UNKNOWN", "upload unknown", core.ErrNotFound)
)

// codesByClass translates api.ErrorClass.Code for errors that carry no protocolError.
var codesByClass = map[string]string{
	"content_missing": "BLOB_UNKNOWN",
	"forbidden":       "DENIED",
	"hash_mismatch":   "DIGEST_INVALID",
	"immutable":       "DENIED",
	"incomplete_body": "SIZE_INVALID",
	"overloaded":      "TOOMANYREQUESTS",
	"quota_exceeded":  "DENIED",
	"size_mismatch":   "SIZE_INVALID",
	"too_large":       "SIZE_INVALID",
	"unauthenticated": "UNAUTHORIZED",
}

func writeError(w http.ResponseWriter, err error) {
	class := api.PrepareError(w, err)
	code := cmp.Or(codesByClass[class.Code], "UNSUPPORTED")
	if cause, ok := errors.AsType[*protocolError](err); ok {
		code = cause.code
	}
	if class.Status >= http.StatusInternalServerError && class.Code != "quota_exceeded" {
		code = "UNAVAILABLE"
	}
	if class.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Basic realm="dedupvol"`)
	}
	body := map[string]string{"code": code, "message": err.Error()}
	// Each of these codes stands for several classes that clients distinguish.
	if code == "UNAVAILABLE" || code == "DENIED" || class.Status == http.StatusPreconditionFailed {
		body["detail"] = class.Code
	}
	api.WriteJSON(w, class.Status, map[string]any{"errors": []any{body}})
}
