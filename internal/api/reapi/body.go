package reapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	// messageHeaderSize is the length of the prefix of a gRPC message.
	messageHeaderSize = 5
	// bufferedCopyCount counts the chunks of a message in grpc-go, and their concatenation.
	bufferedCopyCount = 2
	// maxWindowlessSize is the part of a body that is read without a reservation for its flow-control window. grpc-go reads
	// that much without waiting for the method, and so is not overtaken by the client.
	maxWindowlessSize = 32 << 10
)

// meteredBody reserves the memory in which grpc-go collects a message, as its bytes arrive. grpc-go reads it on a
// goroutine of its own.
type meteredBody struct {
	io.Closer
	ctx    context.Context
	reader io.Reader
	memory admission.Reservation
	// bufferedBytes were read and not yet decoded. memory covers reservedBytes of them.
	bufferedBytes atomic.Int64
	reservedBytes int64
	err           atomic.Pointer[error]
	readBytes     int64
	// isClientStream is false for a body that is discarded after one message.
	isClientStream bool

	windowMu sync.Mutex
	window   admission.Reservation
	// needsWindow is false once window was reserved or released.
	needsWindow bool
}

func newMeteredBody(w http.ResponseWriter, r *http.Request, isClientStream bool) *meteredBody {
	wrapBody := api.WrapBufferedBody
	if isClientStream {
		wrapBody = api.WrapBody
	}
	return &meteredBody{
		Closer: r.Body, ctx: r.Context(), reader: wrapBody(w, r), memory: admission.NewReservation(r.Context()),
		isClientStream: isClientStream, window: admission.NewReservation(r.Context()), needsWindow: true,
	}
}

// reserveWindow reserves what the client can send beyond the bytes that were read, until the body ends.
func (b *meteredBody) reserveWindow() error {
	b.windowMu.Lock()
	defer b.windowMu.Unlock()
	if !b.needsWindow {
		return nil
	}
	if err := b.window.Grow(b.ctx, api.HTTP2WindowSize); err != nil {
		return err
	}
	b.needsWindow = false
	admission.SetUnreadBytes(b.ctx, 0)
	return nil
}

// releaseWindow follows the last read.
func (b *meteredBody) releaseWindow() {
	b.discardRest()
	b.windowMu.Lock()
	defer b.windowMu.Unlock()
	b.needsWindow = false
	b.window.Release()
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.reader.Read(buffer)
	if b.readBytes += int64(count); err == nil && b.isClientStream && b.readBytes > maxWindowlessSize {
		if err = b.reserveWindow(); err != nil {
			count = 0
		}
	}
	if bufferedBytes := b.bufferedBytes.Add(int64(count)); bufferedBytes > b.reservedBytes {
		// Doubling keeps the reservations few, and a large message out of the memory for small ones.
		growth := max(bufferedBytes-b.reservedBytes, b.reservedBytes)
		if memoryErr := b.memory.Grow(b.ctx, bufferedCopyCount*growth); memoryErr != nil {
			count, err = 0, memoryErr
		}
		b.reservedBytes += growth
	}
	if err != nil && !errors.Is(err, io.EOF) {
		b.err.Store(new(err))
	}
	if err != nil {
		b.releaseWindow()
	}
	return count, err
}

func (b *meteredBody) markConsumed(messageSize int) {
	b.bufferedBytes.Add(-int64(messageHeaderSize + messageSize))
}

// discardRest follows the last message. The client then cannot fill its flow-control window.
func (b *meteredBody) discardRest() {
	_ = b.Close() // It never fails in HTTP/2.
	admission.SetUnreadBytes(b.ctx, 0)
}

// getError returns the failure of a read, whose class grpc-go does not preserve.
func (b *meteredBody) getError() error {
	if err := b.err.Load(); err != nil {
		return *err
	}
	return nil
}
