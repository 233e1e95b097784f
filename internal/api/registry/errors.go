package registry

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

// ProtocolError is an error code of the distribution specification. Its class gives the status.
type ProtocolError struct {
	Code    string
	message string
	class   error
}

func (e *ProtocolError) Error() string { return e.message }
func (e *ProtocolError) Unwrap() error { return e.class }

func newProtocolError(code, message string, class error) error {
	return &ProtocolError{code, message, class}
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

// ErrImageDamaged is the miss of a writer's check of a manifest that is stored, but whose bytes or layers are lost.
var ErrImageDamaged = fmt.Errorf("%w", errManifestUnknown)
