package content

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// probeTimeout is how long Probe waits for a silent host once another has answered Present.
	probeTimeout = 500 * time.Millisecond
	// shortProbeTimeout replaces probeTimeout for hosts that are known to be unresponsive. It is
	// also how long an unanswered batch delays the next one.
	shortProbeTimeout = 50 * time.Millisecond
)

// probeQueues holds the probes that are not yet sent. A node is a key while its sender runs.
type probeQueues struct {
	mu     sync.Mutex
	queues map[core.NodeID][]probeWaiter
}

type probeWaiter struct {
	key   blob.Key
	index int
	// answers has room for one answer per replica.
	answers chan<- probeAnswer
}

type probeAnswer struct {
	index    int
	presence Presence
}

// Probe asks the hosts of content.Replicas whether they hold their blobs, and returns the answers
// in the same order. Every answer was produced after the call began. It returns once enough distinct
// hosts are Present, or all have answered or failed, or one is Present and the rest stay silent.
func (s *Service) Probe(ctx context.Context, content core.Content, enough int) []Presence {
	presence := make([]Presence, len(content.Replicas))
	answers := make(chan probeAnswer, len(presence))
	silent := make([]int, len(presence))
	for index := range silent {
		silent[index] = index
	}
	isResponsive := func(index int) bool {
		node := content.Replicas[index].Node
		return !s.peers.getState(node).isSilent && s.placement.getMember(node).Liveness == core.Alive
	}
	s.enqueueProbes(content, silent, answers)
	ticker := time.NewTicker(shortProbeTimeout)
	defer ticker.Stop()
	var hosts []string
	for tickCount := 0; len(silent) > 0 && len(hosts) < enough; {
		select {
		case <-ctx.Done():
			return presence
		case <-s.group.Context().Done():
			return presence
		case answer := <-answers:
			position := slices.Index(silent, answer.index)
			if position < 0 {
				continue
			}
			silent, presence[answer.index] = slices.Delete(silent, position, position+1), answer.presence
			host := s.placement.getMember(content.Replicas[answer.index].Node).Host
			if answer.presence == Present && !slices.Contains(hosts, host) {
				hosts = append(hosts, host)
			}
		case <-ticker.C:
			// Counting ticks keeps a pause of this node from being attributed to its peers.
			tickCount++
			isExpired := tickCount%int(probeTimeout/shortProbeTimeout) == 0
			if len(hosts) > 0 && (isExpired || !slices.ContainsFunc(silent, isResponsive)) {
				for _, index := range silent {
					s.peers.markSlow(content.Replicas[index].Node)
					if isExpired {
						s.peers.setSilent(content.Replicas[index].Node, true)
					}
				}
				return presence
			}
			if isExpired {
				s.enqueueProbes(content, silent, answers)
			}
		}
	}
	return presence
}

func (s *Service) enqueueProbes(content core.Content, indexes []int, answers chan<- probeAnswer) {
	s.probes.mu.Lock()
	defer s.probes.mu.Unlock()
	for _, index := range indexes {
		replica := content.Replicas[index]
		queue, hasSender := s.probes.queues[replica.Node]
		key := blob.Key{Fingerprint: content.Fingerprint, ID: replica.Blob}
		s.probes.queues[replica.Node] = append(queue, probeWaiter{key: key, index: index, answers: answers})
		if !hasSender {
			go s.runProbeSender(replica.Node)
		}
	}
}

// takeBatch empties the queue of node. If it returns nothing, the sender must exit.
func (p *probeQueues) takeBatch(node core.NodeID) []probeWaiter {
	p.mu.Lock()
	defer p.mu.Unlock()
	batch := p.queues[node]
	if p.queues[node] = nil; len(batch) == 0 {
		delete(p.queues, node)
	}
	return batch
}

// runProbeSender sends one batch at a time. If a batch is slow, a new sender takes over the queue.
func (s *Service) runProbeSender(node core.NodeID) {
	for batch := s.probes.takeBatch(node); len(batch) > 0; batch = s.probes.takeBatch(node) {
		successor := time.AfterFunc(shortProbeTimeout, func() { s.runProbeSender(node) })
		s.sendProbes(node, batch)
		if !successor.Stop() {
			return
		}
	}
}

func (s *Service) sendProbes(node core.NodeID, batch []probeWaiter) {
	request := &keysRequest{Keys: make([]blob.Key, len(batch))}
	for index, waiter := range batch {
		request.Keys[index] = waiter.key
	}
	slices.SortFunc(request.Keys, blob.Key.Compare)
	request.Keys = slices.Compact(request.Keys)
	ctx, cancel := context.WithTimeout(s.group.Context(), progressTimeout)
	defer cancel()
	response, err := probeMethod.Call(ctx, s.endpoint, node, request)
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		s.peers.setSilent(node, false)
	}
	for _, waiter := range batch {
		answer := probeAnswer{index: waiter.index}
		if err == nil && len(response.Presence) == len(request.Keys) {
			position, _ := slices.BinarySearchFunc(request.Keys, waiter.key, blob.Key.Compare)
			answer.presence = response.Presence[position]
		}
		select {
		case waiter.answers <- answer:
		default: // filled by answers to repeated probes; Probe repeats this one too
		}
	}
}

func (s *Service) serveProbe(_ context.Context, request *keysRequest) (*probeResponse, error) {
	response := &probeResponse{Presence: make([]Presence, len(request.Keys))}
	for index, key := range request.Keys {
		if err := s.store.CheckPresence(key); err == nil {
			response.Presence[index] = Present
		} else if blob.IsLost(err) {
			response.Presence[index] = Missing
		}
	}
	return response, nil
}
