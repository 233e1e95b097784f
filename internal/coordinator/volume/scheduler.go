package volume

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// All saves of a node pass through one queue, which has a lane for each step and destination. The saves in a lane
// share a call, whether they come from one request or from many. A save has no goroutine, timer or context of its own,
// and an unavailable shard delays only the saves that need it. See journal/batched-saves.md.

// maxSharedSealSize is the size from which the compression of one body would noticeably delay other requests.
const maxSharedSealSize = 64 << 10

// saveJob is what the saves of one request share.
type saveJob struct {
	job
	// isBatch means that the request has several saves.
	isBatch bool
	barrier lookupBarrier
	// finishPriority is set once a save has passed its lookup, which may wait for a large upload.
	prioritize     sync.Once
	finishPriority func()
}

// lane identifies the saves that may share a call.
type lane struct {
	step step
	// shard is zero for a step that calls no shard.
	shard shard.ID
	// job, if not nil, keeps the call to one request.
	job *saveJob
	// verification belongs to stepProbe.
	verification probe.Verification
}

func (s *save) getJob() *job { return &s.job.job }

func (s *save) getQueueTime() time.Time { return s.queuedAt }

// runSaves returns once all of saves have ended. A call that a save shares with other requests may outlast ctx.
func (v *Volume) runSaves(ctx context.Context, saves ...*save) {
	current := &saveJob{job: job{ctx: ctx, trace: tracing.GetTrace(ctx)}, isBatch: len(saves) > 1}
	current.running.Add(len(saves))
	if len(saves) == 1 && !saves[0].isMember {
		v.config.Router.PrefetchLeaderTime(ctx, shard.Namespace, shard.Key(saves[0].target.Path))
	}
	for _, s := range saves {
		s.job = current
		s.enterStep(s.chooseFirstStep())
	}
	v.scheduleSaves(saves)
	current.running.Wait()
	if current.finishPriority != nil {
		current.finishPriority()
	}
	var fileCount, byteCount int64
	for _, s := range saves {
		if s.next == linked {
			fileCount, byteCount = fileCount+1, byteCount+s.size
		}
	}
	current.trace.AddSaves(fileCount, byteCount)
}

// scheduleSaves queues each of saves for its next step, or ends it.
func (v *Volume) scheduleSaves(saves []*save) { v.queueSaves(v.passBarriers(saves)) }

func (v *Volume) queueSaves(saves []*save) {
	savesByLane, now := map[lane][]*save{}, time.Now()
	addSave := func(s *save, next step) {
		chosen := s.chooseLane(next)
		savesByLane[chosen] = append(savesByLane[chosen], s)
	}
	for _, s := range append(slices.Clip(saves), v.detachCommits(saves)...) {
		if s.next >= stepCount {
			s.finish()
			continue
		}
		if s.next != stepLookUp && s.next != stepAwaitClaim && s.next != stepRefresh {
			s.job.prioritize.Do(func() { s.job.finishPriority = v.config.Content.PrioritizeSave(s.upload) })
		}
		s.queuedAt = now
		s.runningCallCount.Store(1)
		addSave(s, s.next)
		if s.next == stepCommit && !s.isMember && !s.isOnlyCommit {
			s.runningCallCount.Add(1)
			addSave(s, stepLink)
		}
	}
	for chosen, queued := range savesByLane {
		v.saves.Add(chosen, queued...)
	}
}

func (s *save) chooseLane(next step) lane {
	shards := s.config.Router.Map()
	switch next {
	case stepLookUp, stepRefresh, stepRenew, stepRecheck, stepCommit:
		if next == stepCommit && s.hedgesCommit {
			break
		}
		return lane{step: next, shard: shards.FindID(shard.Index, index.EncodeKey(s.claim.Fingerprint))}
	case stepLink:
		return lane{step: next, shard: shards.FindID(shard.Namespace, shard.Key(s.target.Path))}
	case stepProbe:
		verification := s.chooseVerification()
		if verification.Timeout > verificationTimeout {
			return lane{step: next, job: s.job, verification: verification}
		}
		return lane{step: next, verification: verification}
	case stepSeal:
		if !s.job.isBatch && !s.isMember && s.size <= maxSharedSealSize && s.config.Content.IsSmall(s.size) {
			return lane{step: next}
		}
	}
	return lane{step: next, job: s.job}
}

func (s *save) finish() {
	s.releaseLocks(false, nil)
	switch {
	case s.reservation == nil:
	case errors.Is(s.err, core.ErrOutcomeUnknown):
		s.reservation.FinishUnknown()
	default:
		s.reservation.Finish(s.next == linked)
	}
	s.job.running.Done()
}
