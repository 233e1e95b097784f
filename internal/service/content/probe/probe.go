// Package probe asks hosts whether they hold their blobs.
package probe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// IsProbeRequest reports whether frame, an encoded call to a peer, asks it to confirm its blobs.
func IsProbeRequest(frame []byte) bool { return probeMethod.DecodeRequest(frame) != nil }

const (
	// A probe without an answer is repeated after ProbeRetryInterval. Once the content is readable without it,
	// Probe waits at most probeTimeout.
	ProbeRetryInterval = 500 * time.Millisecond
	probeTimeout       = 3 * ProbeRetryInterval
	// BatchTimeout is how long an unanswered batch delays the next one.
	BatchTimeout = 50 * time.Millisecond
	// slowHostBatchTimeout replaces it for a slow host, so that a probe waits for one long round trip and not two.
	slowHostBatchTimeout = time.Millisecond
	// copyDurationPerMiB estimates the cost of replacing a blob.
	copyDurationPerMiB = 10 * time.Millisecond
)

var probeMethod = rpc.NewMethod[blobrpc.KeysRequest, probeResponse]("content.Probe")

// Prober asks hosts whether they hold their blobs, in one batch at a time for each probeQueue.
type Prober struct {
	*blobrpc.Host
	// expiredNodes has each core.NodeID from the timeout of a probe until the next answer to one.
	expiredNodes sync.Map

	mu sync.Mutex
	// queues holds the probes that are not yet sent. A queue is a key while its sender runs.
	queues map[probeQueue][]probeWaiter
}

// New returns a prober and registers its handler.
func New(local *blobrpc.Host) *Prober {
	p := &Prober{Host: local, queues: map[probeQueue][]probeWaiter{}}
	probeMethod.Handle(p.Endpoint, core.GuardHandler(p.Group, p.serveProbe))
	return p
}

// probeQueue identifies the probes that may share a batch. A blob of large content has a queue of its own,
// because its host may wait for a seek or a hung disk.
type probeQueue struct {
	node      core.NodeID
	largeBlob core.BlobID
}

type probeWaiter struct {
	key   blob.Key
	index int
	// answers has room for one answer per blob.
	answers chan<- probeAnswer
}

type probeAnswer struct {
	index    int
	presence core.Presence
}

// Probe asks the hosts of content.ListLocations whether they hold their blobs, and returns the answers in
// the same order. Every answer was produced after the call began. A blob on a removed node is Missing.
//
// It returns once the loss of the Present blobs would take the failure of requiredHostCount hosts, or all
// have answered or failed, or the content is readable and the rest stay silent.
func (p *Prober) Probe(ctx context.Context, content core.Content, requiredHostCount int) []core.Presence {
	locations := content.ListLocations()
	presence := make([]core.Presence, len(locations))
	result := redundancy.ProbeResult{Content: content, Presence: presence}
	answers := make(chan probeAnswer, len(presence))
	silent := make([]int, 0, len(presence))
	for index, location := range locations {
		if member, _ := p.Members.GetMember(location.Node); member.Role == core.Removed {
			presence[index] = core.Missing
		} else {
			silent = append(silent, index)
		}
	}
	p.enqueueProbes(content, locations, silent, answers)
	ticker := time.NewTicker(rpc.SuspicionDelay)
	defer ticker.Stop()
	for waited, hostCount := time.Duration(0), 0; len(silent) > 0 && hostCount < requiredHostCount; {
		select {
		case <-ctx.Done():
			return presence
		case <-p.Group.Context().Done():
			return presence
		case answer := <-answers:
			position := slices.Index(silent, answer.index)
			if position < 0 {
				continue
			}
			silent, presence[answer.index] = slices.Delete(silent, position, position+1), answer.presence
			if result.CombinePresence() == core.Present {
				hostCount = max(result.CountToleratedFailures(p.Members), 0) + 1
			}
		case <-ticker.C:
			// Counting ticks keeps a pause of this node from being attributed to its peers.
			waited += rpc.SuspicionDelay
			if waited >= p.Endpoint.Silence().GetSuspicionDelay() {
				for _, index := range silent {
					p.Endpoint.Silence().StartCheck(locations[index].Node)
				}
			}
			isAwaited := func(index int) bool {
				return waited < p.computeWaitLimit(locations[index].Node, content.Size)
			}
			if hostCount > 0 && !slices.ContainsFunc(silent, isAwaited) {
				for _, index := range silent {
					p.Peers.MarkUnresponsive(locations[index].Node)
					if waited >= probeTimeout {
						p.expiredNodes.Store(locations[index].Node, nil)
					}
				}
				return presence
			}
			if waited%ProbeRetryInterval == 0 {
				p.enqueueProbes(content, locations, silent, answers)
			}
		}
	}
	return presence
}

// computeWaitLimit returns how long to wait for the answer of node about content of size bytes. A node that is
// only busy gets the whole probeTimeout, and a silent one as long as a copy of the content would take.
func (p *Prober) computeWaitLimit(node core.NodeID, size int64) time.Duration {
	_, isExpired := p.expiredNodes.Load(node)
	switch {
	case isExpired || p.Placer.GetMember(node).Liveness != core.Alive:
		return 0
	case p.Endpoint.Silence().IsSilent(node):
		return min(time.Duration(size>>20)*copyDurationPerMiB, probeTimeout)
	}
	return probeTimeout
}

func (p *Prober) enqueueProbes(
	content core.Content, locations []core.Location, indexes []int, answers chan<- probeAnswer,
) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, index := range indexes {
		location := locations[index]
		queue := probeQueue{node: location.Node}
		if !p.IsSmall(content.Size) {
			queue.largeBlob = location.Blob
		}
		waiters, hasSender := p.queues[queue]
		key := blob.Key{Fingerprint: content.Fingerprint, ID: location.Blob}
		p.queues[queue] = append(waiters, probeWaiter{key: key, index: index, answers: answers})
		if !hasSender {
			go p.runProbeSender(queue)
		}
	}
}

// takeBatch empties queue. If it returns nothing, the sender must exit.
func (p *Prober) takeBatch(queue probeQueue) []probeWaiter {
	p.mu.Lock()
	defer p.mu.Unlock()
	batch := p.queues[queue]
	if p.queues[queue] = nil; len(batch) == 0 {
		delete(p.queues, queue)
	}
	return batch
}

// runProbeSender sends one batch at a time. If a batch is slow, a new sender takes over the queue.
func (p *Prober) runProbeSender(queue probeQueue) {
	for batch := p.takeBatch(queue); len(batch) > 0; batch = p.takeBatch(queue) {
		timeout := BatchTimeout
		if p.Placer.GetMember(queue.node).IsSlow {
			timeout = slowHostBatchTimeout
		}
		successor := time.AfterFunc(timeout, func() { p.runProbeSender(queue) })
		p.sendProbes(queue.node, batch)
		if !successor.Stop() {
			return
		}
	}
}

func (p *Prober) sendProbes(node core.NodeID, batch []probeWaiter) {
	request := &blobrpc.KeysRequest{Keys: make([]blob.Key, len(batch))}
	for index, waiter := range batch {
		request.Keys[index] = waiter.key
	}
	slices.SortFunc(request.Keys, blob.Key.Compare)
	request.Keys = slices.Compact(request.Keys)
	ctx, cancel := context.WithTimeout(p.Group.Context(), blobrpc.ProgressTimeout)
	defer cancel()
	response, err := probeMethod.Call(ctx, p.Endpoint, node, request)
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		p.expiredNodes.Delete(node)
	}
	registeredHost := p.Placer.GetRegisteredHost(node)
	for _, waiter := range batch {
		answer := probeAnswer{index: waiter.index}
		if err == nil && len(response.Presence) == len(request.Keys) {
			position, _ := slices.BinarySearchFunc(request.Keys, waiter.key, blob.Key.Compare)
			answer.presence = response.Presence[position]
		}
		// Callers count hosts by the membership, which is outdated if the node's disk has moved.
		if answer.presence == core.Present && response.Host != registeredHost {
			answer.presence = core.Unknown
		}
		select {
		case waiter.answers <- answer:
		default: // filled by answers to repeated probes; Probe repeats this one too
		}
	}
}

func (p *Prober) serveProbe(_ context.Context, request *blobrpc.KeysRequest) (*probeResponse, error) {
	response := &probeResponse{Presence: make([]core.Presence, len(request.Keys)), Host: p.Name}
	for index, key := range request.Keys {
		if err := p.Store.CheckPresence(key); err == nil {
			response.Presence[index] = core.Present
		} else if core.IsLost(err) {
			response.Presence[index] = core.Missing
		}
	}
	return response, nil
}
