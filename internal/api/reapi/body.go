package reapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	// messageHeaderSize is the length of the prefix of a gRPC message.
	messageHeaderSize = 5
	// bufferedCopyCount counts the chunks of a message in grpc-go, and their concatenation.
	bufferedCopyCount = 2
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
}

func newMeteredBody(w http.ResponseWriter, r *http.Request, isClientStream bool) *meteredBody {
	wrapBody := api.WrapBufferedBody
	if isClientStream {
		wrapBody = api.WrapBody
	}
	return &meteredBody{Closer: r.Body, ctx: r.Context(), reader: wrapBody(w, r), memory: admission.NewReservation(r.Context())}
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.reader.Read(buffer)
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
