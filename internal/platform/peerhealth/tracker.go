// Package peerhealth combines all signals about a node into one status: the membership, the detector of silent
// peers, and the results of this node's own requests. A status only orders choices, and never affects safety.
package peerhealth

import (
	"errors"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// markDuration is how long a node stays Unresponsive or full after a failed request.
const markDuration = 5 * time.Second

// ErrNoSource is the failure of a node that had nothing to copy. It does not count against that node.
var ErrNoSource = errors.New("no host holds the upload")

// Health orders nodes from the best choice to the last resort.
type Health int

// The values of Health.
const (
	Healthy      Health = iota
	Slow                // reports that its disk or network is much slower than those of its peers
	Unresponsive        // is silent, or has recently failed a request or lost a hedge
	Down                // is suspect, dead, removed or unknown
)

// Status is what this node knows of a node, possibly itself.
type Status struct {
	Health Health
	// ReadHealth differs from Health only for the local node, which does not avoid its own blobs when it is Slow.
	ReadHealth Health
	// IsFull means that the node has recently refused a write for lack of space.
	IsFull bool
	// Load counts this node's attempts and upload sessions in progress there.
	Load int
}

// IsResponsive reports whether the node is expected to answer.
func (s Status) IsResponsive() bool { return s.Health < Unresponsive }

// Tracker holds this node's observations of all nodes. It is safe for concurrent use.
type Tracker struct {
	// GetSiteRoundTrip is that of rpc.SilenceDetector. The caller of NewTracker may set it before the first use.
	GetSiteRoundTrip func() time.Duration

	self     core.NodeID
	members  core.Membership
	isSilent func(core.NodeID) bool

	mu           sync.RWMutex
	observations map[core.NodeID]observation
}

type observation struct {
	load                         int
	unresponsiveUntil, fullUntil time.Time
}

// NewTracker returns the Tracker of node self. isSilent is rpc.SilenceDetector.IsSilent.
func NewTracker(self core.NodeID, members core.Membership, isSilent func(core.NodeID) bool) *Tracker {
	return &Tracker{
		GetSiteRoundTrip: func() time.Duration { return 0 },
		self:             self, members: members, isSilent: isSilent, observations: map[core.NodeID]observation{},
	}
}

// GetStatus returns the present status of node.
func (t *Tracker) GetStatus(node core.NodeID) Status {
	t.mu.RLock()
	observed := t.observations[node]
	t.mu.RUnlock()
	member, isKnown := t.members.GetMember(node)
	isRemote := node != t.self
	status := Status{IsFull: isInFuture(observed.fullUntil), Load: observed.load}
	switch {
	case member.Role == core.Removed || isRemote && (!isKnown || member.Liveness != core.Alive):
		status.Health = Down
	case isInFuture(observed.unresponsiveUntil) || isRemote && t.isSilent(node):
		status.Health = Unresponsive
	case member.IsSlow:
		status.Health = Slow
	}
	if isRemote || status.Health != Slow {
		status.ReadHealth = status.Health
	}
	return status
}

// isInFuture reads no clock for the zero time.
func isInFuture(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) > 0 }

func (t *Tracker) updateObservation(node core.NodeID, update func(*observation)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	observed := t.observations[node]
	update(&observed)
	t.observations[node] = observed
}

// AddLoad changes Status.Load of node by delta.
func (t *Tracker) AddLoad(node core.NodeID, delta int) {
	t.updateObservation(node, func(observed *observation) { observed.load += delta })
}

// MarkUnresponsive makes node Unresponsive for markDuration.
func (t *Tracker) MarkUnresponsive(node core.NodeID) {
	t.updateObservation(node, func(observed *observation) { observed.unresponsiveUntil = time.Now().Add(markDuration) })
}

// RecordFailure marks node if err is about the node rather than about one blob.
func (t *Tracker) RecordFailure(node core.NodeID, err error) {
	if errors.Is(err, core.ErrNoSpace) {
		t.updateObservation(node, func(observed *observation) { observed.fullUntil = time.Now().Add(markDuration) })
	} else if !core.IsLost(err) && !errors.Is(err, ErrNoSource) {
		t.MarkUnresponsive(node)
	}
}
