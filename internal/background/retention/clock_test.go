package retention_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// startWithClockOffsets returns a cluster, and for each of its nodes the offset of its clock in nanoseconds.
func startWithClockOffsets(t *testing.T, nodeCount int, options ...nodetest.Option) (*nodetest.Cluster, []*atomic.Int64) {
	var offsets []*atomic.Int64
	cluster := nodetest.Start(t, nodeCount, append(options, func(config *node.Config) {
		offset := new(atomic.Int64)
		offsets = append(offsets, offset)
		config.Clock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	})...)
	return cluster, offsets
}

// All clocks were ahead. One is corrected and one voter stops, so that nothing shows which of the other two is right.
func TestUncertainTimeOfAWriteOnlyKeepsMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lead = 30 * time.Second
		cluster, offsets := startWithClockOffsets(t, 3)
		for _, offset := range offsets {
			offset.Store(int64(lead))
		}
		time.Sleep(time.Minute)
		cluster.StopNode(2)
		offsets[1].Store(0)
		time.Sleep(time.Minute)
		start := time.Now()
		saveInOrder(t, cluster.Nodes[0], "file")
		file := readPath(t, cluster.Nodes[0], "file")
		require.WithinDuration(t, start, file.GetCreated().Time(), time.Second)
		require.WithinDuration(t, start.Add(lead), file.GetLastWrite().Time(), time.Second)
		require.Greater(t, file.Modified, core.NewTimestamp(start.Add(lead/2)), "the ordering time is the wrong one")
	})
}
