package multiraft

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestQueueAddsConcurrencyWhenBehind(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		calls := make([]fsm.Call[codec.Empty, counter], 10*queueBatchSize)
		for index := range calls {
			calls[index].Key = shard.Key(fmt.Sprint(index))
		}
		incrementCommand.CallBatch(c.Context(), c.router, calls)
		// A concurrent pass runs 1, 2, 3 and 4 batches in successive seconds.
		for isSerial, expected := range map[bool]time.Duration{true: 10 * time.Second, false: 4 * time.Second} {
			var rowCount atomic.Int64
			leader := c.findLeader("")
			start := time.Now()
			Queue[shard.Key]{
				Table: counterTable, IsSerial: isSerial,
				Decode: func(_ *fsm.Reader, row fsm.Row, _ []byte) shard.Key { return row.Key },
				Process: func(_ context.Context, keys []shard.Key) {
					time.Sleep(time.Second)
					rowCount.Add(int64(len(keys)))
				},
			}.RunPass(c.Context(), leader)
			require.EqualValues(c, len(calls), rowCount.Load())
			require.Equal(c, expected, time.Since(start))
		}
	})
}

// startQueue runs a task for table on leader, which counts its passes and the rows that they find.
func (c *testCluster) startQueue(leader *Leader, table fsm.Table) (passCount, rowCount *atomic.Int64) {
	passCount, rowCount = new(atomic.Int64), new(atomic.Int64)
	queue := Queue[struct{}]{
		Table:      table,
		Decode:     func(*fsm.Reader, fsm.Row, []byte) (row struct{}) { return row },
		Process:    func(_ context.Context, rows []struct{}) { rowCount.Add(int64(len(rows))) },
		FinishPass: func() { passCount.Add(1) },
	}
	leader.replica.store.group.Go(func() { queue.Run(leader.replica.ctx, leader) })
	time.Sleep(2 * maxQueueInterval)
	return passCount, rowCount
}

func TestEmptyQueueWakesOnlyForItsOwnTable(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const unusedTable fsm.Table = 47
		otherPassCount, _ := c.startQueue(c.findLeader(""), unusedTable)
		_, rowCount := c.startQueue(c.findLeader(""), counterTable)
		c.incrementCounter("a", 1)
		time.Sleep(2 * maxQueueInterval)
		require.EqualValues(c, 1, otherPassCount.Load())
		require.Positive(c, rowCount.Load())
	})
}

func TestEmptyQueueFindsTheRowsOfAMerge(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		require.NoError(c, c.findLeader("").Split(c.Context(), "k"))
		c.incrementCounter("k", 1)
		_, rowCount := c.startQueue(c.findLeader(""), counterTable)
		require.Zero(c, rowCount.Load())
		require.NoError(c, c.findLeader("k").MergeLeft(c.Context()))
		c.waitUntil("the queue has found the merged row", func() bool { return rowCount.Load() > 0 })
	})
}

// iteratorRecorder keeps the last iterator that it has opened.
type iteratorRecorder struct {
	pebble.Reader
	iterator *pebble.Iterator
}

func (r *iteratorRecorder) NewIter(options *pebble.IterOptions) (_ *pebble.Iterator, err error) {
	r.iterator, err = r.Reader.NewIter(options)
	return r.iterator, err
}

func TestScanCrossesOnlyOwnTombstonesOnce(t *testing.T) {
	const tombstoneCount = 100
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	descriptor := shard.Descriptor{Kind: shard.Namespace, Start: "b"}
	tx := fsm.NewStoreWrite(db)
	makeKey := func(key string) []byte {
		return (&fsm.Row{Table: counterTable, Key: shard.Key(key)}).AppendKey(nil, shard.Namespace)
	}
	for index := range tombstoneCount {
		tx.RecordError(tx.Batch.Delete(makeKey(fmt.Sprint("a", index)), nil))
		tx.RecordError(tx.Batch.Delete(makeKey(fmt.Sprint("b", index)), nil))
	}
	tx.SetRaw(makeKey("c"), &codec.Empty{})
	require.NoError(t, tx.Commit(pebble.NoSync))

	source := &iteratorRecorder{Reader: db}
	var visitedCount uint64
	for range fsm.NewStoredReader(source, &descriptor).Scan(fsm.Row{Table: counterTable}) {
		visitedCount = source.iterator.Stats().InternalStats.PointCount
	}
	require.InDelta(t, tombstoneCount, visitedCount, 10)
}
