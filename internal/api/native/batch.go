package native

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// maxUnreservedBytes bounds what a batch decodes before it reserves the memory.
const maxUnreservedBytes = 4 << 20

// batchFormat is one encoding of a batch of writes.
type batchFormat struct {
	maxWriteCount int
	// parseWrite decodes the first write of body. It returns false if body has none.
	parseWrite   func(body []byte, request *writeRequest) (remainder []byte, isFound bool, _ error)
	writeResults func(w http.ResponseWriter, writes []*access.Write)
}

func newBatchLimit(maxItemCount int) api.BodyLimit {
	errTooLarge := fmt.Errorf("%w: a batch holds at most %d operations and %d bytes",
		core.ErrTooLarge, maxItemCount, wire.MaxBatchBytes)
	return api.BodyLimit{MaxSize: wire.MaxBatchBytes, ErrTooLarge: errTooLarge, MemoryFactor: 1}
}

func readBatchBody(w http.ResponseWriter, r *http.Request, limit api.BodyLimit) ([]byte, error) {
	if r.Header["If-Match"] != nil || r.Header["If-None-Match"] != nil {
		return nil, fmt.Errorf("%w: a batch takes no If-Match or If-None-Match", core.ErrInvalid)
	}
	return api.ReadBody(r.Context(), api.WrapBufferedBody(w, r), r.ContentLength, limit)
}

// serveBatch parses the whole request before it applies anything, so that a 4xx changes nothing.
func (h handler) serveBatch(w http.ResponseWriter, r *http.Request, format *batchFormat) error {
	api.RecordOperation(w, "batch")
	writes, err := h.prepareBatch(w, r, format)
	if err != nil {
		return err
	}
	if err := h.session.ApplyBatch(r.Context(), writes); err != nil {
		return err
	}
	for _, write := range writes {
		recordItemError(w, write.Err)
	}
	format.writeResults(w, writes)
	return nil
}

// recordItemError keeps misses out of the log, as the gateway does for single requests.
func recordItemError(w http.ResponseWriter, err error) {
	if err != nil && !errors.Is(err, core.ErrContentMissing) && !errors.Is(err, core.ErrNotFound) {
		api.RecordError(w, err)
	}
}

// prepareBatch returns an error for a malformed batch. A write that is invalid or forbidden has its own.
func (h handler) prepareBatch(
	w http.ResponseWriter, r *http.Request, format *batchFormat,
) (writes []*access.Write, _ error) {
	idempotency, err := parseIdempotency(r.Header)
	if err != nil {
		return nil, err
	}
	limit := newBatchLimit(format.maxWriteCount)
	body, err := readBatchBody(w, r, limit)
	if err != nil {
		return nil, err
	}
	memory, bodySize, unreservedBytes := admission.NewReservation(r.Context()), int64(len(body)), int64(0)
	for request := new(writeRequest); ; {
		*request = writeRequest{idempotency: idempotency}
		remainder, isFound, err := format.parseWrite(body, request)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%w: operation %d: %.300w", core.ErrInvalid, len(writes)+1, err)
		case !isFound:
			return writes, memory.GrowDecoded(r.Context(), unreservedBytes, bodySize)
		case len(writes) == format.maxWriteCount:
			return nil, limit.ErrTooLarge
		}
		write := new(h.prepareWrite(request))
		unreservedBytes += write.EstimateMemory(len(body) - len(remainder))
		writes, body = append(writes, write), remainder
		if unreservedBytes > maxUnreservedBytes {
			if err := memory.GrowDecoded(r.Context(), unreservedBytes, bodySize); err != nil {
				return nil, err
			}
			unreservedBytes = 0
		}
	}
}

// getStatus returns the status and any error body that the write would get as a request of its own.
func getStatus(w *access.Write) (int, api.ErrorBody) {
	switch {
	case w.Err != nil:
		return describeError(w.Err)
	case w.GetKind() == wire.Delete:
		return http.StatusNoContent, api.ErrorBody{}
	}
	return http.StatusCreated, api.ErrorBody{}
}

func describeError(err error) (status int, _ api.ErrorBody) {
	class := api.ClassifyError(err)
	return class.Status, api.ErrorBody{Code: class.Code, Message: err.Error()}
}
