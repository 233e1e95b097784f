package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// BodyStallTimeout bounds the wait for a client to send or accept the next byte of a body.
	BodyStallTimeout = time.Minute
	// BufferedBodyTimeout bounds the time to receive a body that is held in memory.
	BufferedBodyTimeout = 2 * time.Minute
	// HTTP2WindowSize is the flow-control window of a stream. A client can make the server buffer that much of a body
	// before a front end reads any.
	HTTP2WindowSize = 1 << 20
)

// WrapBody returns the body of r. A read fails with access.ErrIncompleteBody if the body is truncated or
// yields no byte for BodyStallTimeout; the total time is unlimited. Nothing is read, and so no
// "100 Continue" is sent, before the first Read.
func WrapBody(w http.ResponseWriter, r *http.Request) io.Reader {
	return wrapBody(w, r, time.Time{})
}

// WrapBufferedBody is WrapBody for ReadBody: reads also fail BufferedBodyTimeout from now.
func WrapBufferedBody(w http.ResponseWriter, r *http.Request) io.Reader {
	return wrapBody(w, r, time.Now().Add(BufferedBodyTimeout))
}

// GetMaxUnreadBytes returns how much of the body of r the server may buffer before it is read.
func GetMaxUnreadBytes(r *http.Request) int64 {
	switch {
	case r.ProtoMajor == 1:
		return 0
	case r.ContentLength < 0:
		return HTTP2WindowSize
	}
	return min(r.ContentLength, HTTP2WindowSize)
}

// CheckBodyLength refuses an upload whose body net/http takes for empty, because HTTP/1.0 has no chunked encoding.
func CheckBodyLength(r *http.Request) error {
	if !r.ProtoAtLeast(1, 1) && r.Header["Content-Length"] == nil {
		return fmt.Errorf("%w: an upload with %s requires Content-Length", core.ErrInvalid, r.Proto)
	}
	return nil
}

func wrapBody(w http.ResponseWriter, r *http.Request, totalDeadline time.Time) io.Reader {
	if r.Body == http.NoBody {
		return r.Body
	}
	return &requestBody{body: r.Body, controller: *http.NewResponseController(w), totalDeadline: totalDeadline}
}

type requestBody struct {
	body          io.Reader
	controller    http.ResponseController
	totalDeadline time.Time // zero if there is none
	byteCount     int64
	err           error
}

// Read ignores errors from SetReadDeadline: on a closed connection the read fails too.
func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	deadline := time.Now().Add(BodyStallTimeout)
	if !b.totalDeadline.IsZero() && b.totalDeadline.Before(deadline) {
		deadline = b.totalDeadline
	}
	_ = b.controller.SetReadDeadline(deadline)
	count, err := b.body.Read(buffer)
	b.byteCount += int64(count)
	switch {
	case err == nil || err == io.EOF:
		// Time that the server spends between reads does not count against the client.
		_ = b.controller.SetReadDeadline(time.Time{})
		b.err = err
	case errors.Is(err, core.ErrOverloaded): // The request was preempted.
		b.err = err
	case errors.Is(err, os.ErrDeadlineExceeded) && deadline.Equal(b.totalDeadline):
		b.err = fmt.Errorf("%w: only %d bytes arrived within the timeout of %s: %w",
			access.ErrIncompleteBody, b.byteCount, BufferedBodyTimeout, os.ErrDeadlineExceeded)
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.err = fmt.Errorf("%w: no data for %s after %d bytes: %w",
			access.ErrIncompleteBody, BodyStallTimeout, b.byteCount, os.ErrDeadlineExceeded)
	default:
		// The cause is not wrapped: a caller of io.ReadFull takes io.ErrUnexpectedEOF for a short body.
		b.err = fmt.Errorf("%w: %s after %d bytes", access.ErrIncompleteBody, err.Error(), b.byteCount)
	}
	return count, b.err
}
