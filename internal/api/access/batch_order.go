package access

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// batchOrder keeps a copy and the write of its source in the order of the request. Other operations are independent.
type batchOrder struct {
	// stages lists the indexes of the operations that may run together.
	stages [][]int
	// predecessors lists the operations that must succeed before the one at an index runs.
	predecessors map[int][]int
}

// planBatchOrder refuses a path that is written twice, or deleted before it is copied.
func planBatchOrder(writes []*Write) (batchOrder, error) {
	order := batchOrder{predecessors: map[int][]int{}}
	writers, readers := make(map[core.Path]int, len(writes)), map[core.Path][]int{}
	stageIndexes := make([]int, len(writes))
	for index, write := range writes {
		path := write.target.Path
		if _, isWritten := writers[path]; isWritten {
			return order, fmt.Errorf("%w: operation %d: path %.80q occurs twice", core.ErrInvalid, index+1, path)
		}
		predecessors := readers[path]
		if write.kind == wire.Copy {
			if writer, isWritten := writers[write.source]; isWritten {
				if writes[writer].kind == wire.Delete {
					return order, fmt.Errorf("%w: operation %d copies %.80q, which operation %d has deleted",
						core.ErrInvalid, index+1, write.source, writer+1)
				}
				predecessors = append(slices.Clip(predecessors), writer)
			}
			readers[write.source] = append(readers[write.source], index)
		}
		writers[path] = index
		for _, predecessor := range predecessors {
			stageIndexes[index] = max(stageIndexes[index], stageIndexes[predecessor]+1)
			order.predecessors[index] = predecessors
		}
		if stageIndexes[index] == len(order.stages) {
			order.stages = append(order.stages, nil)
		}
		order.stages[stageIndexes[index]] = append(order.stages[stageIndexes[index]], index)
	}
	return order, nil
}

// checkPredecessors returns the error of the operation at index if it must not run. A client repeats it together
// with a predecessor whose failure is transient.
func (o *batchOrder) checkPredecessors(writes []*Write, index int) (err error) {
	for _, predecessor := range o.predecessors[index] {
		switch failure := writes[predecessor].Err; {
		case failure == nil:
		case IsTransient(failure):
			err = fmt.Errorf("%w: operation %d must succeed first", core.ErrUnavailable, predecessor+1)
		case errors.Is(failure, core.ErrKeyExpired): // An earlier attempt may have applied both operations.
			return failure
		case errors.Is(failure, volume.ErrUnrecorded) && writes[index].kind == wire.Delete:
			// No record makes a delete's 424 final, so it needs a final refusal of the copy.
			err = cmp.Or(err, fmt.Errorf("operation %d must succeed first: %w", predecessor+1, failure))
		default:
			return fmt.Errorf("%w: operation %d must succeed first", core.ErrFailedDependency, predecessor+1)
		}
	}
	return err
}

// findCopiedRef returns the only version of its path that the operation at index may replace, or zero if no predecessor
// has copied that path. If the copies have read different or unknown versions, it returns a ref that no file has.
func (o *batchOrder) findCopiedRef(writes []*Write, index int) (copied core.RefID) {
	for _, predecessor := range o.predecessors[index] {
		write := writes[predecessor]
		if !write.isCopyOf(writes[index].target.Path) {
			continue
		}
		if write.SourceRef == (core.RefID{}) || copied != (core.RefID{}) && copied != write.SourceRef {
			return core.NewID[core.RefID]()
		}
		copied = write.SourceRef
	}
	return copied
}

// withholdPredecessors makes a client repeat an unfinished keyed write together with its failed predecessors, and with
// the copies of its path. Alone, it would depend neither on their success nor on the copied version.
func (o *batchOrder) withholdPredecessors(writes []*Write) {
	for index, write := range slices.Backward(writes) {
		if !write.isUnfinished() || write.target.Idempotency.Key == "" {
			continue
		}
		for _, predecessor := range o.predecessors[index] {
			switch earlier := writes[predecessor]; {
			case earlier.Err == nil && earlier.isCopyOf(write.target.Path):
				earlier.Err = fmt.Errorf("%w: repeat the copy together with operation %d", core.ErrOutcomeUnknown, index+1)
			case earlier.Err != nil && !earlier.isUnfinished():
				earlier.Err = fmt.Errorf("%w: repeat the operation together with operation %d (%s)",
					core.ErrUnavailable, index+1, earlier.Err.Error())
			}
		}
	}
}

// isUnfinished reports whether a client may send the write again.
func (w *Write) isUnfinished() bool {
	return w.Err != nil && (IsTransient(w.Err) || errors.Is(w.Err, core.ErrKeyExpired))
}

func (w *Write) isCopyOf(path core.Path) bool { return w.kind == wire.Copy && w.source == path }
