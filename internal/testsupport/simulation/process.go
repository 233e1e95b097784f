package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/stall"
)

// callTimeout bounds the calls that the checks and the operator make.
// A scan such as fsck also gets maxSerialHopCount times the delay between sites.
const callTimeout, maxSerialHopCount = 5 * time.Second, 2000

var (
	errNodeDown   = fmt.Errorf("%w: the node is down", core.ErrUnavailable)
	errNoResponse = fmt.Errorf("%w: the node did not respond", core.ErrOutcomeUnknown)
)

// nodeFunction runs in the process of a node.
type nodeFunction func(context.Context, *node.Node) error

// process is one run of a node. It is the node's rpc.Transport and the network's rpc.Handler, and
// moves goroutines between the two, so that stopping the process never stops the network.
type process struct {
	scheduler.Process
	instance  *instance
	transport rpc.Transport
	// joinAddresses are the addresses that all instances had at the start.
	joinAddresses []string
	// node is nil until it has opened.
	node   *node.Node
	killed chan struct{}
	// leaders holds the latest leadership of each shard, which may have ended.
	leaders map[shard.ID]*multiraft.Leader
	// isClosing means that the stores of node may no longer be used directly.
	isClosing bool
	// hasInjectedError is set once an fsync has failed with errInjectedSync.
	hasInjectedError bool
	// hasStoredVersion is set once checkStoredVersion has passed.
	hasStoredVersion bool
}

// startProcess does nothing if the instance has a process, and does not wait for the node to open.
func (i *instance) startProcess() {
	if i.process != nil || i.isDiscarded() {
		return
	}
	p := &process{
		instance: i, transport: i.network.NewTransport(i.address),
		killed: make(chan struct{}), leaders: map[shard.ID]*multiraft.Leader{},
	}
	i.process, p.OnPanic = p, p.handlePanic
	config := i.tunables
	config.FS, config.Directory = i.disk.mount(p), dataDirectory
	config.Transport, config.OnFatal = p, p.handleFatalError
	config.Logger = slog.New(divergenceHandler{i.logger.Handler(), i.simulation}).With("at", i.name)
	config.Address, config.Host, config.Zone = i.address, i.machine.host, i.machine.zone
	config.Site = i.machine.site
	config.Clock = func() time.Time { return time.Now().Add(i.machine.clockOffset) }
	if start := time.Now(); drawBool(0.3) {
		const busyCoreCount = 1024 // The node is strained on any machine that runs the simulation.
		config.MeasureCPUTime = func() time.Duration { return busyCoreCount * time.Since(start) }
	}
	config.Shard.IsProcessorSaturated = func() bool { return time.Now().Before(i.overloadEnd) }
	config.Shard.Tasks, config.Shard.NewObserver = []multiraft.Task{p.recordLeadership}, i.newObserver
	for _, peer := range i.instances {
		config.JoinAddresses = append(config.JoinAddresses, peer.address)
	}
	p.joinAddresses = config.JoinAddresses
	go p.runNode(config)
}

// runNode does what package server and a supervisor do around a node.
func (p *process) runNode(config node.Config) {
	i := p.instance
	scheduler.SwapProcess(&p.Process)
	opened, err := node.Open(config)
	if err != nil && isInjected(err.Error()) {
		p.handleFatalError(err)
	}
	scheduler.SwapProcess(nil)
	if err != nil {
		i.handleRefusedStart(err)
		return
	}
	config.Logger.Info("process started", "node", opened.ID(), "address", i.address, "machine", *i.machine)
	p.node, i.disk.node, i.disk.hasDamagedMetadata = opened, opened.ID(), false
	i.network.Attach(i.address, p)
	go p.watchSupersession()
	go p.checkActivation()
	i.checkRescan(opened)

	scheduler.SwapProcess(&p.Process)
	err = opened.WaitForEviction(context.Background())
	scheduler.SwapProcess(nil)
	config.Logger.Info("process exits", "error", err)
	if i.isDiscarded() { // It was cut off, and declared lost.
		recordMark("node that was declared lost exited")
		i.killProcess()
		return
	}
	i.disk.mayBeDisabled = i.disk.mayBeDisabled || i.twin != nil
	// Without its last incarnation or a right clock, a start can rank below an earlier one.
	mayBeSuperseded := i.disk.isCloned || i == i.victim && i.hasClockJumped
	isExpected := i.removalRequests[opened.ID()] || mayBeSuperseded && errors.Is(err, node.ErrSuperseded)
	if !isExpected {
		i.reportViolation("a node exited without cause: %s: %v", i.name, err)
	}
	restartGracefully(i)
}

// watchSupersession permits the process to disable its directory, unless that is the only copy by then.
func (p *process) watchSupersession() {
	mounted := p.instance.disk
	mounted.mayBeDisabled = false
	select {
	case <-p.node.Endpoint.Incarnations().Superseded():
		mounted.mayBeDisabled = p.instance.twin != nil
	case <-p.killed:
	}
}

func (p *process) recordLeadership(_ context.Context, leader *multiraft.Leader) {
	p.leaders[leader.GetStatus().Descriptor.ID] = leader
}

// killProcess is kill -9: no goroutine of the process runs again, and its unsynced writes stay in
// the page cache.
func (i *instance) killProcess() {
	if i.process != nil {
		i.logger.Info("process killed", "at", i.name)
		i.process.IsStopped = true
		close(i.process.killed)
		i.process = nil
		i.network.Detach(i.address)
	}
}

func (i *instance) cutPower() {
	i.killProcess()
	i.disk.dropUnsyncedWrites()
}

// handleFatalError reboots after an injected disk error. It never returns.
func (p *process) handleFatalError(err error) {
	scheduler.SwapProcess(nil)
	i := p.instance
	if !isInjected(err.Error()) {
		i.reportViolation("%s failed for another cause than an injected error: %v", i.name, err)
	}
	recordMark("node exited on a disk error")
	i.cutPower()
	time.Sleep(drawDuration(10*time.Millisecond, time.Second))
	i.startProcess()
	select {}
}

// handlePanic accepts a panic inside Pebble during a start that a disk error has already failed: pebble.Open then
// closes the caches that its goroutines still use, and either side panics. Any other panic fails the seed.
func (p *process) handlePanic(value any) {
	_, callers, _ := strings.Cut(string(debug.Stack()), "\npanic(")
	callers, _, _ = strings.Cut(callers, "pebble/v2.Open(")
	isInsidePebble := strings.Contains(callers, "cockroachdb/pebble") && !strings.Contains(callers, "dedupvol/internal")
	if p.hasInjectedError && p.node == nil && isInsidePebble {
		recordMark("Pebble panicked in a failed start")
		p.handleFatalError(fmt.Errorf("panic after %w: %v", errInjectedSync, value))
	}
}

func (s *simulation) callAnyNode(function nodeFunction) error {
	return choose(s.instances...).callNode(function)
}

func (i *instance) callNode(function nodeFunction) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	return i.callNodeWithTimeout(ctx, callTimeout+maxSerialHopCount*i.siteDelay, function)
}

// callNodeWithTimeout leaves function running after timeout, as a client does that has given up.
func (i *instance) callNodeWithTimeout(ctx context.Context, timeout time.Duration, function nodeFunction) error {
	p := i.process
	if p == nil || p.node == nil {
		return errNodeDown
	}
	result := make(chan error, 1)
	go func() {
		scheduler.SwapProcess(&p.Process)
		result <- function(ctx, p.node)
	}()
	select {
	case err := <-result:
		return err
	case <-p.killed:
	case <-time.After(timeout):
	}
	return errNoResponse
}

// offerStep lets a waiting fault strike the instance before the calling goroutine continues.
func (i *instance) offerStep() {
	select {
	case i.steps <- i:
		time.Sleep(time.Nanosecond)
	default:
	}
}

// passStep runs before and after each call.
func (p *process) passStep(ctx context.Context) {
	stall.PassStep(ctx)
	p.instance.offerStep()
}

func (p *process) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	p.passStep(ctx)
	defer p.passStep(ctx)
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	return p.transport.Call(ctx, address, request)
}

func (p *process) Send(address string, message []byte) {
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	p.transport.Send(address, message)
}

func (p *process) OpenStream(ctx context.Context, address string) (rpc.FrameStream, error) {
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	return p.transport.OpenStream(ctx, address)
}

func (p *process) ServeCall(ctx context.Context, request []byte) []byte {
	p.instance.trace.Write(request)
	defer scheduler.SwapProcess(scheduler.SwapProcess(&p.Process))
	return p.node.Endpoint.ServeCall(ctx, request)
}

func (p *process) ServeMessage(message []byte) {
	p.instance.trace.Write(message)
	defer scheduler.SwapProcess(scheduler.SwapProcess(&p.Process))
	p.node.Endpoint.ServeMessage(message)
}

func (p *process) ServeStream(ctx context.Context, stream rpc.FrameStream) {
	defer scheduler.SwapProcess(scheduler.SwapProcess(&p.Process))
	p.node.Endpoint.ServeStream(ctx, stream)
}
