package probe

import (
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
)

// This file decides when a round has the hosts hash their blobs. See journal/duplicate-margin.md.

const (
	// Content of up to a block divided by eagerHashDivisor, or 128 KiB, is hashed at once. That takes a host less time
	// than a message, and the first two of three hosts answer sooner than the last one.
	eagerHashDivisor = 8
	// maxEagerHashCount is the number of contents above which a round waits for their margin instead. They share their
	// messages, so the hashing would be a fifth of the CPU time of their saves.
	maxEagerHashCount = 32
	// hashDurationPerMiB estimates the cost of a verification, which is how long the margin is worth waiting for.
	hashDurationPerMiB = 2 * time.Millisecond
)

// Verification says whether hosts hash their blobs before they confirm them. With the zero value, they do not.
type Verification struct {
	// Timeout bounds the wait for that. A blob that is still being read then is core.Unknown, and listed in
	// redundancy.ProbeResult.Unverified.
	Timeout time.Duration
	// AcceptsMargin confirms blobs without their verdicts if redundancy.ProbeResult.HasMargin holds for those that exist.
	// The hosts then read large content only if that margin is missing or late.
	AcceptsMargin bool
}

func (r *round) initializeVerification(probe *contentProbe) {
	probe.isHashing = r.verification.Timeout > 0
	if probe.isHashing && r.verification.AcceptsMargin {
		probe.unhashed = slices.Clone(probe.Presence)
		isEager := probe.Size <= int64(r.Store.BlockSize()/eagerHashDivisor) && len(r.probes) <= maxEagerHashCount
		probe.isHashing = isEager || !r.expectsMargin(probe)
	}
}

// exists reports whether the host of the blob at index has answered that it has the blob.
func (p *contentProbe) exists(index int) bool {
	return p.unhashed != nil && p.unhashed[index] == core.Present
}

// applyMargin records answer. If the blobs that exist then have the margin, it confirms them and returns true.
func (r *round) applyMargin(probe *contentProbe, answer probeAnswer) bool {
	if probe.unhashed == nil {
		return false
	}
	probe.unhashed[answer.index] = answer.presence
	existing := redundancy.ProbeResult{Content: probe.Content, Presence: probe.unhashed}
	if existing.CombinePresence() != core.Present || !existing.HasMargin(r.Members) {
		return false
	}
	coverage.Mark("duplicate was confirmed by its margin")
	probe.Presence, probe.silent = probe.unhashed, nil
	return true
}

// expectsMargin reports whether the blobs that exist have the margin together with those whose hosts should answer soon.
func (r *round) expectsMargin(probe *contentProbe) bool {
	expected := redundancy.ProbeResult{Content: probe.Content, Presence: slices.Clone(probe.unhashed)}
	if r.waited <= max(min(time.Duration(probe.Size>>20)*hashDurationPerMiB, probeTimeout), r.batchDelay, r.Endpoint.Silence().GetSiteAllowance()) {
		for _, index := range probe.silent {
			if r.computeWaitLimit(probe.locations[index].Node, probe.Size) > r.waited {
				expected.Presence[index] = core.Present
			}
		}
	}
	return expected.HasMargin(r.Members)
}

// startHashingIfNeeded asks the hosts for verdicts once the margin is no longer expected.
func (r *round) startHashingIfNeeded(position int) {
	probe := &r.probes[position]
	if probe.unhashed == nil || probe.isHashing || r.expectsMargin(probe) {
		return
	}
	coverage.Mark("duplicate was hashed for lack of an expected margin")
	probe.isHashing, probe.hashingStart = true, r.waited
	for _, index := range probe.silent {
		r.queue.Add(r.newWaiter(position, index))
	}
}

// pollVerification asks again for a blob that its host is still reading. The answers to repeated probes arrive
// together, and cause one poll.
func (r *round) pollVerification(answer probeAnswer) {
	probe := &r.probes[answer.position]
	if last, isPolled := probe.polledAt[answer.index]; isPolled && last == r.waited {
		return
	}
	if probe.polledAt == nil {
		probe.polledAt = map[int]time.Duration{}
	}
	probe.polledAt[answer.index] = r.waited
	r.queue.Add(r.newWaiter(answer.position, answer.index))
}

// listUnverified returns the indexes of the blobs whose hosts have recently answered that they are reading them.
func (r *round) listUnverified(probe *contentProbe) (indexes []int) {
	for _, index := range probe.silent {
		if last, isPolled := probe.polledAt[index]; isPolled && r.waited < last+SilenceTimeout {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
