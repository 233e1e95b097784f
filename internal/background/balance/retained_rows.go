package balance

import (
	"math"

	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// maxRetainedRowsPerOperation is a trashed link and the result of an idempotency key.
const maxRetainedRowsPerOperation = 2

// retainedRowCounter scans the retained rows of one shard only when they may have brought it above SplitRows. The
// scans therefore read a bounded number of rows for each operation, and none while the shard is idle.
type retainedRowCounter struct {
	// generation and operationCount are those of the last scan, which found rowCount rows.
	generation               uint64
	operationCount, rowCount int64
}

// adjustResize returns planned, which ignores the retained rows, with the split that they need and without a merge
// that they forbid. Both directions count them, so no half of a split merges back.
func (c *retainedRowCounter) adjustResize(
	leader *multiraft.Leader, planner *resizePlanner, m *measurement, planned resize,
) (resize, error) {
	if m.descriptor.Kind != shard.Namespace || planned.splitKey != "" || planned.splitsAtMedian {
		return planned, nil
	}
	if planned.mergesLeft {
		rowCount, err := leader.CountRetainedRows(planner.getMergeRows() + 1)
		if err != nil || rowCount <= planner.getMergeRows() {
			return planned, err
		}
	}
	maxGrowth := maxRetainedRowsPerOperation * (m.operationCount - c.operationCount)
	mayBeTooLarge := maxGrowth > planner.SplitRows/4 && m.rowCount+c.rowCount+maxGrowth > planner.SplitRows
	if c.generation == m.descriptor.Generation && !mayBeTooLarge {
		return resize{}, nil
	}
	rowCount, err := leader.CountRetainedRows(math.MaxInt64)
	var splitKey shard.Key
	if err == nil && m.rowCount+rowCount > planner.SplitRows {
		// A shard merges with up to getMergeRows rows of each sort.
		splitKey, err = leader.FindRetainedMedianKey(m.rowCount+rowCount, 2*planner.getMergeRows())
	}
	if err == nil && splitKey == "" { // A split that fails is planned again.
		*c = retainedRowCounter{m.descriptor.Generation, m.operationCount, rowCount}
	}
	return resize{splitKey: splitKey}, err
}
