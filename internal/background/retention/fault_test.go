package retention_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestReadOfAnOldFileFailsIfItsRecordDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		reader := cluster.Nodes[2]
		setRule(t, reader, core.Policy{MaxAge: time.Minute, IsSinceRead: true})
		saveInOrder(t, reader, "file")
		time.Sleep(55 * time.Second)
		file, err := reader.Volume.Stat(volume.KeepLastRead(t.Context()), "file")
		require.NoError(t, err)

		// The partition begins between the two steps of a read.
		for _, address := range cluster.Addresses[:2] {
			cluster.Network.SetBlocked(cluster.Addresses[2], address, true)
		}
		err = reader.Volume.RecordRead(t.Context(), file)
		time.Sleep(25 * time.Second)
		require.Zero(t, countPaths(t, cluster.Nodes[0], ""), "the file expires within half an age of the read")
		require.ErrorIs(t, err, core.ErrUnavailable)
	})
}

func TestReadCountsAlthoughItsNodeIsCutOffAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		setRule(t, cluster.Nodes[0], core.Policy{MaxAge: time.Minute, IsSinceRead: true})
		saveInOrder(t, cluster.Nodes[0], "file")
		time.Sleep(25 * time.Second)
		readPath(t, cluster.Nodes[2], "file")
		for _, address := range cluster.Addresses[:2] {
			cluster.Network.SetBlocked(cluster.Addresses[2], address, true)
			cluster.Network.SetBlocked(address, cluster.Addresses[2], true)
		}
		time.Sleep(59 * time.Second)
		require.Equal(t, 1, countPaths(t, cluster.Nodes[0], ""))
	})
}

// startWithSkewedClocks returns a node of a cluster, and a function that runs action while all clocks are a year ahead.
func startWithSkewedClocks(t *testing.T) (*node.Node, func(action func())) {
	var skew atomic.Int64
	member := nodetest.Start(t, 3, func(config *node.Config) {
		config.Clock = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
	}).Nodes[1]
	time.Sleep(time.Minute) // A handover would start a new retention task.
	return member, func(action func()) {
		skew.Store(int64(365 * 24 * time.Hour))
		time.Sleep(15 * time.Second)
		action()
		skew.Store(0)
		time.Sleep(15 * time.Second)
	}
}

func TestWritesUnderAClockThatRanAheadDisplaceNoLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, runAhead := startWithSkewedClocks(t)
		runAhead(func() { saveInOrder(t, member, "1/app", "a") })
		saveInOrder(t, member, "2/app", "3/app", "b", "c")
		setRule(t, member, core.Policy{MaxAge: time.Second, KeepLastCount: 1})
		time.Sleep(15 * time.Second)
		require.Equal(t, []core.Path{"1/app", "3/app", "a", "c"}, listPaths(t, member, ""))
	})
}

func TestFilesExpireOnTimeAfterAllClocksRanAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, runAhead := startWithSkewedClocks(t)
		setRule(t, member, core.Policy{MaxAge: time.Minute})
		runAhead(func() {})
		saveInOrder(t, member, "file")
		time.Sleep(59 * time.Second)
		require.Equal(t, 1, countPaths(t, member, ""))
		time.Sleep(7 * time.Second)
		require.Zero(t, countPaths(t, member, ""))
	})
}
