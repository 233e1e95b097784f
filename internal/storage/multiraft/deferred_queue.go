package multiraft

import (
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// deferredQueue holds the appends that no commit waits for (deferral.go), by their destination. They leave together, and
// mostly with an append that cannot wait, so they share its write to the network and its fsync. It is safe for
// concurrent use.
type deferredQueue struct {
	endpoint *rpc.Endpoint

	mu sync.Mutex
	// appends has at most one element for each node and sender.
	appends map[core.NodeID][]deferredAppend
}

type deferredAppend struct {
	sender  *replica
	message *message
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
	q.addLocked(sender, outbound)
}

// sendAppend sends an append of sender, together with those that are queued for its node.
func (q *deferredQueue) sendAppend(sender *replica, outbound outboundMessage) {
	q.mu.Lock()
	isAlone := len(q.appends[outbound.node]) == 0
	if !isAlone {
		q.addLocked(sender, outbound)
		q.sendLocked(outbound.node)
	}
	q.mu.Unlock()
	if isAlone {
		sendMessage(q.endpoint, outbound)
	}
}

// addLocked merges outbound with the previous append of sender.
func (q *deferredQueue) addLocked(sender *replica, outbound outboundMessage) {
	next := outbound.message
	if queued := q.findAppend(sender, outbound.node); queued != nil {
		if previous := queued.message; previous.isContinuedBy(next) {
			coverage.Mark("deferred appends were merged")
			next.Index, next.LogTerm, next.Entries = previous.Index, previous.LogTerm, append(
				previous.Entries,
				next.Entries...)
			queued.message = next
			return
		}
		q.sendLocked(outbound.node)
	}
	q.appends[outbound.node] = append(q.appends[outbound.node], deferredAppend{sender, next})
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

// flushNode sends the appends of all senders for node.
func (q *deferredQueue) flushNode(node core.NodeID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.sendLocked(node)
}

// flushSender is flushNode for each node for which sender has an append.
func (q *deferredQueue) flushSender(sender *replica) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, member := range sender.view.Load().state.Descriptor.Replicas {
		if q.findAppend(sender, member.Node) != nil {
			q.sendLocked(member.Node)
		}
	}
}

// sendLocked holds mu while it sends, so that no later append overtakes these.
func (q *deferredQueue) sendLocked(node core.NodeID) {
	for _, queued := range q.appends[node] {
		queued.sender.attachTimes(queued.message)
		sendMessage(q.endpoint, outboundMessage{node, queued.message})
	}
	delete(q.appends, node)
}

func (m *message) getLastIndex() uint64 { return m.Index + uint64(len(m.Entries)) }

func (m *message) isContinuedBy(next *message) bool {
	return m.To == next.To && m.Term == next.Term && m.getLastIndex() == next.Index
}
