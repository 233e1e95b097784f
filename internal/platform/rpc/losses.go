package rpc

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
)

var (
	// ErrPeerLost marks the failure of an exchange with a node that was declared lost.
	ErrPeerLost = errors.New("the peer was declared lost")
	errSelfLost = errors.New("this node was declared lost")
)

// Losses is the set of nodes that the operator has declared lost. It only grows. An Endpoint exchanges nothing with
// such a node, and nothing at all once the local node is one. Each request carries the digest of the sender's set, and
// the response has the receiver's set if that differs. The zero value is not usable. It is safe for concurrent use.
type Losses struct{ current atomic.Pointer[lossSet] }

// lossSet is an immutable version of Losses.
type lossSet struct {
	// nodes is sorted.
	nodes    []core.NodeID
	digest   uint64
	replaced chan struct{}
}

func newLosses() *Losses {
	created := &Losses{}
	created.current.Store(&lossSet{replaced: make(chan struct{})})
	return created
}

// AddNodes adds nodes to the set.
func (l *Losses) AddNodes(nodes []core.NodeID) {
	for slices.ContainsFunc(nodes, func(node core.NodeID) bool { return !l.Contains(node) }) {
		previous := l.current.Load()
		next := &lossSet{nodes: slices.Concat(previous.nodes, nodes), replaced: make(chan struct{})}
		slices.Sort(next.nodes)
		next.nodes = slices.Compact(next.nodes)
		for _, node := range next.nodes {
			next.digest = (next.digest + uint64(node)) * 0x9e3779b97f4a7c15
		}
		if l.current.CompareAndSwap(previous, next) {
			close(previous.replaced)
		}
	}
}

// Contains reports whether node was declared lost.
func (l *Losses) Contains(node core.NodeID) bool {
	_, isFound := slices.BinarySearch(l.current.Load().nodes, node)
	return isFound
}

// ListNodes returns the set in ascending order. The caller must not modify it.
func (l *Losses) ListNodes() []core.NodeID { return l.current.Load().nodes }

// Changed returns a channel that is closed when the set next grows.
func (l *Losses) Changed() <-chan struct{} { return l.current.Load().replaced }

func (l *Losses) getDigest() uint64 { return l.current.Load().digest }

// checkLosses returns an error without a class if peer or the local node was declared lost.
func (e *Endpoint) checkLosses(peer core.NodeID) error {
	switch {
	case e.losses.Contains(e.self):
		return errSelfLost
	case e.losses.Contains(peer):
		return fmt.Errorf("%w: node %s", ErrPeerLost, peer)
	}
	return nil
}
