package multiraft

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// sendLargeBatch increments counters whose keys add up to byteCount. Each key occurs in two rows.
func (c *testCluster) sendLargeBatch(byteCount int) error {
	const keyLength = 32 << 10
	calls := make([]fsm.Call[codec.Empty, counter], byteCount/keyLength)
	for index := range calls {
		calls[index].Header = c.newHeader(formatKey(index) + shard.Key(strings.Repeat("x", keyLength)))
	}
	incrementCommand.CallBatch(c.Context(), c.router, calls)
	return cmp.Or(fsm.ListErrors(calls)...)
}

// The operations of several clients share a batch, so large ones must not fail the others.
func TestBatchMayExceedOneFrame(t *testing.T) {
	runCluster(t, 2, 2, func(c *testCluster) { require.NoError(c, c.sendLargeBatch(rpc.MaxFrameSize)) })
}

// A frozen shard whose rows exceeded one frame would never serve them again.
func TestMergeCompletesAfterALargeBatchBeforeTheFreeze(t *testing.T) {
	runCluster(t, 2, 2, func(c *testCluster) {
		const delay = 4 * time.Millisecond
		require.NoError(c, c.findLeader("").Split(c.Context(), "k"))
		c.incrementCounter("k", 1)
		right := c.findLeader("k")
		c.network.SetFaults(rpctest.Faults{MinDelay: delay})
		batchResult := make(chan error, 1)
		go func() { batchResult <- c.sendLargeBatch(rpc.MaxFrameSize / 2) }()
		time.Sleep(delay + delay/2) // the batch is proposed, and not applied
		require.NoError(c, right.MergeLeft(c.Context()))
		require.NoError(c, <-batchResult)
		c.requireCounter("k", 1)
	})
}
