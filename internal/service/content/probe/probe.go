// Package probe asks hosts whether they hold their blobs.
package probe

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// ProbeRetryInterval is the time after which a probe without an answer is repeated.
	ProbeRetryInterval = 500 * time.Millisecond
	// probeTimeout bounds the wait for a host once the content is readable without it.
	probeTimeout = 3 * ProbeRetryInterval
	// batchLatencyFactor sets round.batchDelay, to at most 260 ms. A batch waits for the slowest of many hosts.
	batchLatencyFactor = 2
	// copyDurationPerMiB estimates the cost of replacing a blob.
	copyDurationPerMiB = 10 * time.Millisecond
	// SilenceTimeout bounds the wait for hosts of which too few answer.
	SilenceTimeout = 2 * time.Second
)

// contentProbe collects the answers about one content.
type contentProbe struct {
	redundancy.ProbeResult
	locations []core.Location
	// silent holds the indexes of the locations without a final answer.
	silent []int
	// unhashed is Presence in which a blob is core.Present as soon as its host has it. It is nil unless
	// Verification.AcceptsMargin.
	unhashed []core.Presence
	// isHashing means that the hosts are asked to hash their blobs, since the value hashingStart of round.waited.
	isHashing    bool
	hashingStart time.Duration
	// polledAt holds, for each location that its host is still reading, round.waited at the last such answer.
	polledAt map[int]time.Duration
	// hostCount is the number of hosts whose failure would lose the Present blobs, or zero if they are not readable.
	hostCount  int
	isFinished bool
}

// round is one call of ProbeAll.
type round struct {
	*Prober
	trace             *tracing.Trace
	probes            []contentProbe
	requiredHostCount int
	verification      Verification
	// waited counts ticks, which keeps a pause of this node from being attributed to its peers.
	waited time.Duration
	// batchDelay is the value of waited before which no host of a large batch is late. It is zero while calls are fast.
	// In a slow cluster, each batch would otherwise ask its hosts again, have them hash, and link in several calls.
	batchDelay time.Duration
	// answers has room for two answers per blob: its presence and its verdict.
	answers chan probeAnswer
	// finished holds the positions in probes that are not yet yielded.
	finished     []int
	pendingCount int
}

// Probe is ProbeAll for one content.
func (p *Prober) Probe(ctx context.Context, content core.Content, requiredHostCount int) (presence []core.Presence) {
	for _, results := range p.ProbeAll(ctx, []core.Content{content}, requiredHostCount) {
		presence = results[0].Presence
	}
	return presence
}

// ProbeAll asks the hosts of contents whether they hold their blobs, with one call for each host. Every answer was
// produced after the call began. A blob on a removed node is Missing.
//
// A content is finished once the loss of its Present blobs would take the failure of requiredHostCount hosts, or all
// have answered or failed, or it is readable and the rest stay silent, or ctx ends. ProbeAll yields each content once,
// as its position and its result: all of them together, unless some take longer than rpc.SuspicionDelay and round.batchDelay.
func (p *Prober) ProbeAll(
	ctx context.Context, contents []core.Content, requiredHostCount int,
) iter.Seq2[[]int, []redundancy.ProbeResult] {
	return p.VerifyAll(ctx, contents, requiredHostCount, Verification{})
}

// Verify is VerifyAll for one content.
func (p *Prober) Verify(
	ctx context.Context, content core.Content, requiredHostCount int, verification Verification,
) (result redundancy.ProbeResult) {
	for _, results := range p.VerifyAll(ctx, []core.Content{content}, requiredHostCount, verification) {
		result = results[0]
	}
	return result
}

// VerifyAll is ProbeAll in which the hosts hash their blobs as verification says. A host that does not answer such a
// request gets SilenceTimeout.
func (p *Prober) VerifyAll(
	ctx context.Context, contents []core.Content, requiredHostCount int, verification Verification,
) iter.Seq2[[]int, []redundancy.ProbeResult] {
	return func(yield func([]int, []redundancy.ProbeResult) bool) {
		r := p.newRound(contents, requiredHostCount, verification)
		r.trace = tracing.GetTrace(ctx)
		r.sendProbes()
		ticker := time.NewTicker(rpc.SuspicionDelay)
		defer ticker.Stop()
		for r.pendingCount > 0 {
			select {
			case <-ctx.Done():
				r.finishAll()
			case <-p.Group.Context().Done():
				r.finishAll()
			case answer := <-r.answers:
				r.recordAnswer(answer)
			case <-ticker.C:
				r.waited += rpc.SuspicionDelay
				r.handleTick()
				if len(r.finished) > 0 && r.waited >= r.batchDelay && !yield(r.takeFinished()) {
					return
				}
			}
		}
		if len(r.finished) > 0 {
			yield(r.takeFinished())
		}
	}
}

func (p *Prober) newRound(contents []core.Content, requiredHostCount int, verification Verification) *round {
	r := &round{
		Prober: p, probes: make([]contentProbe, len(contents)),
		requiredHostCount: requiredHostCount, verification: verification, pendingCount: len(contents),
	}
	if len(contents) > maxEagerHashCount {
		r.batchDelay = batchLatencyFactor * p.Endpoint.Silence().GetExcessDelay()
	}
	blobCount := 0
	for position, content := range contents {
		probe := &r.probes[position]
		probe.Content, probe.locations = content, content.ListLocations()
		probe.Presence, probe.silent = make([]core.Presence, len(probe.locations)), make([]int, 0, len(probe.locations))
		for index, location := range probe.locations {
			if member, _ := p.Members.GetMember(location.Node); member.Role == core.Removed {
				probe.Presence[index] = core.Missing
			} else {
				probe.silent = append(probe.silent, index)
			}
		}
		if blobCount += len(probe.silent); len(probe.silent) == 0 {
			r.finishProbe(position)
		}
		r.initializeVerification(probe)
	}
	r.answers = make(chan probeAnswer, 2*blobCount)
	return r
}

// listPending yields the probes that are not finished.
func (r *round) listPending(yield func(int, *contentProbe) bool) {
	for position := range r.probes {
		if probe := &r.probes[position]; !probe.isFinished && !yield(position, probe) {
			return
		}
	}
}

// sendProbes asks for all answers that are still needed.
func (r *round) sendProbes() {
	waitersByQueue := map[probeQueue][]probeWaiter{}
	for position, probe := range r.listPending {
		for _, index := range probe.silent {
			queue, waiter := r.newWaiter(position, index)
			waitersByQueue[queue] = append(waitersByQueue[queue], waiter)
		}
	}
	for queue, waiters := range waitersByQueue {
		r.queue.Add(queue, waiters...)
	}
}

func (r *round) newWaiter(position, index int) (probeQueue, probeWaiter) {
	probe := &r.probes[position]
	location := probe.locations[index]
	queue := probeQueue{node: location.Node, isLarge: !r.IsSmall(probe.Size), verifiesBytes: probe.isHashing}
	key := blob.Key{Fingerprint: probe.Fingerprint, ID: location.Blob}
	return queue, probeWaiter{key: key, position: position, index: index, answers: r.answers, trace: r.trace}
}

func (r *round) recordAnswer(answer probeAnswer) {
	probe := &r.probes[answer.position]
	silentIndex := slices.Index(probe.silent, answer.index)
	if probe.isFinished || silentIndex < 0 {
		return
	}
	if r.verification.Timeout == 0 || answer.isVerdict || answer.presence != core.Present {
		probe.silent = slices.Delete(probe.silent, silentIndex, silentIndex+1)
		probe.Presence[answer.index] = answer.presence
		if probe.CombinePresence() == core.Present {
			probe.hostCount = max(probe.CountToleratedFailures(r.Members), 0) + 1
		}
	}
	switch {
	case len(probe.silent) == 0 || probe.hostCount >= r.requiredHostCount || r.applyMargin(probe, answer):
		r.finishProbe(answer.position)
	case answer.isUnverified:
		r.pollVerification(answer)
	case answer.presence != core.Present:
		r.startHashingIfNeeded(answer.position)
	}
}

// handleTick finishes the readable contents whose silent hosts have had their time, and asks the others again.
func (r *round) handleTick() {
	isSuspicious := r.waited >= r.Endpoint.Silence().GetSuspicionDelay()
	for position, probe := range r.listPending {
		r.startHashingIfNeeded(position)
		waited := r.waited - probe.hashingStart
		isVerifying := len(r.listUnverified(probe)) > 0
		if isVerifying && r.waited < r.verification.Timeout {
			continue
		}
		if isVerifying || probe.isHashing && waited >= SilenceTimeout {
			r.finishProbe(position)
			continue
		}
		isAwaited := false
		for _, index := range probe.silent {
			node := probe.locations[index].Node
			if isSuspicious && (probe.isHashing || !probe.exists(index)) {
				r.Endpoint.Silence().StartCheck(node)
			}
			isAwaited = isAwaited || waited < r.computeWaitLimit(node, probe.Size)
		}
		if probe.hostCount == 0 || isAwaited {
			continue
		}
		for _, index := range probe.silent {
			r.Peers.MarkUnresponsive(probe.locations[index].Node)
			if waited >= probeTimeout {
				r.expiredNodes.Store(probe.locations[index].Node, nil)
			}
		}
		r.finishProbe(position)
	}
	if r.waited%ProbeRetryInterval == 0 {
		r.sendProbes()
	}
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

func (r *round) finishProbe(position int) {
	probe := &r.probes[position]
	probe.isFinished, probe.Unverified = true, r.listUnverified(probe)
	r.finished = append(r.finished, position)
	r.pendingCount--
}

func (r *round) finishAll() {
	for position := range r.listPending {
		r.finishProbe(position)
	}
}

func (r *round) takeFinished() (positions []int, results []redundancy.ProbeResult) {
	positions, r.finished = r.finished, nil
	slices.Sort(positions) // keeps neighboring paths together in the next step
	for _, position := range positions {
		results = append(results, r.probes[position].ProbeResult)
	}
	return positions, results
}
