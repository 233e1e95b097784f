package native

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	// batchItemCost is the memory of one file of a batch, here and in the volume, apart from its text.
	batchItemCost = 3 << 10
	// textMemoryFactor covers the copies of a path or an attribute in keys, commands and results.
	textMemoryFactor = 4
	// recordedCopyCost covers the encoded attributes in the result of an earlier attempt, and in its frame.
	recordedCopyCost = 2 * core.MaxAttributesSize
	// maxUnreservedBytes bounds what a batch decodes before it reserves the memory.
	maxUnreservedBytes = 4 << 20
)

// batchFormat is one encoding of a batch of writes.
type batchFormat struct {
	maxWriteCount int
	// parseWrite decodes the first write of body. It returns false if body has none.
	parseWrite   func(body []byte, request *writeRequest) (remainder []byte, isFound bool, _ error)
	writeResults func(h handler, w http.ResponseWriter, writes []*batchWrite)
}

// batchWrite is one write of a batch, and its outcome.
type batchWrite struct {
	preparedWrite
	data []byte
	volume.SaveOutcome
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
	order, err := planBatchOrder(writes)
	if err != nil {
		return err
	}
	for _, stage := range order.stages {
		h.applyStage(r.Context(), &order, writes, stage)
	}
	order.withholdPredecessors(writes)
	for _, write := range writes {
		recordItemError(w, write.Err)
	}
	format.writeResults(h, w, writes)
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
) (writes []*batchWrite, _ error) {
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
		write := &batchWrite{data: request.data}
		write.preparedWrite, write.Err = h.prepareWrite(request)
		unreservedBytes += write.estimateMemory(len(body) - len(remainder))
		writes, body = append(writes, write), remainder
		if unreservedBytes > maxUnreservedBytes {
			if err := memory.GrowDecoded(r.Context(), unreservedBytes, bodySize); err != nil {
				return nil, err
			}
			unreservedBytes = 0
		}
	}
}

// estimateMemory counts the data once more, for its compressed form.
func (w *batchWrite) estimateMemory(encodedSize int) int64 {
	byteCount := batchItemCost + textMemoryFactor*(encodedSize-len(w.data)) + len(w.data)
	if w.kind == wire.Copy && w.target.Idempotency.Key != "" {
		byteCount += recordedCopyCost
	}
	return int64(byteCount) + w.target.Attributes.EstimateMemory()
}

// applyWrites makes one call of the volume for each kind among writes, which must be independent.
func (h handler) applyWrites(ctx context.Context, writes []*batchWrite) {
	writesByKind := map[string][]*batchWrite{}
	for _, write := range writes {
		writesByKind[write.kind] = append(writesByKind[write.kind], write)
	}
	var calls sync.WaitGroup
	for _, group := range writesByKind {
		calls.Go(func() {
			for index, outcome := range h.applyKind(ctx, group) {
				group[index].SaveOutcome = outcome
			}
		})
	}
	calls.Wait()
}

// applyStage performs the writes at the indexes in stage, and records the refusals that no command has recorded.
func (h handler) applyStage(ctx context.Context, order *batchOrder, writes []*batchWrite, stage []int) {
	var runnable, refused, conditional []*batchWrite
	for _, index := range stage {
		write, dependencyErr := writes[index], order.checkPredecessors(writes, index)
		if copied := order.findCopiedRef(writes, index); dependencyErr == nil && copied != (core.RefID{}) {
			write.target.Precondition.CopiedRef, conditional = copied, append(conditional, write)
		}
		// A refusal that permits an upload with the same key must not hide a failed dependency.
		if write.Err != nil && (dependencyErr == nil || !h.mayUploadAfter(write)) {
			continue
		}
		if write.Err = dependencyErr; write.Err == nil {
			runnable = append(runnable, write)
		} else if errors.Is(write.Err, core.ErrFailedDependency) && write.kind != wire.Delete {
			refused = append(refused, write) // A delete depends only on copies, whose refusals are permanent.
		}
	}
	h.applyWrites(ctx, runnable)
	for _, write := range runnable {
		if write.needsRecall(write.Err) {
			refused = append(refused, write)
		}
	}
	h.recordRefusals(ctx, refused)
	h.recordCopiedRefs(ctx, conditional)
}

// mayUploadAfter reports whether a put with the idempotency key of write could follow its failure.
func (h handler) mayUploadAfter(write *batchWrite) bool {
	return write.kind != wire.Delete && write.target.Idempotency.Key != "" &&
		h.token.HasGrantOn(auth.Write, write.target.Path)
}

// recordCopiedRefs records a miss for each keyed save whose failure permits an upload with the same key. The miss
// keeps the save's CopiedRef for that upload.
func (h handler) recordCopiedRefs(ctx context.Context, writes []*batchWrite) {
	writes = slices.DeleteFunc(writes, func(write *batchWrite) bool {
		return write.Err == nil || api.IsTransient(write.Err) || !h.mayUploadAfter(write)
	})
	if len(writes) == 0 {
		return
	}
	misses := batching.Map(writes, func(write *batchWrite) volume.Refusal {
		return volume.Refusal{Target: write.target, CanUpload: true, Err: core.ErrContentMissing}
	})
	for index, outcome := range h.volume.RecallAll(ctx, misses) {
		if outcome.Err != nil && (api.IsTransient(outcome.Err) || errors.Is(outcome.Err, volume.ErrUnrecorded)) {
			writes[index].Err = outcome.Err
		}
	}
}

func (h handler) recordRefusals(ctx context.Context, refused []*batchWrite) {
	if len(refused) == 0 {
		return
	}
	refusals := batching.Map(refused, func(write *batchWrite) volume.Refusal { return write.buildRefusal(write.Err) })
	for index, outcome := range h.volume.RecallAll(ctx, refusals) {
		refused[index].SaveOutcome = outcome
	}
}

// applyKind performs writes, which all have one kind.
func (h handler) applyKind(ctx context.Context, writes []*batchWrite) []volume.SaveOutcome {
	switch writes[0].kind {
	case wire.Put:
		return h.volume.PutAll(ctx, batching.Map(writes, func(write *batchWrite) volume.BufferedPut {
			return volume.BufferedPut{Target: write.target, Fingerprint: write.fingerprint, Data: write.data}
		}))
	case wire.Copy:
		return h.volume.CopyAll(ctx, batching.Map(writes, func(write *batchWrite) volume.CopyRequest {
			return volume.CopyRequest{Source: write.source, ChooseTarget: write.chooseCopyTarget}
		}))
	case wire.Delete:
		errs := h.volume.DeleteAll(ctx, batching.Map(writes, (*batchWrite).buildDelete))
		return batching.Map(errs, func(err error) volume.SaveOutcome { return volume.SaveOutcome{Err: err} })
	}
	return h.volume.LinkAll(ctx, batching.Map(writes, (*batchWrite).buildLink))
}

// getStatus returns the status and any error body that the write would get as a request of its own.
func (w *batchWrite) getStatus() (int, api.ErrorBody) {
	switch {
	case w.Err != nil:
		return describeError(w.Err)
	case w.kind == wire.Delete:
		return http.StatusNoContent, api.ErrorBody{}
	}
	return http.StatusCreated, api.ErrorBody{}
}

func describeError(err error) (status int, _ api.ErrorBody) {
	class := api.ClassifyError(err)
	return class.Status, api.ErrorBody{Code: class.Code, Message: err.Error()}
}
