package volume

import (
	"context"
	"errors"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// The caller of a batch reserves memory by the size of its request, which says nothing of the stored attributes that
// the batch reads. The volume reserves those that are large, until the request ends.

const (
	// maxUnreservedMemory is the memory of a file's attributes that the caller's reservation covers.
	maxUnreservedMemory = 1 << 10
	// largeFilesPerCall bounds the memory that is reserved for attributes of unknown size.
	largeFilesPerCall = 32
	// copyMemoryFactor covers the attributes of a copy's source, those of its result, and their encoded forms.
	copyMemoryFactor = 3
)

// resolvePaths runs calls, and reserves memoryFactor times the memory of large attributes before it receives them.
func (v *Volume) resolvePaths(ctx context.Context, calls []*pathCall[resolution], memoryFactor int64) {
	for _, call := range calls {
		call.state.isBounded = len(calls) > 1
	}
	v.resolutions.runCalls(ctx, calls)
	var large []*pathCall[resolution]
	for _, call := range calls {
		if errors.Is(call.state.Err, core.ErrTooLarge) {
			call.state.isBounded, large = false, append(large, call)
		}
	}
	var err error
	for part := range slices.Chunk(large, largeFilesPerCall) {
		if err == nil {
			err = v.resolveLargeFiles(ctx, part, memoryFactor)
		}
		for index := 0; err != nil && index < len(part); index++ {
			part[index].state.Err = err
		}
	}
}

func (v *Volume) resolveLargeFiles(ctx context.Context, calls []*pathCall[resolution], memoryFactor int64) error {
	memory, unusedBytes := admission.NewReservation(ctx), int64(len(calls))*core.MaxAttributesMemory
	if err := memory.Grow(ctx, memoryFactor*unusedBytes); err != nil {
		return err
	}
	v.resolutions.runCalls(ctx, calls)
	for _, call := range calls {
		unusedBytes -= call.state.File.Attributes.EstimateMemory()
	}
	if unusedBytes < 0 { // A restore can store shorter keys than those of user metadata.
		return memory.Grow(ctx, memoryFactor*-unusedBytes)
	}
	memory.Shrink(memoryFactor * unusedBytes)
	return nil
}

// decodeEarlierAttributes completes the outcomes that repeat an earlier copy.
func decodeEarlierAttributes(ctx context.Context, outcomes []SaveOutcome) {
	var encodedSize int64
	for index := range outcomes {
		encodedSize += int64(len(outcomes[index].earlierAttributes))
	}
	memory := admission.NewReservation(ctx)
	err := memory.Grow(ctx, encodedSize*core.MaxAttributesMemory/core.MaxAttributesSize)
	for index := range outcomes {
		outcome := &outcomes[index]
		if len(outcome.earlierAttributes) == 0 {
			continue
		}
		var attributes core.Attributes
		if err == nil {
			err = codec.Decode(outcome.earlierAttributes, &attributes)
		}
		if outcome.File.Attributes, outcome.earlierAttributes = attributes, nil; err != nil {
			outcome.Err = err
		}
	}
}
