package client

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// The errors that callers distinguish with errors.Is.
var (
	ErrNotFound = errors.New("not found")
	// ErrContentMissing means that Link found no such content: send the bytes with Put.
	ErrContentMissing = errors.New("content is not stored")
	ErrPrecondition   = errors.New("precondition failed")
	ErrForbidden      = errors.New("permission denied")
	ErrHashMismatch   = errors.New("hash mismatch")
	// ErrImmutable and ErrQuotaExceeded mean that the policy of a prefix refused a write.
	ErrImmutable     = errors.New("immutable")
	ErrQuotaExceeded = errors.New("quota exceeded")
	// ErrCorrupt means that every copy of a content is damaged.
	ErrCorrupt = errors.New("content is corrupt")
	// ErrFailedDependency means that a write of a batch did not run, because one that had to precede it failed.
	ErrFailedDependency = errors.New("failed dependency")
	// ErrIsTree means that a path names a directory tree, which OpenTree reads, and ErrNotTree that it names a file.
	ErrIsTree  = errors.New("is a tree")
	ErrNotTree = errors.New("not a tree")
	// ErrNoProgress means that Config.RetryTimeout has expired.
	ErrNoProgress = errors.New("no progress")
	// ErrOutcomeUnknown means that a write may have taken effect. After any other error it has not.
	ErrOutcomeUnknown = errors.New("outcome unknown")

	errHashRequired   = errors.New("hash required")
	errIncompleteBody = errors.New("incomplete body")
	errKeyExpired     = errors.New("idempotency key expired")
	errLeaseEnded     = errors.New("lease ended")
	errWrongProtocol  = errors.New("wrong protocol")
)

var errorsByCode = map[string]error{
	"not_found": ErrNotFound, "content_missing": ErrContentMissing, "precondition_failed": ErrPrecondition,
	"forbidden": ErrForbidden, "hash_mismatch": ErrHashMismatch, "outcome_unknown": ErrOutcomeUnknown,
	"key_expired": errKeyExpired, "immutable": ErrImmutable, "quota_exceeded": ErrQuotaExceeded,
	"corrupt": ErrCorrupt, "hash_required": errHashRequired, "failed_dependency": ErrFailedDependency,
	"incomplete_body": errIncompleteBody, wire.IsTreeCode: ErrIsTree, wire.NotTreeCode: ErrNotTree,
	wire.LeaseEndedCode: errLeaseEnded,
}

// codesByStatus classifies the responses to HEAD, which have no body.
var codesByStatus = map[int]string{
	http.StatusNotFound: "not_found", http.StatusForbidden: "forbidden", http.StatusUnauthorized: "unauthenticated",
	http.StatusConflict: wire.IsTreeCode,
}

// Error is an error response of the server. Put also returns one for a wrong WriteOptions.SHA256 that it finds itself.
type Error struct {
	Status  int    `json:"status"`
	Code    string `json:"code"`
	Message string `json:"message"`
	// RequestID finds the request in the log of the node that answered.
	RequestID string `json:"-"`

	retryAfter time.Duration
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the package's error value for Code, if there is one.
func (e *Error) Unwrap() error { return errorsByCode[e.Code] }

func decodeError(response *http.Response, body []byte) *Error {
	failure := decodeRegistryError(body)
	if json.Unmarshal(body, failure) != nil || failure.Code == "" {
		failure.Message = fmt.Sprintf("%s answered %s", response.Request.URL.Host, response.Status)
		if code, ok := codesByStatus[response.StatusCode]; ok && response.Request.Method == http.MethodHead {
			failure.Code, failure.Message = code, strings.ReplaceAll(code, "_", " ")
		}
	}
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	failure.Status, failure.RequestID = response.StatusCode, response.Header.Get(requestIDHeader)
	failure.retryAfter = time.Duration(seconds) * time.Second
	return failure
}

// isRetryable reports whether another attempt can succeed after err. A node with a wrong clock
// refuses a valid key.
func isRetryable(err error) bool {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Status == http.StatusTooManyRequests || errors.Is(err, errKeyExpired) ||
			failure.Status >= http.StatusInternalServerError && failure.Status != http.StatusInsufficientStorage &&
				failure.Code != "corrupt"
	}
	_, isSourceError := errors.AsType[sourceError](err)
	return !isSourceError && !isMisconfigured(err)
}

// isMisconfigured reports whether err is the fault of either one endpoint or the client's configuration.
func isMisconfigured(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, errWrongProtocol) || isUnauthenticated(err)
}

// hideEOF keeps callers from taking a broken connection for the end of a file.
func hideEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("connection closed: " + err.Error())
	}
	return err
}

func isKeyExpired(err error) bool { return errors.Is(err, errKeyExpired) }

func isUnauthenticated(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Status == http.StatusUnauthorized
}

// explainHandshakeError replaces the errors that a wrong scheme or port causes, and keeps others.
func explainHandshakeError(err error) error {
	const noApplicationProtocol = tls.AlertError(120) // A received alert has an unexported type.
	if failure, ok := errors.AsType[tls.RecordHeaderError](err); ok && failure.Conn != nil {
		return fmt.Errorf("%w: the port has no TLS; use http://", errWrongProtocol)
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Err.Error() == noApplicationProtocol.Error() {
		return fmt.Errorf("%w: the port refuses HTTP; if it is a peer port, use the node's --listen port",
			errWrongProtocol)
	}
	return err
}

// isRefusal reports whether the attempt that failed with err definitely had no effect.
func isRefusal(err error) bool {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Status < http.StatusInternalServerError || failure.Status == http.StatusInsufficientStorage ||
			failure.Code == "unavailable"
	}
	networkError, ok := errors.AsType[*net.OpError](err)
	return ok && networkError.Op == "dial" || !isRetryable(err)
}

// validateHeader finds what the transport would reject on every attempt. It quotes no value,
// because one may be a secret.
func validateHeader(header http.Header) error {
	for name, values := range header {
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(values[0]) {
			return fmt.Errorf("header %q has an invalid character in its name or value", name)
		}
	}
	return nil
}
