package node_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// Only the first three nodes are join addresses.
func TestConcurrentInitCreatesOneCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.StartEmpty(t, 5)
		cluster.Network.SetFaults(rpctest.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 6 * time.Millisecond})
		var successCount atomic.Int64
		var calls sync.WaitGroup
		for _, member := range cluster.Nodes {
			calls.Go(func() {
				if err := member.Init(t.Context(), node.NewRootToken()); err == nil {
					successCount.Add(1)
				} else {
					assert.ErrorIs(t, err, core.ErrPrecondition)
				}
			})
		}
		calls.Wait()
		cluster.Network.SetFaults(rpctest.Faults{})
		time.Sleep(time.Second) // delayed messages arrive
		require.EqualValues(t, 1, successCount.Load())
	})
}

func TestInitOfAMemberIsRefusedWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		stopNodes(cluster, 1, 2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, cluster.Nodes[0].Init(ctx, node.NewRootToken()), core.ErrPrecondition)
	})
}
