package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

// callTimeout bounds the calls that the checks and the operator make.
const callTimeout = 5 * time.Second

var (
	errNodeDown   = fmt.Errorf("%w: the node is down", core.ErrUnavailable)
	errNoResponse = fmt.Errorf("%w: the node did not respond", core.ErrOutcomeUnknown)
)

// host is a machine with one disk and at most one process.
type host struct {
	*simulation
	disk
	name        string
	clockOffset time.Duration
	process     *process
}

// process is one run of a node. It is the node's rpc.Transport and the network's rpc.Handler, and
// moves goroutines between the two, so that stopping the process never stops the network.
type process struct {
	scheduler.Process
	host      *host
	transport rpc.Transport
	// node is nil until it has opened.
	node   *node.Node
	killed chan struct{}
	// isClosing means that the stores of node may no longer be used directly.
	isClosing bool
}

func (s *simulation) addHost() {
	h := &host{simulation: s, name: fmt.Sprintf("host-%d", s.hostCount), disk: disk{files: vfs.NewCrashableMem()}}
	s.hosts, s.hostCount = append(s.hosts, h), s.hostCount+1
	h.startProcess()
}

// startProcess does nothing if the host has a process, and does not wait for the node to open.
func (h *host) startProcess() {
	if h.process != nil {
		return
	}
	p := &process{host: h, transport: h.network.NewTransport(h.name), killed: make(chan struct{})}
	h.process, p.OnPanic = p, p.handlePanic
	config := h.tunables
	config.FS, config.Directory, config.Transport, config.OnFatal = h.mountDisk(), dataDirectory, p, p.handleFatalError
	config.Address, config.Host, config.Logger = h.name, h.name, h.logger.With("at", h.name)
	config.Clock = func() time.Time { return time.Now().Add(h.clockOffset) }
	for _, peer := range h.hosts {
		config.JoinAddresses = append(config.JoinAddresses, peer.name)
	}
	go func() {
		scheduler.SwapProcess(&p.Process)
		opened, err := node.Open(config)
		if err != nil {
			p.handleFatalError(err)
		}
		scheduler.SwapProcess(nil)
		config.Logger.Info("process started", "node", opened.ID())
		p.node = opened
		h.network.Attach(h.name, p)
	}()
}

// killProcess is kill -9: no goroutine of the process runs again, and its unsynced writes stay in
// the page cache.
func (h *host) killProcess() {
	if h.process != nil {
		h.logger.Info("process killed", "at", h.name)
		h.process.IsStopped = true
		close(h.process.killed)
		h.process, h.hasInjectedError = nil, false
		h.network.Detach(h.name)
	}
}

// handleFatalError reboots the host after an injected disk error. It never returns.
func (p *process) handleFatalError(err error) {
	scheduler.SwapProcess(nil)
	h := p.host
	if !h.hasInjectedError {
		h.reportViolation("%s failed on a healthy disk: %v", h.name, err)
	}
	recordMark("node exited on a disk error")
	h.cutPower()
	time.Sleep(drawDuration(10*time.Millisecond, time.Second))
	h.startProcess()
	select {}
}

// handlePanic accepts that Pebble panics after some disk errors. Any other panic fails the seed.
func (p *process) handlePanic(value any) {
	if p.host.hasInjectedError {
		p.handleFatalError(fmt.Errorf("panic: %v", value))
	}
}

// callNode runs function in the host's process.
func (h *host) callNode(function func(context.Context, *node.Node) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	return h.callNodeWithTimeout(ctx, callTimeout, function)
}

// callNodeWithTimeout leaves function running after timeout, as a client does that has given up.
func (h *host) callNodeWithTimeout(ctx context.Context, timeout time.Duration, function func(context.Context, *node.Node) error) error {
	p := h.process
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

// offerStep lets a waiting fault strike the host before the calling goroutine continues.
func (h *host) offerStep() {
	select {
	case h.steps <- h:
		time.Sleep(time.Nanosecond)
	default:
	}
}

func (p *process) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	p.host.offerStep()
	defer p.host.offerStep()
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
	p.host.trace.Write(request)
	defer scheduler.SwapProcess(scheduler.SwapProcess(&p.Process))
	return p.node.Endpoint.ServeCall(ctx, request)
}

func (p *process) ServeMessage(message []byte) {
	p.host.trace.Write(message)
	defer scheduler.SwapProcess(scheduler.SwapProcess(&p.Process))
	p.node.Endpoint.ServeMessage(message)
}

func (p *process) ServeStream(ctx context.Context, stream rpc.FrameStream) {
	defer scheduler.SwapProcess(scheduler.SwapProcess(&p.Process))
	p.node.Endpoint.ServeStream(ctx, stream)
}
