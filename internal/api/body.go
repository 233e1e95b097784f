package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

// BodyStallTimeout bounds the wait for a client to send or accept the next byte of a body.
const BodyStallTimeout = time.Minute

// WrapBody returns the body of r. A read fails with ErrIncompleteBody if the body is truncated or
// yields no byte for BodyStallTimeout; the total time is unlimited. Nothing is read, and so no
// "100 Continue" is sent, before the first Read.
func WrapBody(w http.ResponseWriter, r *http.Request) io.Reader {
	if r.Body == http.NoBody {
		return r.Body
	}
	return &requestBody{body: r.Body, controller: *http.NewResponseController(w)}
}

type requestBody struct {
	body       io.Reader
	controller http.ResponseController
	byteCount  int64
	err        error
}

// Read ignores errors from SetReadDeadline: on a closed connection the read fails too.
func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	_ = b.controller.SetReadDeadline(time.Now().Add(BodyStallTimeout))
	count, err := b.body.Read(buffer)
	b.byteCount += int64(count)
	switch {
	case err == nil || err == io.EOF:
		// Time that the server spends between reads does not count against the client.
		_ = b.controller.SetReadDeadline(time.Time{})
		b.err = err
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.err = fmt.Errorf("%w: no data for %s after %d bytes", ErrIncompleteBody, BodyStallTimeout, b.byteCount)
	default:
		// The cause is not wrapped: a caller of io.ReadFull takes io.ErrUnexpectedEOF for a short body.
		b.err = fmt.Errorf("%w: %s after %d bytes", ErrIncompleteBody, err.Error(), b.byteCount)
	}
	return count, b.err
}
