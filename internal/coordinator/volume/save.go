package volume

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/quota"
)

// This file decides, and performs no I/O. Each method takes the answer to a step and returns the next step.
// save_calls.go performs the steps for many saves at once, and scheduler.go forms those batches.

// maxAttempts bounds the repetitions of a step that was fenced or that lost a race.
const maxAttempts = 8

var (
	// ErrUnconfirmed asks for the bytes of content that the index lists. They restore its replicas.
	ErrUnconfirmed = fmt.Errorf("%w: no host confirms a replica", core.ErrContentMissing)

	errKeyReused = fmt.Errorf("%w: the idempotency key was already used for other content", core.ErrInvalid)
)

// step is the call that a save needs next. A duplicate goes through stepLookUp, stepProbe and stepLink, and new
// content through stepLookUp, stepSeal and stepCommit. For a single small body, stepOffer replaces the first two. Either
// waits for one log write. Content that is coded in its upload waits for two, in stepCommitEncoding and stepLink.
type step uint8

const (
	stepLookUp  step = iota // ask the index, and take the claim at its leader after a miss
	stepRefresh             // read the entry linearizably, to confirm a miss
	stepRenew               // get a current epoch to link with, by a log write
	stepProbe               // have hosts confirm enough blobs to survive the loss of one
	stepRecheck             // read the entry linearizably, since too few have
	stepSeal                // make the upload durable as fragments, or on two hosts with a third to follow
	stepLink                // write the link
	stepCommit              // list the sealed blobs in the index, in parallel with stepLink

	// These steps wait for other work. A save takes them alone, so that it delays no other.
	stepOffer          // have voters of the index shard look the content up, and verify or seal it
	stepCommitEncoding // list the sealed fragments in the index, before the link
	stepAwaitClaim     // wait for another upload of the content
	stepAwaitSeal      // wait for another save of this node that seals the content
	stepAwaitQuota     // wait for a measurement of the usage
	stepAwaitRepair    // have the index leader copy a replica, before the link
	stepAwaitListing   // have it replace a sealed blob that it refused to list, after the link
	stepCount

	// The remaining values end a save.
	linked
	notStored   // there is no entry, or every host lacks its replica
	unconfirmed // there is an entry, but no host confirms a replica in time
	failed      // save.err says why
)

// stepNames appear in the logs of requests, and in docs/operations/monitoring.md.
var stepNames = [stepCount]string{
	stepLookUp: "lookup", stepRefresh: "refresh", stepRenew: "renew", stepProbe: "probe", stepRecheck: "recheck",
	stepSeal: "seal", stepLink: "link", stepCommit: "commit", stepAwaitClaim: "await_claim",
	stepAwaitQuota: "await_quota", stepAwaitRepair: "await_repair", stepAwaitListing: "await_listing",
	stepAwaitSeal: "await_seal", stepCommitEncoding: "commit", stepOffer: "offer",
}

// byteSource says where a save gets the bytes if they are not stored.
type byteSource uint8

const (
	bytesUnavailable byteSource = iota // as in a copy
	bytesOnRequest                     // the client sends them after it is told of the miss
	bytesInBody                        // the request has a body that is not read yet
	bytesStaged                        // save.upload holds them
)

// save is the state machine that links content at a path. It removes nothing: whatever it leaves
// unlinked is reclaimed once the watermark has passed it, as after a crash of the coordinator.
type save struct {
	*Volume
	job    *saveJob
	target *Target
	source byteSource
	// claim names the content, and says how to wait for another upload of it.
	claim index.Claim
	// size is the declared or measured size, or core.UnknownSize.
	size int64
	// upload and getMD5 belong to bytesStaged. getMD5 may be nil.
	upload *content.Upload
	getMD5 func() core.MD5
	// hasMissed means that a lookup has just missed. acceptsStaleMiss means that a miss needs no confirmation.
	hasMissed, acceptsStaleMiss bool
	// isMember means that a tree will name the content. The save then ends where it would link, with the evidence in link.
	isMember bool
	// isKept means that a tree keeps the member already, so the save needs no recent epoch.
	isKept bool
	// isCommitDetached means that another save, with isOnlyCommit, lists the sealed blobs (save_detached_commit.go).
	isCommitDetached, isOnlyCommit bool
	// maxVerificationWait is that of LinkRequest.
	maxVerificationWait time.Duration

	next      step
	queuedAt  time.Time
	runCounts [stepCount]uint8
	// entry is the last answer of the index or, after stepSeal, the sealed blobs and their epoch.
	entry       index.Entry
	claimAnswer index.ClaimAnswer
	probed      redundancy.ProbeResult
	// hasConfirmedMiss means that a linearizable read has missed, so all blobs were listed during this save.
	hasConfirmedMiss bool
	// isVerified means that the hosts have hashed their blobs. The link may be fenced, and so might that of another.
	isVerified bool
	// reservation, if not nil, holds the save's share of the quotas. afterQuota is the step that waits for it.
	reservation *quota.Reservation
	afterQuota  step
	// ownLocks are held until the commit ends. awaitedLock belongs to stepAwaitSeal.
	ownLocks    [contentLockKindCount]*contentLock
	awaitedLock *contentLock

	// offerNodes belongs to stepOffer.
	offerNodes []core.NodeID
	// hedgesCommit lets a notice replace the first Commit (save_notice.go).
	hedgesCommit bool
	// extra is that of the last seal, until the index has listed the other blobs.
	extra *upload.ExtraReplica

	// link and commit are the two calls that may run at once. The last of them to end continues the save.
	link             namespace.LinkCall
	commit           index.CommitResult
	runningCallCount atomic.Int32

	result SaveResult
	err    error
}

func (v *Volume) newSave(target *Target, source byteSource, claim index.Claim, size int64) *save {
	claim.IsSmall, claim.OperationKey = isSmallSize(size), target.Idempotency.Key
	return &save{Volume: v, target: target, source: source, claim: claim, size: size}
}

func isSmallSize(size int64) bool { return size != core.UnknownSize && size < index.ClaimProgressBytes }

func (s *save) fail(err error) step {
	s.err = err
	return failed
}

// chooseFirstStep skips the lookup if its answer is known.
func (s *save) chooseFirstStep() step {
	switch {
	case s.claim.Fingerprint == core.EmptyFingerprint:
		return s.acceptEntry(index.Entry{LinkEpoch: s.epochs.Now()}, nil)
	case s.hasMissed:
		return stepSeal
	case s.isKept: // No fence would refuse the blobs of a stale entry.
		return stepRefresh
	}
	// A forced recovery may have lost the entry although its epoch is recent.
	cached, _ := s.entries.Get(s.claim.Fingerprint)
	if s.isRecent(cached.LinkEpoch) && !s.config.IsReclaimSuspended() && !s.mayHaveGainedMargin(cached) {
		return s.acceptEntry(cached, nil)
	}
	if s.prepareOffer() {
		return stepOffer
	}
	return stepLookUp
}

// mayHaveGainedMargin reports whether cached may predate the listing of a third replica. A lookup then costs less than
// the hashing that it can spare.
func (s *save) mayHaveGainedMargin(cached index.Entry) bool {
	return !isSmallSize(cached.Size) && s.source != bytesUnavailable &&
		len(cached.ListLocations()) < s.config.Content.CountInitialReplicas(core.BlobSize{StoredBytes: cached.Size})
}

// enterStep sets s.next to next, or to the step that must precede it.
func (s *save) enterStep(next step) {
	if next == stepLink && s.isMember {
		next = linked
	}
	if next == stepSeal || next == stepLink {
		if err := s.checkReserve(s.job.ctx, s.target, s.claim.Fingerprint); err != nil {
			next = s.fail(err)
		}
	}
	if (next == stepSeal || next == stepLink) && !s.isMember && !s.tryReserve() {
		next, s.afterQuota = stepAwaitQuota, next
	}
	if next = s.applyLocks(next); next < stepCount {
		if s.runCounts[next]++; s.runCounts[next] > maxAttempts {
			next = s.fail(s.newExhaustionError())
		}
	}
	s.next = next
}

// newExhaustionError names the cause for which s has repeated a step maxAttempts times.
func (s *save) newExhaustionError() error {
	if s.runCounts[stepAwaitRepair] > maxAttempts/2 {
		return fmt.Errorf("%w: too few hosts have confirmed the stored content with SHA-256 %s, also after %d repairs",
			core.ErrUnavailable, s.claim.Fingerprint, min(s.runCounts[stepAwaitRepair], maxAttempts))
	}
	return fmt.Errorf("%w: the save of %s was fenced or overtaken %d times", core.ErrUnavailable, s.claim.Fingerprint, maxAttempts)
}

// tryReserve reports whether s has its share of the quotas, and never waits for that.
func (s *save) tryReserve() bool {
	if s.reservation == nil {
		if reservation, isReserved := s.config.Quotas.TryReserve(s.target.buildCharge(s.size)); isReserved {
			s.reservation = &reservation
		}
	}
	return s.reservation != nil
}

// buildClaim returns the argument of stepLookUp. A later lookup follows the failure of an entry that a follower may
// still have, and a forced recovery may have lost any entry.
func (s *save) buildClaim() index.Claim {
	claim := s.claim
	claim.AcceptsFollower = s.runCounts[stepLookUp] == 1 && s.entry.Size == 0 && !s.config.IsReclaimSuspended()
	return claim
}

func (s *save) acceptLookup(answer index.ClaimAnswer) step {
	if answer.HasBacklog {
		s.config.Content.ReportBacklog()
	}
	switch s.claimAnswer = answer; {
	case answer.Err != nil:
		return s.fail(answer.Err)
	case answer.Entry != nil:
		return s.acceptEntry(*answer.Entry, nil)
	case answer.IsHeld && !s.claim.IsSmall && !s.hasConfirmedMiss:
		return stepRefresh // lets the save link to the awaited upload, however slowly that is hashed
	case answer.IsHeld:
		return stepAwaitClaim
	case s.source == bytesInBody || s.source == bytesStaged || s.acceptsStaleMiss:
		return s.handleMiss()
	}
	// The miss may come from a deposed leader. With a body that costs only an upload, but this save
	// reports it to a client.
	return stepRefresh
}

func (s *save) acceptRefresh(current index.Answer) step {
	if errors.Is(current.Err, core.ErrContentMissing) {
		if s.hasConfirmedMiss = true; s.claimAnswer.IsHeld {
			return stepAwaitClaim
		}
	}
	return s.acceptEntry(current.Entry, current.Err)
}

func (s *save) handleMiss() step {
	if s.source == bytesStaged {
		return stepSeal
	}
	return notStored
}

// acceptEntry continues from an answer of the index.
func (s *save) acceptEntry(entry index.Entry, err error) step {
	s.entry = entry
	switch {
	case errors.Is(err, core.ErrContentMissing):
		return s.handleMiss()
	case err != nil:
		return s.fail(err)
	case s.size != core.UnknownSize && s.size != entry.Size:
		return s.fail(fmt.Errorf("%w: declared size %d, but the content with SHA-256 %s has %d bytes",
			core.ErrSizeMismatch, s.size, s.claim.Fingerprint, entry.Size))
	}
	s.size = entry.Size
	switch {
	case entry.Size == 0:
		return s.prepareStoredLink(nil)
	case s.next != stepRenew && !s.isKept && !s.isRecent(entry.LinkEpoch):
		return stepRenew
	}
	return stepProbe
}

func (s *save) acceptRenewal(answer index.Answer) step {
	coverage.Mark("save renewed an entry")
	if errors.Is(answer.Err, core.ErrContentMissing) {
		return stepLookUp // to take the claim
	}
	return s.acceptEntry(answer.Entry, refuseUnknown(answer.Err))
}

// acceptProbe precedes the link, because that is a write too: it may replace a good file, and is
// acknowledged as surviving the loss of any host.
func (s *save) acceptProbe(probed redundancy.ProbeResult) step {
	if s.probed = probed; s.hasConfirmedMiss { // Its blobs are no older than those that the save could seal.
		s.probed = probed.AcceptUnverified()
	}
	switch {
	case s.probed.IsDurable(s.config.Members):
		s.isVerified = s.isVerified || !s.probed.HasMargin(s.config.Members)
		return s.prepareStoredLink(s.probed.SelectLocations(core.Present))
	case len(s.probed.Unverified) == 0:
	case s.source == bytesOnRequest || s.source == bytesInBody && !s.probed.HasMaxReplicas():
		return unconfirmed
	}
	return stepRecheck
}

func (s *save) acceptRecheck(current index.Answer) step {
	switch {
	case errors.Is(current.Err, core.ErrContentMissing):
		return stepLookUp // to take the claim
	case !s.isUnchanged(current):
		return s.acceptEntry(current.Entry, current.Err)
	case s.probed.CombinePresence() == core.Present && isAuxiliary(s.job.ctx):
		return s.prepareStoredLink(s.probed.SelectLocations(core.Present))
	case len(s.probed.Unverified) > 0 && (s.probed.HasMaxReplicas() || s.source == bytesUnavailable):
		return s.fail(fmt.Errorf("%w: %s has %d replicas and %d fragments, which their hosts have not verified in time",
			core.ErrUnavailable, s.claim.Fingerprint,
			len(s.probed.Replicas), len(s.probed.Presence)-len(s.probed.Replicas)))
	case s.probed.HasMaxReplicas(), s.needsOneFragment():
	case s.source == bytesStaged:
		return s.healContent()
	case s.probed.CombinePresence() != core.Present && s.source != bytesUnavailable:
		return unconfirmed
	}
	return stepAwaitRepair
}

// needsOneFragment reports whether a rebuild, which the save has not tried yet, makes the content durable. That stores
// far fewer bytes than the replicas of an upload do.
func (s *save) needsOneFragment() bool {
	return len(s.entry.Replicas) == 0 && s.probed.CombinePresence() == core.Present && len(s.probed.Unverified) == 0 &&
		s.runCounts[stepAwaitRepair] == 0
}

// healContent adds the staged bytes to an entry whose blobs are not durable.
func (s *save) healContent() step {
	coverage.Mark("duplicate upload healed its content")
	if s.entry.Encoding != nil {
		s.upload.RequireReplicas()
	}
	return stepSeal
}

func (s *save) isUnchanged(current index.Answer) bool {
	return current.Err == nil && slices.Equal(current.Entry.ListLocations(), s.entry.ListLocations())
}

func (s *save) acceptRepair(repaired core.Content) step {
	s.entry.Replicas, s.entry.Encoding = repaired.Replicas, repaired.Encoding
	if s.runCounts[stepAwaitRepair] == 1 && !s.isRecent(s.entry.LinkEpoch) { // the copy took long
		return stepRenew
	}
	return stepProbe // the repair is shared, so its confirmations may predate this save
}

// refuseUnknown reclassifies the failure of a command that changes no path, whatever became of it.
func refuseUnknown(err error) error {
	if errors.Is(err, core.ErrOutcomeUnknown) {
		return fmt.Errorf("%w: the index did not confirm the content (%s)", core.ErrUnavailable, err.Error())
	}
	return err
}
