package core

import (
	"errors"
	"slices"
)

//msgp:vartuple Failure

// The classes of error that callers distinguish with errors.Is. They survive an RPC.
var (
	ErrInvalid      = errors.New("invalid argument")
	ErrInvalidPath  = errors.New("invalid path")
	ErrTooLarge     = errors.New("size limit exceeded")
	ErrNotFound     = errors.New("not found")
	ErrPrecondition = errors.New("precondition failed")
	ErrHashMismatch = errors.New("hash mismatch")
	// ErrSizeMismatch means that a body or some stored content differs from its declared size.
	ErrSizeMismatch = errors.New("size mismatch")
	// ErrContentMissing means that no content with a fingerprint is stored.
	ErrContentMissing = errors.New("content is not stored")
	// ErrCorrupt means that stored bytes failed verification.
	ErrCorrupt         = errors.New("corrupt data")
	ErrNoSpace         = errors.New("insufficient storage")
	ErrOverloaded      = errors.New("overloaded")
	ErrUnauthenticated = errors.New("unauthenticated")
	ErrForbidden       = errors.New("permission denied")
	// ErrUnavailable means that an operation was refused and will never take effect.
	ErrUnavailable = errors.New("unavailable")
	// ErrOutcomeUnknown means that a write may have taken effect, or may yet.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrFenced means that a command's epoch is below the shard's floor and that it never applied.
	ErrFenced = errors.New("epoch is below the floor")
	// ErrKeyExpired means that an idempotency key is outside its validity period. This attempt
	// changed nothing; the outcome of earlier attempts is no longer known.
	ErrKeyExpired = errors.New("idempotency key expired")
	// ErrWrongNode means that another node of the cluster now has the address that was called. It
	// says nothing about the intended node, which may run elsewhere or return with its disk.
	ErrWrongNode = errors.New("address belongs to another node")
	// ErrImmutable and ErrQuotaExceeded mean that a Policy refused a write, which changed nothing.
	ErrImmutable     = errors.New("immutable")
	ErrQuotaExceeded = errors.New("quota exceeded")
	// ErrConflict means that a path has changed since its writer read it. The writer reads it again.
	ErrConflict = errors.New("version conflict")
	// ErrFailedDependency means that an earlier write of a batch has failed, or has copied another version of the path.
	ErrFailedDependency = errors.New("failed dependency")

	errUnclassified = errors.New("internal error")
)

// errorClasses is indexed by Failure.Code, which is stored and sent: only append to it.
var errorClasses = []error{
	nil, errUnclassified, ErrOutcomeUnknown, ErrInvalid, ErrInvalidPath, ErrTooLarge, ErrNotFound,
	ErrPrecondition, ErrHashMismatch, ErrSizeMismatch, ErrContentMissing, ErrCorrupt, ErrNoSpace,
	ErrOverloaded, ErrUnauthenticated, ErrForbidden, ErrUnavailable, ErrFenced, ErrKeyExpired,
	ErrWrongNode, ErrImmutable, ErrQuotaExceeded, ErrConflict, ErrFailedDependency,
}

const unclassifiedCode = 1

// Failure is the encodable form of an error: its class and its text. The zero value is success.
type Failure struct {
	Code    uint8
	Message string
}

// NewFailure encodes err, which may be nil.
func NewFailure(err error) Failure {
	if err == nil {
		return Failure{}
	}
	code := slices.IndexFunc(errorClasses, func(class error) bool { return errors.Is(err, class) })
	return Failure{Code: uint8(max(code, unclassifiedCode)), Message: err.Error()}
}

// IsClassified reports whether err belongs to one of this package's classes.
func IsClassified(err error) bool { return NewFailure(err).Code > unclassifiedCode }

// Err is the inverse of NewFailure.
func (f Failure) Err() error {
	if f.Code == 0 {
		return nil
	}
	class := errUnclassified
	if int(f.Code) < len(errorClasses) {
		class = errorClasses[f.Code]
	}
	return &decodedError{class: class, message: f.Message}
}

type decodedError struct {
	class   error
	message string
}

func (e *decodedError) Error() string { return e.message }
func (e *decodedError) Unwrap() error { return e.class }

// IsLost reports whether err means that a blob or some content is definitely absent or damaged.
func IsLost(err error) bool { return errors.Is(err, ErrContentMissing) || errors.Is(err, ErrCorrupt) }
