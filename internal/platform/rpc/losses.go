package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
)

var (
	// ErrPeerLost marks the failure of an exchange with a node that was declared lost.
	ErrPeerLost = errors.New("the peer was declared lost")
	// ErrConflictingLosses marks the failure of an exchange with a node that follows a lost node's declaration.
	ErrConflictingLosses = errors.New("the peer and this node took part in conflicting runs of `recover declare-lost`; " +
		"keep the nodes of one, and start those of the other with empty data directories")
	errSelfLost = errors.New("this node was declared lost")
)

// Losses is the set of nodes that the operator has declared lost. It only grows. An Endpoint exchanges nothing with
// such a node, and nothing at all once the local node is one. Each request carries the digest of the sender's set, and
// the response has the receiver's set if that differs. The zero value is not usable. It is safe for concurrent use.
type Losses struct{ current atomic.Pointer[lossSet] }

// lossSet is a version of Losses. Only conflicting changes.
type lossSet struct {
	// declarations and their nodes are sorted.
	declarations []Loss
	nodes        []core.NodeID
	digest       uint64
	replaced     chan struct{}
	// conflicting has a core.NodeID for each peer whose declarations conflict with this version.
	conflicting sync.Map
}

func newLosses() *Losses {
	created := &Losses{}
	created.current.Store(&lossSet{replaced: make(chan struct{})})
	return created
}

// AddNodes adds those of nodes that the set lacks, without a declaring node.
func (l *Losses) AddNodes(nodes []core.NodeID) {
	l.DeclareNodes(slices.DeleteFunc(slices.Clone(nodes), l.Contains), 0)
}

// DeclareNodes is AddDeclarations for nodes that declaredBy has declared lost.
func (l *Losses) DeclareNodes(nodes []core.NodeID, declaredBy core.NodeID) {
	var declarations []Loss
	for _, node := range nodes {
		declarations = append(declarations, Loss{Node: node, DeclaredBy: declaredBy})
	}
	l.AddDeclarations(declarations)
}

// AddDeclarations ignores those by a node that is already in the set. A lost node must not evict the others through a
// member that relays its declarations. Each recovery declares the earlier losses again, so none is forgotten.
func (l *Losses) AddDeclarations(declarations []Loss) {
	for {
		previous := l.current.Load()
		added := slices.DeleteFunc(slices.Clone(declarations), func(loss Loss) bool {
			return slices.Contains(previous.nodes, loss.DeclaredBy) || slices.Contains(previous.declarations, loss)
		})
		if len(added) == 0 {
			return
		}
		next := &lossSet{declarations: slices.Concat(previous.declarations, added), replaced: make(chan struct{})}
		slices.SortFunc(next.declarations, func(a, b Loss) int {
			return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.DeclaredBy, b.DeclaredBy))
		})
		next.declarations = slices.Compact(next.declarations)
		for _, loss := range next.declarations {
			if !slices.Contains(next.nodes, loss.Node) {
				next.nodes = append(next.nodes, loss.Node)
				next.digest = (next.digest + uint64(loss.Node)) * 0x9e3779b97f4a7c15
			}
		}
		if l.current.CompareAndSwap(previous, next) {
			close(previous.replaced)
		}
	}
}

// mergeFrom is AddDeclarations for the set of peer. It adds nothing, and refuses peer from then on, if that has a loss
// which only lost nodes have declared. The shards of peer may have been forced without a node that runs here, and
// their generations would supersede the current ones.
func (l *Losses) mergeFrom(peer core.NodeID, declarations []Loss) {
	current := l.current.Load()
	isConflict := func(loss Loss) bool {
		return l.Contains(loss.DeclaredBy) && !l.Contains(loss.Node) &&
			!slices.ContainsFunc(declarations, func(other Loss) bool {
				return other.Node == loss.Node && other.DeclaredBy != 0 && !l.Contains(other.DeclaredBy)
			})
	}
	if slices.ContainsFunc(declarations, isConflict) {
		current.conflicting.Store(peer, struct{}{})
	} else if !l.Contains(peer) {
		l.AddDeclarations(declarations)
	}
}

// Contains reports whether node was declared lost.
func (l *Losses) Contains(node core.NodeID) bool {
	_, isFound := slices.BinarySearch(l.current.Load().nodes, node)
	return isFound
}

// ListNodes returns the set in ascending order. The caller must not modify it.
func (l *Losses) ListNodes() []core.NodeID { return l.current.Load().nodes }

// ListDeclarations returns the declarations of all nodes in the set. The caller must not modify them.
func (l *Losses) ListDeclarations() []Loss { return l.current.Load().declarations }

// Changed returns a channel that is closed when the set next grows.
func (l *Losses) Changed() <-chan struct{} { return l.current.Load().replaced }

func (l *Losses) getDigest() uint64 { return l.current.Load().digest }

// checkPeer is checkLosses for a received message. It also refuses a peer with conflicting declarations, which is
// still called, because its response may show that the conflict has ended.
func (e *Endpoint) checkPeer(peer core.NodeID) error {
	if _, isConflicting := e.losses.current.Load().conflicting.Load(peer); isConflicting {
		return errors.Join(e.checkLosses(peer), fmt.Errorf("node %s: %w", peer, ErrConflictingLosses))
	}
	return e.checkLosses(peer)
}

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
