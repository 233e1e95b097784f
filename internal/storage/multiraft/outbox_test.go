package multiraft

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestRowsOfAnAbsentNodeAreReadOnlyAfterAChange(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const absentNode, presentNode core.NodeID = 7, 8
		var hasReturned atomic.Bool
		var readCount, deliveredCount atomic.Int64
		isAbsent := func(node core.NodeID) bool { return node == absentNode && !hasReturned.Load() }
		task := NewNodeOutboxTask(nodeOutbox, func(_ context.Context, rows []fsm.Record[core.NodeID]) (isDone []bool) {
			for _, row := range rows {
				readCount.Add(1)
				if isDone = append(isDone, !isAbsent(row.Value)); !isAbsent(row.Value) {
					deliveredCount.Add(1)
				}
			}
			return isDone
		}, isAbsent)
		leader := c.findLeader("")
		leader.replica.store.group.Go(func() { task(leader.replica.ctx, leader) })
		enqueueRow := func(node core.NodeID) {
			_, err := enqueueNodeCommand.Call(c.Context(), c.router, fsm.Header{Key: shard.Key(node.String())}, &node)
			require.NoError(c, err)
			time.Sleep(time.Minute)
		}
		enqueueRow(absentNode)
		require.EqualValues(c, 1, readCount.Load())

		enqueueRow(presentNode)
		require.EqualValues(c, 1, deliveredCount.Load())
		require.EqualValues(c, 4, readCount.Load(), "one pass reads both rows, and the next the remaining one")

		hasReturned.Store(true)
		time.Sleep(time.Second)
		require.EqualValues(c, 2, deliveredCount.Load())
	})
}

func TestRowsOfAnAbsentNodeAreSeldomReadBesideOthers(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const absentNode, presentNode core.NodeID = 7, 8
		const absentRowCount, presentRowCount = 1000, 60
		var readCount, deliveredCount atomic.Int64
		task := NewNodeOutboxTask(nodeOutbox, func(_ context.Context, rows []fsm.Record[core.NodeID]) (isDone []bool) {
			for _, row := range rows {
				readCount.Add(1)
				if isDone = append(isDone, row.Value == presentNode); row.Value == presentNode {
					deliveredCount.Add(1)
				}
			}
			return isDone
		}, func(node core.NodeID) bool { return node == absentNode })
		enqueueRow := func(number int, node core.NodeID) {
			_, err := enqueueNodeCommand.Call(c.Context(), c.router, fsm.Header{Key: shard.Key(strconv.Itoa(number))}, &node)
			require.NoError(c, err)
		}
		for number := range absentRowCount {
			enqueueRow(number, absentNode)
		}
		leader := c.findLeader("")
		leader.replica.store.group.Go(func() { task(leader.replica.ctx, leader) })
		for number := range presentRowCount {
			enqueueRow(absentRowCount+number, presentNode)
			time.Sleep(time.Second)
		}
		time.Sleep(maxAbsentRowDelay)
		require.EqualValues(c, presentRowCount, deliveredCount.Load())
		require.Less(c, readCount.Load(), int64(10*absentRowCount))
	})
}

var (
	nodeOutbox         = fsm.NewOutbox[core.NodeID](shard.Namespace, fsm.OutboxTable+1)
	enqueueNodeCommand = fsm.NewCommand[core.NodeID, codec.Empty](shard.Namespace, 20)
)

func applyEnqueueNode(tx *fsm.Transaction, key shard.Key, node *core.NodeID) (codec.Empty, error) {
	nodeOutbox.Enqueue(tx, key, [16]byte{}, node)
	return codec.Empty{}, nil
}
