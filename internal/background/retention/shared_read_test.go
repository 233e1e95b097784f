package retention_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestConcurrentReadersOfAFileShareARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		reader := cluster.Nodes[2]
		setRule(t, reader, core.Policy{MaxAge: time.Minute, IsSinceRead: true})
		saveInOrder(t, reader, "file")
		time.Sleep(25 * time.Second)
		cluster.Network.SetFaults(rpctest.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 50 * time.Millisecond})
		start := time.Now()
		var readers errgroup.Group
		for range 2000 {
			readers.Go(func() error {
				_, err := reader.Volume.Stat(t.Context(), "file")
				return err
			})
		}
		require.NoError(t, readers.Wait())
		require.Less(t, time.Since(start), 1500*time.Millisecond)
		file, err := reader.Volume.Stat(volume.KeepLastRead(t.Context()), "file")
		require.NoError(t, err)
		require.WithinDuration(t, start, file.LastRead.Time(), 2*time.Second)
	})
}

func TestReadOfAFileWithAFutureLastUseIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, runAhead := startWithSkewedClocks(t)
		runAhead(func() { saveInOrder(t, member, "file") })
		setRule(t, member, core.Policy{MaxAge: time.Minute, IsSinceRead: true})
		time.Sleep(15 * time.Second)
		readPath(t, member, "file")
		require.NotZero(t, readPath(t, member, "file").LastRead)
		time.Sleep(2 * time.Minute)
		require.Equal(t, 1, countPaths(t, member, ""))
	})
}
