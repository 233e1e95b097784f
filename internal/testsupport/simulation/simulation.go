// Package simulation runs a cluster of whole nodes on a simulated network, disks and clock, injects
// faults under load, and checks the promises of docs/internals/architecture.md.
//
// It needs the runtime of package scheduler, under which a seed determines everything. Only one
// goroutine runs at a time, and those of this package give way only when they block, so they share
// state without locks. See docs/internals/simulation.md.
package simulation

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"hash"
	"hash/crc32"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

type simulation struct {
	*scenario
	round
	upgradeProgress
	treeWorkload
	stripeWorkload
	network   *rpctest.Network
	instances []*instance
	rootToken auth.Token
	cluster   core.ClusterID
	recorder  history.Recorder
	logger    *slog.Logger
	start     time.Time
	// trace hashes every request and message in the order of delivery.
	trace hash.Hash32
	// steps receives an instance at each of its calls and fsyncs, while a fault waits for one.
	steps chan *instance
	// syncTriggers are the faults that wait for an fsync of a blob store.
	syncTriggers []syncTrigger
	// histories holds what the replicas of each shard have done so far.
	histories map[shard.ID]*raftHistory

	// removalRequests holds the nodes whose removal was requested, and removedNodes those for which it
	// was acknowledged.
	removalRequests       map[core.NodeID]bool
	removedNodes          []core.NodeID
	nameCounts            map[string]int
	joinCount, writeCount int
	hasClockJumped        bool
	// hasLostIndexRows limits loseIndexRows to once in a seed.
	hasLostIndexRows bool
	// twoHostsLostAt is when two hosts, neither of which need be the victim, were last destroyed.
	twoHostsLostAt time.Time
}

// round holds what the faults have done since the cluster last converged.
type round struct {
	// victim is the one instance whose disk and clock may be damaged.
	victim *instance
	// lastLossAt is when the victim last lost durable writes.
	lastLossAt  time.Time
	hasBitRot   bool
	hasLostNode bool
	// overloadEnd is the time until which all leaders report an overload.
	overloadEnd time.Time
	// spareHostCount keeps three of the round's first hosts, because two survive no lost disk.
	spareHostCount int
	drainedNodes   []core.NodeID
	// mayHaveLostData is set once more disks were destroyed than the promises cover.
	mayHaveLostData bool
	// hasAbandonedRanges is set once the operator has given up a range that had no surviving copy.
	hasAbandonedRanges bool
}

// Run simulates one seed, prints the verdict as the last line and exits the program.
func Run(seed uint64, logLevel slog.Level) {
	digest := sha256.Sum256(fmt.Append(nil, seed))
	cryptorand.Reader = rand.NewChaCha8(digest)
	preemptionPercent := []uint32{0, 1, 10}[digest[0]%3]
	scheduler.RunBubble(rand.NewPCG(seed, 0).Uint64(), preemptionPercent, func() {
		s := &simulation{
			scenario: drawScenario(), network: rpctest.NewNetwork(seed), rootToken: node.NewRootToken(),
			trace: crc32.NewIEEE(), start: time.Now(), steps: make(chan *instance),
			removalRequests: map[core.NodeID]bool{}, nameCounts: map[string]int{},
			histories: map[shard.ID]*raftHistory{},
			logger:    slog.New(logHandler{slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: logLevel})}),
		}
		s.drawInitialVersion()
		s.drawTreeWorkload()
		s.hasStripes = drawBool(0.5)
		s.createCluster()
		for _, disturb := range s.rounds {
			s.runRound(disturb)
		}
		s.destroyTwoHosts()
		s.checkEverythingIsReclaimed()
		fmt.Printf("passed: %d operations in %s, trace %08x%08x\n",
			len(s.recorder.ListOperations()), time.Since(s.start).Round(time.Second), s.trace.Sum32(), rand.Uint32())
		os.Exit(0)
	})
}

// logHandler keeps the log level from changing the run.
type logHandler struct{ slog.Handler }

func (h logHandler) Handle(ctx context.Context, record slog.Record) (err error) {
	scheduler.RunUnobserved(func() { err = h.Handler.Handle(ctx, record) })
	return err
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{h.Handler.WithAttrs(attributes)}
}

func (s *simulation) reportViolation(format string, args ...any) {
	fmt.Printf("violation: %s (at %s)\n", fmt.Sprintf(format, args...), time.Since(s.start))
	os.Exit(1)
}

// reportLoss is reportViolation for the promises that a destroyed quorum voids.
func (s *simulation) reportLoss(format string, args ...any) {
	if !s.mayHaveLostData {
		s.reportViolation(format, args...)
	}
}

// recordMark reports that the run has reached something that the simulation is meant to cover.
func recordMark(name string) { fmt.Println("mark:", name) }

func (s *simulation) createCluster() {
	s.network.SetFaults(s.healthyNetwork)
	s.network.SetLinkDelay(s.getLinkDelay)
	for range s.initialHostCount {
		s.addInstance(s.allocateName("address"), newDisk())
	}
	initialize := func(ctx context.Context, n *node.Node) error { return n.Init(ctx, s.rootToken) }
	s.waitUntil("the cluster is created", func() error { return s.instances[0].callNode(initialize) })
	s.cluster = s.instances[0].getNode().Endpoint.Cluster()
	s.waitUntil("the cluster is ready", s.checkReadiness)
	s.waitUntil("the trash is created", func() error { return s.callAnyNode(s.createTrash) })
}

// runRound runs clients under faults, and then requires that the cluster repairs itself.
func (s *simulation) runRound(disturb disturbance) {
	hostCount, _ := countDomains(s.instances)
	s.round = round{victim: choose(s.instances...), spareHostCount: hostCount - 3, lastLossAt: s.lastLossAt}
	if leader := s.findLeader(shard.Namespace, retainedPrefix); s.hasRetention && leader != nil && drawBool(0.5) {
		s.victim = leader // Only the victim's clock jumps.
	}
	if drawBool(0.2) {
		s.overloadEnd = time.Now().Add(s.roundDuration)
	}
	s.logger.Info("round starts", "victim", s.victim.name)
	retained, cache := s.startRetentionClient(), s.startCacheClient()
	if s.hasStripes && drawBool(0.5) {
		s.stripeClientPaths(retained)
	}
	s.victim.disk.saveImage()
	ctx, cancel := context.WithTimeout(context.Background(), s.roundDuration)
	defer cancel()
	var activities sync.WaitGroup
	for range s.clientCount {
		activities.Go(func() { s.runClient(ctx) })
	}
	activities.Go(func() { s.runPolicyClient(ctx) })
	activities.Go(func() { s.runTreeClients(ctx) })
	activities.Go(func() { retained.runRequests(ctx) })
	activities.Go(func() { cache.runRequests(ctx) })
	activities.Go(func() { s.runStripeClient(ctx, retained) })
	activities.Go(func() { s.linkFreshContents(ctx) })
	activities.Go(func() { s.monitorInvariants(ctx) })
	activities.Go(func() { s.finalizeDuringRound(ctx) })
	activities.Go(func() { disturb(s, ctx) })
	activities.Wait()

	s.logger.Info("faults have ended")
	s.waitForConvergence()
	s.completeFinalization()
	s.readAllPaths()
	s.waitUntil("each link is where its path leads", func() error { return s.callAnyNode(checkStripes) })
	s.checkAllTrees()
	retained.checkDeletes()
	retained.checkDeletes()
	cache.runAfterFaults()
	if s.mayHaveLostData {
		s.growingPaths = nil
		s.checkRecoveredTrees()
		s.replacePaths() // All promises hold again, but the histories of the old paths have gaps.
	}
	s.checkHistory()
}

func (s *simulation) readAllPaths() {
	for _, path := range slices.Concat(s.paths, s.growingPaths) {
		s.waitUntil("every path is readable", func() error { return s.getFile(path) })
	}
}

func (s *simulation) checkHistory() {
	operations := slices.DeleteFunc(s.recorder.ListOperations(), func(operation history.Operation) bool {
		path := core.Path(operation.Path)
		return !slices.Contains(s.paths, path) && !slices.Contains(s.treePaths, path) && !slices.Contains(s.growingPaths, path)
	})
	if err := history.CheckLinearizability(operations); err != nil {
		s.reportViolation("%v", err)
	}
}

func choose[T any](options ...T) T { return options[rand.IntN(len(options))] }

func drawBool(probability float64) bool { return rand.Float64() < probability }

// drawDuration is log-uniform, so that every order of magnitude is equally likely.
func drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), rand.Float64()))
}
