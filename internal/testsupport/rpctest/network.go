// Package rpctest provides an in-memory network of rpc.Transport values with injectable faults.
//
// It works inside and outside a testing/synctest bubble. Without faults, frames arrive at once and
// in order. No goroutine remains once every address is detached and its handlers have returned.
package rpctest

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

var errConnectionReset = errors.New("connection reset")

// Faults describes the random misbehavior of a Network. Rates are probabilities per frame.
type Faults struct {
	// LossRate drops a message, request or response, or breaks a stream.
	LossRate float64
	// DuplicationRate delivers a message or request twice.
	DuplicationRate float64
	// MinDelay and MaxDelay bound the one-way latency. If they differ, frames are reordered.
	MinDelay, MaxDelay time.Duration
	// LongDelayRate adds a delay of up to LongDelay.
	LongDelayRate float64
	LongDelay     time.Duration
}

// Network connects transports to handlers by address. It is safe for concurrent use.
type Network struct {
	mu           sync.Mutex
	random       *rand.Rand
	faults       Faults
	processes    map[string]*process
	blocked      map[route]bool
	getLinkDelay func(from, to string) time.Duration
	// changed is closed and replaced when a route may have opened.
	changed chan struct{}
}

type route struct{ from, to string }

// process is the lifetime of an address until its next Detach. Network.mu guards its fields.
type process struct {
	address string
	ctx     context.Context
	cancel  context.CancelFunc
	handler rpc.Handler
	paused  bool
	// queue holds the non-blocking tasks that are due: deliveries, and sends made while paused.
	queue    []func()
	draining bool
}

// NewNetwork returns a network without faults. The seed determines its random choices.
func NewNetwork(seed uint64) *Network {
	return &Network{
		random:       rand.New(rand.NewPCG(seed, 0)),
		processes:    map[string]*process{},
		blocked:      map[route]bool{},
		changed:      make(chan struct{}),
		getLinkDelay: func(string, string) time.Duration { return 0 },
	}
}

// NewTransport returns a transport that sends from address until the next Detach of address.
func (n *Network) NewTransport(address string) rpc.Transport {
	n.mu.Lock()
	defer n.mu.Unlock()
	return &transport{network: n, self: n.getProcess(address)}
}

// Attach makes handler serve address.
func (n *Network) Attach(address string, handler rpc.Handler) {
	n.updateState(func() { n.getProcess(address).handler = handler })
}

// Detach acts like killing the process at address. Its calls and streams break in both directions,
// the contexts of its handlers end, its transports stay dead, and new callers get rpc.ErrNotSent.
// Frames that it has already sent may still arrive.
func (n *Network) Detach(address string) {
	n.updateState(func() {
		n.getProcess(address).cancel()
		delete(n.processes, address)
	})
}

// SetBlocked silently drops calls and messages, and stalls streams, in one direction.
func (n *Network) SetBlocked(from, to string, blocked bool) {
	n.updateState(func() { n.blocked[route{from, to}] = blocked })
}

// Heal unblocks every route. It changes neither the faults nor the paused addresses.
func (n *Network) Heal() { n.updateState(func() { clear(n.blocked) }) }

// SetFaults applies faults to the frames sent from now on.
func (n *Network) SetFaults(faults Faults) { n.updateState(func() { n.faults = faults }) }

// SetLinkDelay adds the result of getDelay to the one-way latency between two addresses. getDelay must not call n.
func (n *Network) SetLinkDelay(getDelay func(from, to string) time.Duration) {
	n.updateState(func() { n.getLinkDelay = getDelay })
}

// Pause holds all traffic to and from address until Resume.
func (n *Network) Pause(address string) {
	n.updateState(func() { n.getProcess(address).paused = true })
}

// Resume delivers the traffic held since Pause.
func (n *Network) Resume(address string) {
	n.updateState(func() {
		process := n.getProcess(address)
		process.paused = false
		n.enqueueTasks(process)
	})
}

func (n *Network) updateState(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	close(n.changed)
	n.changed = make(chan struct{})
}

// getProcess requires n.mu.
func (n *Network) getProcess(address string) *process {
	if n.processes[address] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		n.processes[address] = &process{address: address, ctx: ctx, cancel: cancel}
	}
	return n.processes[address]
}

// sampleDelivery decides whether a frame is lost, and its delay otherwise. It requires n.mu.
func (n *Network) sampleDelivery(from, to *process) (delay time.Duration, lost bool) {
	delay = n.faults.MinDelay + time.Duration(n.random.Float64()*float64(max(n.faults.MaxDelay-n.faults.MinDelay, 0)))
	delay += n.getLinkDelay(from.address, to.address)
	if n.random.Float64() < n.faults.LongDelayRate {
		delay += time.Duration(n.random.Float64() * float64(n.faults.LongDelay))
	}
	return delay, n.random.Float64() < n.faults.LossRate
}

// transmitFrame runs deliver, which must not block, once for each copy of a frame that reaches to.
func (n *Network) transmitFrame(from, to *process, deliver func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if from.paused {
		n.enqueueTasks(from, func() { n.transmitFrame(from, to, deliver) })
		return
	}
	if from.ctx.Err() != nil || n.blocked[route{from.address, to.address}] {
		return
	}
	copyCount := 1
	if n.random.Float64() < n.faults.DuplicationRate {
		copyCount++
	}
	for range copyCount {
		switch delay, lost := n.sampleDelivery(from, to); {
		case lost:
		case delay == 0:
			n.enqueueTasks(to, deliver)
		default:
			time.AfterFunc(delay, func() {
				n.mu.Lock()
				defer n.mu.Unlock()
				n.enqueueTasks(to, deliver)
			})
		}
	}
}

// enqueueTasks appends tasks to the queue of p and makes sure that it drains. It requires n.mu.
func (n *Network) enqueueTasks(p *process, tasks ...func()) {
	p.queue = append(p.queue, tasks...)
	if !p.draining && !p.paused {
		p.draining = true
		go n.drainQueue(p)
	}
}

func (n *Network) drainQueue(p *process) {
	n.mu.Lock()
	for len(p.queue) > 0 && !p.paused && p.ctx.Err() == nil {
		task := p.queue[0]
		p.queue = p.queue[1:]
		n.mu.Unlock()
		task()
		n.mu.Lock()
	}
	p.draining = false
	n.mu.Unlock()
}
