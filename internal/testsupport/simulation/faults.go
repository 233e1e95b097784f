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
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

const maxHostCount = 7

// fault breaks something, and repairs it before it returns. Faults overlap.
type fault struct {
	name   string
	inject func(target *host)
}

var allFaults = []fault{
	{"kill", func(h *host) { h.restartAfter(h.killProcess) }},
	{"power cut", func(h *host) { h.restartAfter(h.cutPower) }},
	{"power cut of all hosts", cutAllPower},
	{"graceful restart", restartGracefully},
	{"pause", pauseProcess},
	{"partition", partitionNetwork},
	{"lossy network", degradeNetwork},
	{"stalled disk", func(h *host) { holdUntil(&h.stalledUntil) }},
	{"full disk", func(h *host) { holdUntil(&h.fullUntil) }},
	{"failed fsync", func(h *host) { setTemporarily(&h.failsNextSync, true) }},
	{"clock jump", func(h *host) {
		offset := drawDuration(time.Second, 1000*time.Hour)
		setTemporarily(&h.victim.clockOffset, choose(offset, -offset))
	}},
	{"old disk", restoreAnyImage},
	{"old disk beside a lagging host", restoreImageBesideLaggingHost},
	{"empty disk", func(h *host) { h.victim.replaceDisk(vfs.NewCrashableMem(), nil) }},
	{"bit rot", func(h *host) { h.victim.corruptBlobs() }},
	{"join", joinHost},
	{"drain", drainHost},
}

// injectFaults starts faults until ctx ends, and returns when all are repaired.
func (s *simulation) injectFaults(ctx context.Context) {
	var running sync.WaitGroup
	for core.Sleep(ctx, rand.N(2*s.faultInterval)) {
		// Waiting for some calls and fsyncs lands the fault in the middle of an operation.
		target, chosen := choose(s.hosts...), choose(s.faults...)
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

func (h *host) restartAfter(stop func()) {
	stop()
	time.Sleep(drawFaultDuration())
	h.startProcess()
}

func cutAllPower(target *host) {
	var restarts sync.WaitGroup
	for _, h := range target.hosts {
		restarts.Go(func() { h.restartAfter(h.cutPower) })
	}
	restarts.Wait()
}

func restartGracefully(h *host) {
	p := h.process
	if p == nil || p.isClosing {
		return
	}
	// As after SIGTERM, a process that takes too long is killed.
	_ = h.callNode(func(ctx context.Context, n *node.Node) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		p.isClosing = true
		time.Sleep(time.Millisecond) // for the checks in progress
		n.Drain(ctx)
		return n.Close()
	})
	h.restartAfter(h.killProcess)
}

func pauseProcess(h *host) {
	if p := h.process; p != nil {
		p.IsStopped = true
		time.Sleep(choose(drawFaultDuration(), drawFaultDuration(), 11*time.Second))
		p.IsStopped = p != h.process
		scheduler.ResumeProcesses()
	}
}

// partitionNetwork cuts off target and perhaps other hosts: in one direction or both, and on all
// routes or some.
func partitionNetwork(target *host) {
	target.isolateHosts(choose("both", "both", "in", "out"), choose(1, 1, 0.5), drawFaultDuration(), target, choose(target, choose(target.hosts...)))
}

func (s *simulation) isolateHosts(direction string, routeProbability float64, duration time.Duration, isolated ...*host) {
	var routes [][2]string
	for _, inside := range isolated {
		for _, outside := range s.hosts {
			if slices.Contains(isolated, outside) || !drawBool(routeProbability) {
				continue
			}
			if direction != "in" {
				routes = append(routes, [2]string{inside.name, outside.name})
			}
			if direction != "out" {
				routes = append(routes, [2]string{outside.name, inside.name})
			}
		}
	}
	for _, route := range routes {
		s.network.SetBlocked(route[0], route[1], true)
		defer s.network.SetBlocked(route[0], route[1], false)
	}
	time.Sleep(duration)
}

func degradeNetwork(h *host) {
	faults := h.healthyNetwork
	faults.LossRate, faults.DuplicationRate = choose(0, 0.01, 0.1), choose(0, 0.1, 0.5)
	faults.LongDelayRate, faults.LongDelay = choose(0.01, 0.05, 0.2), drawDuration(100*time.Millisecond, 6*time.Second)
	h.network.SetFaults(faults)
	time.Sleep(time.Second + drawFaultDuration())
	h.network.SetFaults(h.healthyNetwork)
}

func restoreAnyImage(target *host) {
	target.victim.saveImage()
	time.Sleep(drawFaultDuration() / 2)
	target.victim.restoreImage(rand.IntN(max(len(target.victim.images), 1)))
}

// restoreImageBesideLaggingHost leaves two hosts together that both lack acknowledged writes.
func restoreImageBesideLaggingHost(lagging *host) {
	victim, index := lagging.victim, len(lagging.victim.images)
	victim.saveImage()
	lagging.isolateHosts("both", 1, drawDuration(500*time.Millisecond, 3*time.Second), lagging)
	var restart sync.WaitGroup
	restart.Go(func() { victim.restoreImage(index) })
	lagging.isolateHosts("both", 1, 4*time.Second, lagging, victim)
	restart.Wait()
}

// restoreImage does nothing if the image was discarded with its disk.
func (h *host) restoreImage(index int) {
	if index < len(h.images) {
		h.replaceDisk(h.images[index].CrashClone(vfs.CrashCloneCfg{}), h.images[:index+1])
	}
}

func (h *host) replaceDisk(files *vfs.MemFS, images []*vfs.MemFS) {
	h.logger.Info("disk replaced", "at", h.name)
	h.files, h.images, h.replacedAt = files, images, time.Now()
	h.restartAfter(h.killProcess)
}

func (h *host) corruptBlobs() {
	for _, path := range h.listBlobFiles() {
		if drawBool(0.5) {
			h.flipBit(path)
			h.hasBitRot = true
		}
	}
}

func joinHost(h *host) {
	if h.hostCount < min(h.initialHostCount+2, maxHostCount) {
		h.addHost()
	}
}

// drainHost leaves three hosts that have joined, because a cluster of two survives no lost disk.
func drainHost(h *host) {
	if h.drained == nil && h.joinedHostCount > 3 {
		h.drained = h
		// removeDrainedHost repeats a call that fails.
		_ = h.callNode(func(ctx context.Context, n *node.Node) error { return n.DrainMember(ctx, n.ID()) })
	}
}

// removeDrainedHost discards the host and its disk as soon as the cluster allows it.
func (s *simulation) removeDrainedHost() {
	id := s.drained.process.node.ID()
	s.hosts = slices.DeleteFunc(s.hosts, func(h *host) bool { return h == s.drained })
	s.waitUntil("the drained host is removed", func() error {
		return choose(s.hosts...).callNode(func(ctx context.Context, n *node.Node) error {
			_ = n.DrainMember(ctx, id) // RemoveMember fails unless this or an earlier call succeeded.
			return n.RemoveMember(ctx, id)
		})
	})
	s.drained.killProcess()
	s.drained = nil
	recordMark("drained host removed")
}
