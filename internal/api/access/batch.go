package access

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	// DocumentMemoryFactor is the memory for each byte of an XML or JSON document, in which an element of 4 bytes can
	// decode to a struct of 48.
	DocumentMemoryFactor = 16
	// BatchItemCost is the memory of one file of a batch, here and in the volume, apart from its text.
	BatchItemCost = 3 << 10
	// TextMemoryFactor covers the copies of a path or an attribute in keys, commands and results.
	TextMemoryFactor = 4
	// recordedCopyCost covers the encoded attributes in the result of an earlier attempt, and in its frame.
	recordedCopyCost = 2 * core.MaxAttributesSize
)

// ApplyBatch performs those of writes that were not refused, and sets their outcomes. A copy and the write of its source
// keep their order. After an error, nothing was applied.
func (s *Session) ApplyBatch(ctx context.Context, writes []*Write) error {
	order, err := planBatchOrder(writes)
	if err != nil {
		return err
	}
	for _, write := range writes {
		write.Err = write.refusal
	}
	for _, stage := range order.stages {
		s.applyStage(ctx, &order, writes, stage)
	}
	order.withholdPredecessors(writes)
	for _, write := range writes {
		s.hideDeduplication(write)
	}
	return nil
}

// EstimateMemory returns what the write needs in a batch, if its encoding has encodedSize bytes. It counts the data once
// more, for its compressed form.
func (w *Write) EstimateMemory(encodedSize int) int64 {
	byteCount := BatchItemCost + TextMemoryFactor*(encodedSize-len(w.data)) + len(w.data)
	if w.kind == wire.Copy && w.target.Idempotency.Key != "" {
		byteCount += recordedCopyCost
	}
	return int64(byteCount) + w.target.Attributes.EstimateMemory()
}

// applyWrites makes one call of the volume for each kind among writes, which must be independent.
func (s *Session) applyWrites(ctx context.Context, writes []*Write) {
	writesByKind := map[string][]*Write{}
	for _, write := range writes {
		writesByKind[write.kind] = append(writesByKind[write.kind], write)
	}
	var calls sync.WaitGroup
	for _, group := range writesByKind {
		calls.Go(func() {
			for index, outcome := range s.applyKind(ctx, group) {
				group[index].SaveOutcome = outcome
			}
		})
	}
	calls.Wait()
}

// applyStage performs the writes at the indexes in stage, and records the refusals that no command has recorded.
func (s *Session) applyStage(ctx context.Context, order *batchOrder, writes []*Write, stage []int) {
	var runnable, refused, conditional []*Write
	for _, index := range stage {
		write, dependencyErr := writes[index], order.checkPredecessors(writes, index)
		if copied := order.findCopiedRef(writes, index); dependencyErr == nil && copied != (core.RefID{}) {
			write.target.Precondition.CopiedRef, conditional = copied, append(conditional, write)
		}
		// A refusal that permits an upload with the same key must not hide a failed dependency.
		if write.Err != nil && (dependencyErr == nil || !s.mayUploadAfter(write)) {
			continue
		}
		if write.Err = dependencyErr; write.Err == nil {
			runnable = append(runnable, write)
		} else if errors.Is(write.Err, core.ErrFailedDependency) && write.kind != wire.Delete {
			refused = append(refused, write) // A delete depends only on copies, whose refusals are permanent.
		}
	}
	s.applyWrites(ctx, runnable)
	for _, write := range runnable {
		if write.needsIdempotentResult() {
			refused = append(refused, write)
		}
	}
	s.recordRefusals(ctx, refused)
	s.recordCopiedRefs(ctx, conditional)
}

// mayUploadAfter reports whether a put with the idempotency key of write could follow its failure.
func (s *Session) mayUploadAfter(write *Write) bool {
	return write.kind != wire.Delete && write.target.Idempotency.Key != "" &&
		s.token.HasGrantOn(auth.Write, write.target.Path)
}

// recordCopiedRefs records a miss for each keyed save whose failure permits an upload with the same key. The miss
// keeps the save's CopiedRef for that upload.
func (s *Session) recordCopiedRefs(ctx context.Context, writes []*Write) {
	writes = slices.DeleteFunc(writes, func(write *Write) bool {
		return write.Err == nil || IsTransient(write.Err) || !s.mayUploadAfter(write)
	})
	if len(writes) == 0 {
		return
	}
	misses := batching.Map(writes, func(write *Write) volume.Refusal {
		return volume.Refusal{Target: write.target, CanUpload: true, Err: core.ErrContentMissing}
	})
	for index, outcome := range s.gate.volume.GetIdempotentResults(ctx, misses) {
		if outcome.Err != nil && (IsTransient(outcome.Err) || errors.Is(outcome.Err, volume.ErrUnrecorded)) {
			writes[index].Err = outcome.Err
		}
	}
}

func (s *Session) recordRefusals(ctx context.Context, refused []*Write) {
	if len(refused) == 0 {
		return
	}
	for index, outcome := range s.gate.volume.GetIdempotentResults(ctx, batching.Map(refused, (*Write).buildRefusal)) {
		refused[index].SaveOutcome = outcome
	}
}

// applyKind performs writes, which all have one kind.
func (s *Session) applyKind(ctx context.Context, writes []*Write) []volume.SaveOutcome {
	switch writes[0].kind {
	case wire.Put:
		return s.gate.volume.PutAll(ctx, batching.Map(writes, func(write *Write) volume.BufferedPut {
			return volume.BufferedPut{Target: write.target, Fingerprint: write.fingerprint, Data: write.data}
		}))
	case wire.Copy:
		return s.gate.volume.CopyAll(ctx, batching.Map(writes, func(write *Write) volume.CopyRequest {
			return volume.CopyRequest{Source: write.source, ChooseTarget: write.chooseCopyTarget}
		}))
	case wire.Delete:
		errs := s.gate.volume.DeleteAll(ctx, batching.Map(writes, (*Write).buildDelete))
		return batching.Map(errs, func(err error) volume.SaveOutcome { return volume.SaveOutcome{Err: err} })
	}
	return s.gate.volume.LinkAll(ctx, batching.Map(writes, (*Write).buildLink))
}
