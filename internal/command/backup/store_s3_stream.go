package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/wutong-build/dedupvol/internal/core"
)

// minio-go repeats a request that gets no response, but neither one whose body is cut, nor one that stalls.

const (
	maxS3Attempts = 7
	s3RetryDelay  = 200 * time.Millisecond
)

// s3Timeouts limit the time without a transferred byte.
type s3Timeouts struct {
	connection time.Duration
	// read applies to the GET of an object. It is shorter, because a read resumes at no cost, and the save that
	// waits for it has a timeout too.
	read time.Duration
}

var defaultS3Timeouts = s3Timeouts{connection: time.Minute, read: 10 * time.Second}

// errInterrupted marks the failures that retryInterrupted repeats.
var errInterrupted = errors.New("the response was interrupted")

func retryInterrupted(ctx context.Context, attempt func() error) error {
	backoff := core.Backoff{Min: s3RetryDelay, Max: s3RetryDelay << maxS3Attempts}
	for attemptCount, delay := 1, backoff.Min; ; attemptCount, delay = attemptCount+1, backoff.GetNextDelay(delay) {
		err := attempt()
		if !errors.Is(err, errInterrupted) || attemptCount == maxS3Attempts {
			return err
		}
		if !core.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

// deadlineConn fails once neither direction has made progress for timeout.
type deadlineConn struct {
	net.Conn
	timeout time.Duration
}

func (c deadlineConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // fails only if the read does
	return c.Conn.Read(buffer)
}

func (c deadlineConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // also extends the read that waits for the response
	return c.Conn.Write(data)
}

// s3Object serves consecutive reads from one response, and continues an interrupted one with a range request.
type s3Object struct {
	ctx            context.Context
	cancel         context.CancelFunc
	store          s3Store
	name           string
	wasInterrupted atomic.Bool

	mu sync.Mutex
	// body is nil, or continues at offset. abortBody makes its reads fail.
	body      io.ReadCloser
	abortBody context.CancelCauseFunc
	offset    int64
}

// ReadAt requires a range within the object, because it takes an early end for an interruption.
func (o *s3Object) ReadAt(buffer []byte, offset int64) (count int, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if offset != o.offset {
		o.closeBody()
		o.offset = offset
	}
	for count < len(buffer) && err == nil {
		headerTimeout := o.store.timeouts.read
		err = retryInterrupted(o.ctx, func() error {
			err := o.readNext(buffer[count:], headerTimeout)
			if err != nil {
				o.wasInterrupted.Store(true)
				headerTimeout = min(2*headerTimeout, o.store.timeouts.connection) // The service may only be slow.
			}
			return err
		})
		count = int(o.offset - offset)
	}
	return count, o.store.wrapError(o.name, err)
}

// readNext succeeds if it advances o.offset.
func (o *s3Object) readNext(buffer []byte, headerTimeout time.Duration) error {
	if o.body == nil {
		if err := o.openBody(headerTimeout); err != nil {
			return err
		}
	}
	timeout, abort := o.store.timeouts.read, o.abortBody
	timer := time.AfterFunc(timeout, func() { abort(fmt.Errorf("no data for %s", timeout)) })
	count, err := io.ReadAtLeast(o.body, buffer, 1)
	timer.Stop()
	if o.offset += int64(count); err != nil {
		o.closeBody()
		return fmt.Errorf("%w at byte %d: %s", errInterrupted, o.offset, err.Error()) // must not match io.EOF
	}
	return nil
}

func (o *s3Object) openBody(timeout time.Duration) error {
	var options minio.GetObjectOptions
	if o.offset > 0 {
		_ = options.SetRange(o.offset, 0) // fails only for a negative offset
	}
	ctx, abort := context.WithCancelCause(o.ctx)
	timer := time.AfterFunc(timeout, func() { abort(nil) })
	body, _, _, err := minio.Core{Client: o.store.client}.GetObject(ctx, o.store.bucket,
		o.store.joinKey(o.name), options)
	if !timer.Stop() && err != nil {
		err = fmt.Errorf("%w: no headers for %s", errInterrupted, timeout)
	}
	if err != nil {
		abort(nil)
		return err
	}
	o.body, o.abortBody = body, abort
	return nil
}

func (o *s3Object) closeBody() {
	if o.body != nil {
		_ = o.body.Close()
		o.abortBody(nil)
		o.body = nil
	}
}

// Close also ends a read that is in progress.
func (o *s3Object) Close() error {
	o.cancel()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closeBody()
	return nil
}
