package simulation

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

const blockSize = 256

// scenario holds the parameters of one seed. They vary widely, and each seed enables only some
// kinds of fault, because a bug that needs one kind repeated is hidden by a mixture of all.
type scenario struct {
	initialHostCount, clientCount, roundCount int
	roundDuration, thinkTime, faultInterval   time.Duration
	syncLatency                               time.Duration
	healthyNetwork                            rpctest.Faults
	// tunables makes in seconds what takes a production cluster hours and gigabytes.
	tunables node.Config
	faults   []fault
	paths    []core.Path
	contents [][]byte
}

func drawScenario() *scenario {
	s := &scenario{
		initialHostCount: choose(3, 3, 4, 4, 5, 6), clientCount: 2 + rand.IntN(4), roundCount: choose(1, 1, 2),
		roundDuration: drawDuration(5*time.Second, 12*time.Second), thinkTime: drawDuration(60*time.Millisecond, 600*time.Millisecond),
		faultInterval: drawDuration(500*time.Millisecond, 3*time.Second), syncLatency: drawDuration(500*time.Microsecond, 20*time.Millisecond),
		healthyNetwork: rpctest.Faults{MinDelay: 50 * time.Microsecond, MaxDelay: drawDuration(200*time.Microsecond, 8*time.Millisecond)},
		tunables:       drawTunables(),
	}
	for _, index := range rand.Perm(len(allFaults))[:2+rand.IntN(len(allFaults)-1)] {
		s.faults = append(s.faults, allFaults[index])
	}
	for index := range choose(2, 4, 12) {
		s.paths = append(s.paths, core.Path(fmt.Sprintf("build/%02d", index)))
	}
	for range choose(2, 4, 16) {
		content := make([]byte, choose(rand.IntN(2), 1+rand.IntN(blockSize), 1+rand.IntN(blockSize), blockSize*rand.IntN(4), rand.IntN(8*blockSize)))
		cryptorand.Read(content)
		s.contents = append(s.contents, content)
	}
	return s
}

func drawTunables() (c node.Config) {
	c.EpochInterval = drawDuration(150*time.Millisecond, 2*time.Second)
	c.DeadTimeout = choose(2*time.Second, 4*time.Second, time.Minute)
	c.HeartbeatFanout = choose(1, 2, 8)
	c.Balance = balance.Thresholds{
		SplitRows: choose[int64](3, 8, 1000), LargeClusterHosts: choose(5, 12),
		CheckInterval: drawDuration(300*time.Millisecond, 3*time.Second), LearnerTimeout: 5 * time.Second,
	}
	c.Database.CacheBytes, c.Database.MemTableBytes = 1<<20, choose[uint64](64<<10, 256<<10)
	c.Shard.ResultRetention, c.Shard.MaxLogBytes = choose(2*time.Second, time.Minute), choose(4<<10, 256<<10)
	c.Blob.BlockSize, c.Blob.SegmentSize, c.Blob.ReserveBytes, c.Blob.ScrubInterval = blockSize, 8*blockSize, 1<<20, choose(3*time.Second, time.Minute)
	c.Content.CacheBytes = choose[int64](0, 8<<10)
	c.Maintenance.ReclaimDelay, c.Maintenance.AuditInterval = choose(0, 0, time.Second), choose(4*time.Second, 24*time.Hour, 24*time.Hour)
	return c
}
