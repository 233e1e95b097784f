package probe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// BatchTimeout is how long an unanswered batch delays the next one.
	BatchTimeout = 50 * time.Millisecond
	// slowHostBatchTimeout replaces it for a slow host, so that a probe waits for one long round trip and not two.
	slowHostBatchTimeout = time.Millisecond
	// diskTimeout is how long one disk may delay the answers about the others. It is below probeTimeout, so that
	// their host does not count as unresponsive.
	diskTimeout = 2 * ProbeRetryInterval
	// maxBatchLength takes a host a few milliseconds.
	maxBatchLength = 1024
)

var probeMethod = rpc.NewMethod[probeRequest, probeResponse]("content.Probe")

// IsProbeRequest reports whether frame, an encoded call to a peer, asks it to confirm its blobs.
func IsProbeRequest(frame []byte) bool { return probeMethod.DecodeRequest(frame) != nil }

// Prober asks hosts whether they hold their blobs, in one batch at a time for each probeQueue.
type Prober struct {
	*blobrpc.Host
	// expiredNodes has each core.NodeID from the timeout of a probe until the next answer to one.
	expiredNodes sync.Map
	queue        batching.Queue[probeQueue, probeWaiter]
	verifier     *verifier
}

// New returns a prober and registers its handler.
func New(local *blobrpc.Host) *Prober {
	p := &Prober{Host: local, verifier: newVerifier(local)}
	p.queue = batching.Queue[probeQueue, probeWaiter]{
		Process: p.sendBatch, MaxRunningCount: 1, MaxLength: maxBatchLength, GetStallTimeout: p.getBatchTimeout,
	}
	probeMethod.Handle(p.Endpoint, core.GuardHandler(p.Group, p.serveProbe))
	return p
}

// probeQueue identifies the probes that may share a batch. Those of small content never wait for a hung disk.
type probeQueue struct {
	node          core.NodeID
	isLarge       bool
	verifiesBytes bool
}

// probeWaiter asks for the blob at index of the content at position of a round.
type probeWaiter struct {
	key             blob.Key
	position, index int
	answers         chan<- probeAnswer
	trace           *tracing.Trace
}

type probeAnswer struct {
	position, index int
	presence        core.Presence
	// isVerdict means that the host was asked to hash the blob, and has finished.
	isVerdict bool
	// isUnverified means that the host is still reading the blob, and must be asked again.
	isUnverified bool
}

func (p *Prober) getBatchTimeout(queue probeQueue) time.Duration {
	if p.Placer.GetMember(queue.node).IsSlow {
		return slowHostBatchTimeout
	}
	return BatchTimeout
}

func (p *Prober) sendBatch(queue probeQueue, batch []probeWaiter) {
	keys := batching.Map(batch, func(waiter probeWaiter) blob.Key { return waiter.key })
	slices.SortFunc(keys, blob.Key.Compare)
	keys = slices.Compact(keys)
	ctx, cancel := context.WithTimeout(p.Group.Context(), blobrpc.ProgressTimeout)
	defer cancel()
	traces := slices.Compact(batching.Map(batch, func(waiter probeWaiter) *tracing.Trace { return waiter.trace }))
	spans := batching.Map(traces, func(trace *tracing.Trace) tracing.Span {
		return trace.StartSpan(tracing.Key{Method: probeMethod.GetName(), Node: queue.node})
	})
	request := &probeRequest{Keys: keys, VerifiesBytes: queue.verifiesBytes, IsLarge: queue.isLarge}
	response, err := probeMethod.Call(ctx, p.Endpoint, queue.node, request)
	for _, span := range spans {
		span.EndCall(err)
	}
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		p.expiredNodes.Delete(queue.node)
	}
	isRegistered := err == nil && response.Host == p.Placer.GetRegisteredHost(queue.node) &&
		p.Placer.CheckBootID(queue.node, response.BootID) == nil
	for _, waiter := range batch {
		answer := probeAnswer{position: waiter.position, index: waiter.index}
		if err == nil && len(response.Presence) == len(keys) {
			rank, _ := slices.BinarySearchFunc(keys, waiter.key, blob.Key.Compare)
			answer.presence = response.Presence[rank]
			_, answer.isUnverified = slices.BinarySearch(response.Unverified, rank)
			answer.isVerdict = queue.verifiesBytes && !answer.isUnverified
		}
		// Callers count hosts by the membership, which is outdated if the node's disk has moved.
		if answer.presence == core.Present && !isRegistered {
			answer.presence, answer.isUnverified = core.Unknown, false
		}
		select {
		case waiter.answers <- answer:
		default: // filled by answers to repeated probes; the round repeats this one too
		}
	}
}

func (p *Prober) serveProbe(ctx context.Context, request *probeRequest) (*probeResponse, error) {
	response := &probeResponse{Presence: make([]core.Presence, len(request.Keys)), Host: p.Name, BootID: p.BootID}
	for index, err := range p.Store.CheckPresences(request.Keys, diskTimeout) {
		response.Presence[index] = classifyError(err)
	}
	p.verifier.withholdStalled(request.Keys, response.Presence)
	if request.VerifiesBytes {
		p.verifier.verifyPresent(ctx, request, response)
	}
	return response, nil
}
