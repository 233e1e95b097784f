package simulation

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

const blockSize = 256

// disturbance injects the faults of one round, whose load ends with the context.
type disturbance func(*simulation, context.Context)

// scenario holds the parameters of one seed. They vary widely, and each seed enables only some
// kinds of fault, because a bug that needs one kind repeated is hidden by a mixture of all.
type scenario struct {
	siteLayout
	initialHostCount, clientCount           int
	roundDuration, thinkTime, faultInterval time.Duration
	syncLatency                             time.Duration
	healthyNetwork                          rpctest.Faults
	// tunables makes in seconds what takes a production cluster hours and gigabytes.
	tunables          node.Config
	zones             []string
	rounds            []disturbance
	faults            []fault
	hasOperatorFaults bool
	paths             []core.Path
	// batchRate is the fraction of the clients' requests that are batches.
	batchRate float64
	// trashAge is zero in the seeds without policies.
	trashAge     time.Duration
	hasRetention bool
	// hasCache adds the client of cache.go.
	hasCache bool
	// hasForcedRecovery means that a round destroys a quorum.
	hasForcedRecovery bool
	// contents are those that the clients save. allContents also has those of stalled saves.
	contents    [][]byte
	allContents map[core.Fingerprint][]byte
}

func drawScenario() *scenario {
	s := &scenario{
		initialHostCount: choose(3, 3, 4, 4, 5, 6),
		clientCount:      2 + rand.IntN(4),
		roundDuration:    drawDuration(5*time.Second, 12*time.Second),
		thinkTime:        drawDuration(60*time.Millisecond, 600*time.Millisecond),
		faultInterval:    drawDuration(500*time.Millisecond, 3*time.Second),
		syncLatency:      drawDuration(500*time.Microsecond, 20*time.Millisecond),
		healthyNetwork: rpctest.Faults{
			MinDelay: 50 * time.Microsecond, MaxDelay: drawDuration(200*time.Microsecond, 8*time.Millisecond),
		},
		tunables:    drawTunables(),
		zones:       choose([]string{""}, []string{"zone-a", "zone-b", "zone-c"}[:choose(2, 3)]),
		rounds:      slices.Repeat([]disturbance{(*simulation).injectFaults}, choose(1, 1, 2)),
		allContents: map[core.Fingerprint][]byte{},
	}
	s.trashAge = choose(0, 0, 0, 3*time.Second, 24*time.Hour)
	s.hasOperatorFaults, s.batchRate = drawBool(0.6), choose(0, 0.1, 0.4)
	s.faults = drawFaults(s.hasOperatorFaults)
	if s.hasRetention = drawBool(0.3); s.hasRetention && drawBool(0.5) {
		clockJump := fault{"clock jump under a retention rule", onVictim(shiftClock)}
		s.faults = append(s.faults, slices.Repeat([]fault{clockJump}, len(s.faults))...) // half of all
	}
	s.hasCache = drawBool(0.2)
	if drawBool(0.15) { // A large cluster costs several times the CPU.
		s.initialHostCount = choose(8, 8, 8, 9, 7+rand.IntN(8))
		s.faults = append(s.faults, fault{"kill or power cut during an encoding", disturbEncoding}, pullStorm)
		s.faults = append(s.faults, fault{"failures during a coded upload", disturbCodedUpload})
		s.rounds[0] = (*simulation).injectFaultsBesideCodedUploads
	}
	if drawBool(0.3) {
		s.addBulkDisks()
	}
	hasIncident, needsOneDomain := true, false
	switch {
	case drawBool(0.06):
		s.rounds[rand.IntN(len(s.rounds))] = (*simulation).destroyQuorum
		s.hasForcedRecovery = true
	case drawBool(0.02):
		s.rounds[0], s.tunables.DeadTimeout = (*simulation).killNodeBesidePausingLeader, 15*time.Second
	case drawBool(0.065):
		s.rounds[0] = (*simulation).loseHostsAfterResizes
		s.hasForcedRecovery = true
	case drawBool(0.1):
		s.rounds[0], s.initialHostCount = (*simulation).restartBesideAbsentHosts, choose(4, 5, 6, 8, 8, 9)
		s.zones = choose(s.zones, []string{"zone-a", "zone-b", "zone-c"})
	case drawBool(0.08):
		s.rounds[0], s.initialHostCount, s.zones = (*simulation).stopAwaitedHosts, choose(8, 8, 11), []string{""}
		s.tunables.DeadTimeout, s.tunables.RepairDelay = 2*time.Second, time.Hour
		needsOneDomain = true
	default:
		hasIncident = false
	}
	if !needsOneDomain {
		s.drawSites(hasIncident)
	}
	if s.initialHostCount > balance.SmallClusterVoters && drawBool(0.2) {
		s.rounds = append(s.rounds, (*simulation).flapPartitions)
	}
	for index := range choose(2, 4, 12) {
		s.paths = append(s.paths, core.Path(fmt.Sprintf("build/%02d", index)))
	}
	for range choose(2, 4, 16) {
		smallSize := 1 + rand.IntN(choose(blockSize, blockSize, blockSize/8)) // Only the smallest links have a hint of replicas.
		size := choose(rand.IntN(2), smallSize, smallSize, blockSize*rand.IntN(4), rand.IntN(8*blockSize))
		s.contents = append(s.contents, s.createContent(size))
	}
	return s
}

func drawFaults(hasOperatorFaults bool) (enabled []fault) {
	candidates := infrastructureFaults
	if hasOperatorFaults {
		candidates = choose(operatorFaults, slices.Concat(infrastructureFaults, operatorFaults))
	}
	for _, index := range rand.Perm(len(candidates))[:2+rand.IntN(len(candidates)-1)] {
		enabled = append(enabled, candidates[index])
	}
	return enabled
}

func (s *scenario) createContent(size int) []byte {
	content := make([]byte, size)
	cryptorand.Read(content)
	compressibleFraction := choose(0, 0.5, 1)
	for block := range slices.Chunk(content, blockSize) {
		if len(block) >= blockSize/4 && drawBool(compressibleFraction) {
			clear(block[len(block)/3:])
		}
	}
	s.allContents[sha256.Sum256(content)] = content
	return content
}

// replacePaths makes the clients continue on paths that have never been written.
func (s *scenario) replacePaths() {
	for index := range s.paths {
		s.paths[index] += ".new"
	}
}

func drawTunables() (c node.Config) {
	c.EpochInterval = drawDuration(150*time.Millisecond, 2*time.Second)
	c.DeadTimeout = choose(2*time.Second, 4*time.Second, time.Minute)
	c.RepairDelay = choose(time.Second, 6*time.Second, time.Hour)
	c.HeartbeatFanout = choose(1, 2, 8)
	c.Balance = balance.Thresholds{
		SplitRows: choose[int64](3, 8, 1000), SplitRate: choose[float64](0, 0, 0, 64), LargeClusterHosts: choose(5, 8),
		CheckInterval: drawDuration(300*time.Millisecond, 3*time.Second), LearnerTimeout: 5 * time.Second,
	}
	c.Database.CacheBytes, c.Database.MemTableBytes = 1<<20, choose[uint64](64<<10, 256<<10)
	c.Shard.ResultRetention, c.Shard.MaxLogBytes = choose(2*time.Second, time.Minute), choose(4<<10, 256<<10)
	c.Shard.AreAllShardsHot = drawBool(0.5)
	c.Blob.BlockSize, c.Blob.SegmentSize, c.Blob.ReserveBytes = blockSize, 8*blockSize, 1<<20
	c.Blob.ScrubInterval = choose(3*time.Second, time.Minute)
	c.Content.CacheBytes, c.Content.DefersCompression = choose[int64](0, 8<<10, 8<<10, 8<<10), drawBool(0.25)
	c.Content.DefersCoding = drawBool(0.15)
	c.Maintenance.ReclaimDelay = choose(0, 0, time.Second)
	c.Maintenance.AuditInterval = choose(4*time.Second, 24*time.Hour, 24*time.Hour)
	c.Maintenance.AuditsPerScrub = 8
	return c
}
