package rpc

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// tieBreakRange separates two processes that start from copies of one directory at the same time.
const tieBreakRange = 1 << 20

// Incarnations holds the highest incarnation that this process has heard of for each node. Any
// process with a lower one is superseded. It is safe for concurrent use, and reads take no lock.
type Incarnations struct {
	self  core.NodeID
	own   atomic.Uint64
	table atomic.Pointer[IncarnationTable]

	superseded    chan struct{}
	supersedeOnce sync.Once
}

// IncarnationTable is an immutable version of Incarnations.
type IncarnationTable struct {
	Highest map[core.NodeID]Incarnation
}

func newIncarnations(self core.NodeID) *Incarnations {
	created := &Incarnations{self: self, superseded: make(chan struct{})}
	created.table.Store(&IncarnationTable{Highest: map[core.NodeID]Incarnation{}})
	return created
}

// ChooseOwn gives the local process an incarnation above previous, before it calls any peer.
//
// A restored disk rewinds previous, so the incarnation is also above now. Safety needs only an
// order: with a clock that is behind, the process is superseded once and restarts.
func (i *Incarnations) ChooseOwn(previous Incarnation, now time.Time) {
	i.own.Store(max(uint64(previous), uint64(max(now.UnixNano(), 0))) + 1 + rand.Uint64N(tieBreakRange))
	i.Observe(i.GetOwn())
}

// GetOwn returns the local process.
func (i *Incarnations) GetOwn() Process {
	return Process{Node: i.self, Incarnation: Incarnation(i.own.Load())}
}

// GetTable returns the same pointer until an incarnation rises.
func (i *Incarnations) GetTable() *IncarnationTable { return i.table.Load() }

// Observe records that process has started, and reports whether it is the latest of its node.
func (i *Incarnations) Observe(process Process) (isLatest bool) {
	for {
		current := i.table.Load()
		if highest := current.Highest[process.Node]; process.Incarnation <= highest {
			return process.Incarnation == highest
		}
		next := &IncarnationTable{Highest: maps.Clone(current.Highest)}
		next.Highest[process.Node] = process.Incarnation
		if i.table.CompareAndSwap(current, next) && i.IsSuperseded() {
			i.supersedeOnce.Do(func() { close(i.superseded) })
		}
	}
}

// IsSuperseded reports whether a later process of the local node is known.
func (i *Incarnations) IsSuperseded() bool {
	return i.table.Load().Highest[i.self] > Incarnation(i.own.Load())
}

// Superseded returns a channel that is closed once IsSuperseded is true.
func (i *Incarnations) Superseded() <-chan struct{} { return i.superseded }

// supersededError refuses a request from or to an earlier process than successor.
type supersededError struct{ successor Process }

func (i *Incarnations) newSupersededError(node core.NodeID) error {
	return &supersededError{Process{Node: node, Incarnation: i.table.Load().Highest[node]}}
}

func (e *supersededError) Error() string {
	return fmt.Sprintf("%v: a process of node %s is superseded by incarnation %d",
		core.ErrUnavailable, e.successor.Node, e.successor.Incarnation)
}

func (e *supersededError) Unwrap() error { return core.ErrUnavailable }

// supersededResponseError discards a response. The request may have taken effect, so the error has no
// class, like that of a lost response.
type supersededResponseError struct{ node core.NodeID }

func (e *supersededResponseError) Error() string {
	return fmt.Sprintf("the response is from a superseded process of node %s", e.node)
}

var successorMessage = NewOneWay[Process]("rpc.successor")

// notifyIfSuperseded tells the process at address of its successor, if callErr has discarded its
// response. That process may never call this one, and would then stay useless to it and never restart.
func (e *Endpoint) notifyIfSuperseded(address string, callErr error) {
	if discarded, ok := errors.AsType[*supersededResponseError](callErr); ok {
		successor := Process{Node: discarded.node, Incarnation: e.incarnations.GetTable().Highest[discarded.node]}
		e.transport.Send(address, e.encodeRequest(discarded.node, successorMessage.name, &successor))
	}
}
