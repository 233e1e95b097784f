package access

import (
	"errors"

	"github.com/wutong-build/dedupvol/internal/core"
)

// UploadNeedsIdempotentResult reports whether err, of an upload or a save by hash, is a final answer that another attempt
// might contradict. Volume.GetIdempotentResult then supplies the result. A truncated or damaged body fails only its attempt.
func UploadNeedsIdempotentResult(err error) bool {
	return errors.Is(err, core.ErrQuotaExceeded) || errors.Is(err, core.ErrNoSpace)
}

// CopyNeedsIdempotentResult is UploadNeedsIdempotentResult for a copy, whose source may have changed in any way since.
func CopyNeedsIdempotentResult(err error) bool { return err != nil && !IsTransient(err) }
