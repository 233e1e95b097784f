package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

// fault breaks something. When it returns, every instance has a running process. Faults overlap.
type fault struct {
	name   string
	inject func(target *instance)
}

// infrastructureFaults happen in a cluster that is operated correctly.
var infrastructureFaults = []fault{
	{"kill", func(i *instance) { i.restartAfter(i.killProcess) }},
	{"power cut", func(i *instance) {
		cyclePower(i.selectInstances(func(other *instance) bool { return other.machine == i.machine }))
	}},
	{"power cut of all hosts", func(i *instance) { cyclePower(i.instances) }},
	{"power cut at an fsync of a blob store", atBlobSync(func(i *instance) { i.restartAfter(i.cutPower) })},
	{"kill at an fsync of a blob store, then a power cut", atBlobSync(cutPowerAfterRestart)},
	{"graceful restart", restartGracefully},
	{"pause", func(i *instance) { i.pauseProcess(choose(drawFaultDuration(), drawFaultDuration(), 11*time.Second)) }},
	{"brief pauses", pauseBriefly},
	{"repeated pauses of the control leader", pauseControlLeaderRepeatedly},
	{"reads routed to a deposed leader", readFromDeposedLeader},
	{"saves stalled across a fence and a split", splitDuringSaves},
	{"saves stalled until their keys expire", retryDuringSaves},
	{"saves stalled across a reclamation", reclaimDuringSaves},
	{"concurrent moves of two replicas", moveReplicasConcurrently},
	{"reads stalled across a reclamation", overwriteDuringReads},
	{"failure of a claim's holder", failClaimHolder},
	{"failure of a claim's holder", failClaimHolder},
	pullStorm, pullStorm,
	{"duplicate save beside unreachable fragments", inLargeCluster(isolateFragmentsBeforeDuplicate)},
	{"kill before the listing of a third replica", inLargeCluster(killDuringSaves)},
	{"partition", partitionNetwork},
	flappingPartition,
	{"lossy network", degradeNetwork},
	{"stalled disk", func(i *instance) { holdUntil(&i.disk.stalledUntil) }},
	{"slow disk", slowDownDisk},
	{"slow disk", slowDownDisk}, // twice, because few last until a verdict and its recovery
	{"full disk", func(i *instance) { holdUntil(&i.disk.fullUntil) }},
	{"failed fsync", failNextSync},
	{"failed fsync of a blob store", atBlobSync(failNextSync)},
	{"clock jump", onVictim(shiftClock)},
	{"old disk", onVictim(restoreAnyImage)},
	{"old disk beside a lagging host", restoreImageBesideLaggingHost},
	{"old disk beside an isolated leader", onVictim(restoreImageBesideIsolatedLeader)},
	{"old disk, then duplicate saves", onVictim(restoreImageBeforeDuplicates)},
	{"empty disk", asNodeLoss(func(i *instance) { i.restartAfter(i.eraseDisk) })},
	{"bit rot", onVictim(corruptBlobs)},
	{"bit rot, then a duplicate save", onVictim(corruptBlobBeforeDuplicate)},
	{"join", func(i *instance) { i.joinHost(i.allocateName("address")) }},
	{"drain", drainNode},
}

// injectFaults starts faults until ctx ends, and waits for them.
func (s *simulation) injectFaults(ctx context.Context) {
	var running sync.WaitGroup
	for core.Sleep(ctx, rand.N(2*s.faultInterval)) {
		// Waiting for some calls and fsyncs lands the fault in the middle of an operation.
		target, chosen := choose(s.instances...), choose(s.faults...)
		for range rand.IntN(30) {
			select {
			case target = <-s.steps:
			case <-ctx.Done():
			}
		}
		s.logger.Info("injecting fault", "fault", chosen.name, "target", target.name)
		recordMark("fault: " + chosen.name)
		running.Go(func() { chosen.inject(target) })
	}
	running.Wait()
}

// onVictim directs a fault to the round's victim.
func onVictim(inject func(victim *instance)) func(*instance) {
	return func(target *instance) {
		if target.victim.mayLoseDisk() {
			inject(target.victim)
		}
	}
}

// inLargeCluster skips a fault unless content gets three replicas or a code.
func inLargeCluster(inject func(*instance)) func(*instance) {
	return func(target *instance) {
		if hostCount, _ := countDomains(target.instances); hostCount >= largeClusterHostCount {
			inject(target)
		}
	}
}

// asNodeLoss is onVictim for a fault that can destroy a node ID.
func asNodeLoss(inject func(victim *instance)) func(*instance) {
	return onVictim(func(victim *instance) {
		if victim.reserveNodeLoss() {
			inject(victim)
		}
	})
}

// reserveNodeLoss permits one lost node in a round. Without operator faults it permits more: each then
// has the host and the address of the last, and so replaces it in every shard.
func (s *simulation) reserveNodeLoss() bool {
	isPermitted := !s.hasLostNode || !s.hasOperatorFaults
	s.hasLostNode = true
	return isPermitted
}

// mayLoseDisk keeps the faults within the promise of one lost or rolled-back disk at a time.
func (i *instance) mayLoseDisk() bool {
	return i == i.victim && i.twin == nil && i.unmountedDisk == nil && !i.isDiscarded()
}

// runOnEach runs action concurrently for all instances, and waits.
func runOnEach(instances []*instance, action func(*instance)) {
	var running sync.WaitGroup
	for _, i := range instances {
		running.Go(func() { action(i) })
	}
	running.Wait()
}

func drawFaultDuration() time.Duration { return drawDuration(50*time.Millisecond, 8*time.Second) }

func holdUntil(deadline *time.Time) {
	*deadline = time.Now().Add(drawFaultDuration())
	time.Sleep(time.Until(*deadline))
}

func setTemporarily[T any](field *T, value T) {
	*field = value
	time.Sleep(drawFaultDuration())
	*field = *new(T)
}

func (i *instance) startAfterDelay() {
	time.Sleep(drawFaultDuration())
	i.startProcess()
}

func (i *instance) restartAfter(stop func()) {
	stop()
	i.startAfterDelay()
}

func cyclePower(instances []*instance) {
	runOnEach(instances, func(i *instance) { i.restartAfter(i.cutPower) })
}

func restartGracefully(i *instance) {
	p := i.process
	if p == nil || p.isClosing {
		return
	}
	// As after SIGTERM, a process that takes too long is killed.
	p.isClosing = true
	_ = i.callNode(func(ctx context.Context, n *node.Node) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		time.Sleep(time.Millisecond) // for the checks in progress
		n.Drain(ctx)
		return n.Close()
	})
	i.restartAfter(i.killProcess)
}

func (i *instance) pauseProcess(duration time.Duration) {
	if p := i.process; p != nil {
		i.logger.Info("process paused", "at", i.name, "duration", duration)
		p.IsStopped = true
		time.Sleep(duration)
		p.IsStopped = p != i.process
		scheduler.ResumeProcesses()
	}
}

// pauseBriefly makes peers find a process silent that resumes during their reaction.
func pauseBriefly(i *instance) {
	for range 5 {
		i.pauseProcess(drawDuration(80*time.Millisecond, 400*time.Millisecond))
		time.Sleep(drawDuration(10*time.Millisecond, time.Second))
	}
}

func slowDownDisk(i *instance) {
	i.disk.slowUntil = time.Now().Add(3*time.Second + drawFaultDuration())
	time.Sleep(time.Until(i.disk.slowUntil))
}

func pauseControlLeaderRepeatedly(i *instance) {
	for range 3 {
		i.pauseControlLeader(drawDuration(700*time.Millisecond, 2*time.Second))
		time.Sleep(drawDuration(200*time.Millisecond, 2*time.Second))
	}
}

// readFromDeposedLeader pauses a namespace leader and a coordinator while the other nodes elect a leader and
// overwrite paths. Both resume in a partition, where the coordinator still routes its reads to the old leader.
func readFromDeposedLeader(i *instance) {
	const pauseDuration, readDuration, maxPathCount = 3 * time.Second, 200 * time.Millisecond, 4
	leaders := i.selectLeaders(shard.Namespace)
	if len(leaders) == 0 {
		return
	}
	leader, paths := choose(leaders...), i.paths[:min(len(i.paths), maxPathCount)]
	others := i.shuffleOthers(leader)
	reader, writer := others[0], others[len(others)-1]
	var running sync.WaitGroup
	running.Go(func() { i.isolateInstances("both", 1, pauseDuration+readDuration, leader, reader) })
	for _, path := range paths {
		running.Go(func() { i.sendSaveTo(context.Background(), writer, i.beginSave(path, i.createContent(0))) })
	}
	runOnEach([]*instance{leader, reader}, func(paused *instance) { paused.pauseProcess(pauseDuration) })
	for _, path := range paths {
		statFile := func(ctx context.Context, n *node.Node) (core.File, error) { return n.Volume.Stat(ctx, path) }
		running.Go(func() { _ = i.runReadOn(reader, path, statFile) }) // The history holds the outcome.
	}
	running.Wait()
}

// shiftClock spares a machine with two nodes, which could be a majority of a shard's voters.
func shiftClock(i *instance) {
	if !i.sharesHost() {
		offset := drawDuration(time.Second, 1000*time.Hour)
		i.hasClockJumped = true
		setTemporarily(&i.machine.clockOffset, choose(offset, -offset))
	}
}

// partitionNetwork cuts off target and perhaps another instance: in one direction or both, and on all
// routes or some.
func partitionNetwork(target *instance) {
	direction, second := choose("both", "both", "in", "out"), choose(target, choose(target.instances...))
	target.isolateInstances(direction, choose(1, 1, 0.5), drawFaultDuration(), target, second)
}

// isolateInstances blocks the given fraction of the routes between the isolated addresses and the rest.
func (s *simulation) isolateInstances(direction string, fraction float64, period time.Duration, isolated ...*instance) {
	defer s.blockRoutes(direction, fraction, isolated)()
	time.Sleep(period)
}

func (s *simulation) blockRoutes(direction string, fraction float64, isolated []*instance) (unblock func()) {
	var routes [][2]string
	for _, inside := range isolated {
		for _, outside := range s.instances {
			if slices.Contains(isolated, outside) || !drawBool(fraction) {
				continue
			}
			if direction != "in" {
				routes = append(routes, [2]string{inside.address, outside.address})
			}
			if direction != "out" {
				routes = append(routes, [2]string{outside.address, inside.address})
			}
		}
	}
	setBlocked := func(isBlocked bool) {
		s.logger.Info("routes changed", "routes", routes, "is_blocked", isBlocked)
		for _, route := range routes {
			s.network.SetBlocked(route[0], route[1], isBlocked)
		}
	}
	setBlocked(true)
	return func() { setBlocked(false) }
}

func degradeNetwork(i *instance) {
	faults := i.healthyNetwork
	faults.LossRate, faults.DuplicationRate = choose(0, 0.01, 0.1), choose(0, 0.1, 0.5)
	faults.LongDelayRate, faults.LongDelay = choose(0.01, 0.05, 0.2), drawDuration(100*time.Millisecond, 6*time.Second)
	i.network.SetFaults(faults)
	time.Sleep(time.Second + drawFaultDuration())
	i.network.SetFaults(i.healthyNetwork)
}

func restoreAnyImage(i *instance) {
	i.disk.saveImage()
	time.Sleep(drawFaultDuration() / 2)
	if len(i.disk.images) > 0 {
		i.restoreImage(choose(i.disk.images...))
		i.startAfterDelay()
	}
}

// restoreImageBesideLaggingHost leaves two hosts together that both lack acknowledged writes.
func restoreImageBesideLaggingHost(lagging *instance) {
	victim := lagging.victim
	image := victim.disk.saveImage()
	lagging.isolateInstances("both", 1, drawDuration(500*time.Millisecond, 3*time.Second), lagging)
	victim.restoreImage(image)
	var restart sync.WaitGroup
	restart.Go(victim.startAfterDelay)
	lagging.isolateInstances("both", 1, 4*time.Second, lagging, victim)
	restart.Wait()
}

// restoreImageBesideIsolatedLeader makes one of 5 voters forget an acknowledgement that the leader still
// counts, and recover without that leader. One other voter then completes the leader's majority. All
// that takes less than an election timeout.
func restoreImageBesideIsolatedLeader(victim *instance) {
	const phaseDuration = 200 * time.Millisecond
	leaders := slices.DeleteFunc(victim.selectLeaders(shard.Namespace), func(i *instance) bool { return i == victim })
	if len(leaders) == 0 {
		return
	}
	leader, image := choose(leaders...), victim.disk.saveImage()
	for _, path := range victim.paths {
		go leader.deleteFileOnce(path)
	}
	victim.isolateInstances("both", 1, phaseDuration/2, leader, victim)
	victim.restoreImage(image)
	victim.startProcess()
	victim.isolateInstances("both", 1, phaseDuration, leader)
	victim.isolateInstances("both", 1, 3*time.Second, leader, victim.shuffleOthers(leader, victim)[0])
}

// restoreImageBeforeDuplicates saves contents again just after victim has lost its replicas of them, while the
// index still lists those. All saves create paths through one coordinator, which has cached their entries.
func restoreImageBeforeDuplicates(victim *instance) {
	const contentCount = 3
	var contents [contentCount][]byte
	for index := range contents {
		contents[index] = victim.createContent(1 + rand.IntN(blockSize))
	}
	coordinator, image := victim.shuffleOthers(victim)[0], victim.disk.saveImage()
	saveToNewPaths := func() {
		var running sync.WaitGroup
		for _, content := range contents {
			sent := victim.beginSave(core.Path(victim.allocateName("build/new")), content)
			running.Go(func() { victim.sendSaveTo(context.Background(), coordinator, sent) })
		}
		running.Wait()
	}
	saveToNewPaths()
	victim.restoreImage(image)
	var restart sync.WaitGroup
	restart.Go(choose(victim.startProcess, victim.startAfterDelay))
	// checkDurability excuses a loss unless it precedes the start of the save.
	time.Sleep(drawDuration(time.Millisecond, 200*time.Millisecond))
	saveToNewPaths()
	restart.Wait()
}

// restoreImage kills the process and rolls its disk back, unless image was discarded with its disk.
func (i *instance) restoreImage(image *vfs.MemFS) {
	if index := slices.Index(i.disk.images, image); index >= 0 && i.mayLoseDisk() {
		i.logger.Info("disk rolled back", "at", i.name)
		i.killProcess()
		i.disk.files, i.disk.images = image.CrashClone(vfs.CrashCloneCfg{}), i.disk.images[:index+1]
		i.lastLossAt = time.Now()
	}
}

// eraseDisk kills the process and gives the instance an empty disk.
func (i *instance) eraseDisk() {
	i.logger.Info("disk erased", "at", i.name)
	i.killProcess()
	i.disk, i.lastLossAt = newDisk(), time.Now()
}

func corruptBlobs(i *instance) {
	for _, path := range i.disk.listBlobFiles() {
		if drawBool(0.5) {
			i.disk.flipBit(path)
			i.hasBitRot = true
		}
	}
}
