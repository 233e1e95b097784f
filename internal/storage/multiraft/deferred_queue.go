package multiraft

import (
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// deferralPeriod times a deferred append, unless its sender needs it sooner.
type deferralPeriod struct {
	// minDelay is how long it collects the later entries of its shard. It then leaves with the next append for its node.
	minDelay time.Duration
	maxDelay time.Duration
}

// getDeferralPeriod is short for an odd voterCount. The voters outside the quorum are then all that a forced recovery
// may have left, whereas any half of an even count has every committed entry.
func getDeferralPeriod(voterCount int) deferralPeriod {
	if voterCount%2 == 1 {
		return deferralPeriod{maxDelay: 500 * time.Millisecond}
	}
	return deferralPeriod{minDelay: time.Second, maxDelay: 2 * time.Second}
}

// deferredQueue holds the appends that no commit waits for (deferral.go), by their destination. They mostly leave with an
// append that cannot wait, so they share its write to the network and its fsync. It is safe for concurrent use.
type deferredQueue struct {
	endpoint *rpc.Endpoint

	mu sync.Mutex
	// appends has at most one element for each node and sender.
	appends map[core.NodeID][]deferredAppend
}

type deferredAppend struct {
	sender  *replica
	message *message
	// dueAt is the end of its minDelay, and timer sends it after its maxDelay.
	dueAt time.Time
	timer *time.Timer
}

// findAppend requires mu. It returns nil if sender has no append for node.
func (q *deferredQueue) findAppend(sender *replica, node core.NodeID) *deferredAppend {
	index := slices.IndexFunc(q.appends[node], func(queued deferredAppend) bool { return queued.sender == sender })
	if index < 0 {
		return nil
	}
	return &q.appends[node][index]
}

// deferAppend queues an append of sender.
func (q *deferredQueue) deferAppend(sender *replica, outbound outboundMessage) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.mergeLocked(sender, outbound) {
		period := getDeferralPeriod(sender.state.Descriptor.CountVoters())
		q.appends[outbound.node] = append(q.appends[outbound.node], deferredAppend{
			sender: sender, message: outbound.message, dueAt: time.Now().Add(period.minDelay),
			timer: time.AfterFunc(period.maxDelay, func() { q.flushAppend(sender, outbound.node) }),
		})
	}
}

// sendAppend sends an append of sender, together with those for its node that are due.
func (q *deferredQueue) sendAppend(sender *replica, outbound outboundMessage) {
	q.mu.Lock()
	isMerged := q.mergeLocked(sender, outbound)
	q.sendLocked(sender, outbound.node)
	q.mu.Unlock()
	if !isMerged {
		sendMessage(q.endpoint, outbound)
	}
}

// mergeLocked reports whether it has added outbound to the queued append of sender. It sends one that outbound does not continue.
func (q *deferredQueue) mergeLocked(sender *replica, outbound outboundMessage) bool {
	queued, next := q.findAppend(sender, outbound.node), outbound.message
	if queued == nil {
		return false
	}
	previous := queued.message
	if !previous.isContinuedBy(next) {
		q.sendLocked(sender, outbound.node)
		return false
	}
	coverage.Mark("deferred appends were merged")
	next.Index, next.LogTerm, next.Entries = previous.Index, previous.LogTerm, append(previous.Entries, next.Entries...)
	queued.message = next
	return true
}

// findSentIndex returns the index that precedes the entries that sender has queued for node.
func (q *deferredQueue) findSentIndex(sender *replica, node core.NodeID) (index uint64, hasAppend bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if queued := q.findAppend(sender, node); queued != nil {
		return queued.message.Index, true
	}
	return 0, false
}

// flushAppend sends the append that sender has queued for node, if any.
func (q *deferredQueue) flushAppend(sender *replica, node core.NodeID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.findAppend(sender, node) != nil {
		q.sendLocked(sender, node)
	}
}

// flushSender sends all appends of sender.
func (q *deferredQueue) flushSender(sender *replica) {
	for _, member := range sender.view.Load().state.Descriptor.Replicas {
		q.flushAppend(sender, member.Node)
	}
}

// sendLocked sends the append of sender for node, and those that are due. It holds mu meanwhile, so
// that no later append overtakes these.
func (q *deferredQueue) sendLocked(sender *replica, node core.NodeID) {
	q.appends[node] = slices.DeleteFunc(q.appends[node], func(queued deferredAppend) bool {
		if queued.sender != sender && time.Now().Before(queued.dueAt) {
			return false
		}
		queued.timer.Stop()
		queued.sender.attachTimes(queued.message)
		sendMessage(q.endpoint, outboundMessage{node, queued.message})
		queued.sender.awaitFollowers()
		return true
	})
	if len(q.appends[node]) == 0 {
		delete(q.appends, node)
	}
}

func (m *message) getLastIndex() uint64 { return m.Index + uint64(len(m.Entries)) }

func (m *message) isContinuedBy(next *message) bool {
	return m.To == next.To && m.Term == next.Term && m.getLastIndex() == next.Index
}
