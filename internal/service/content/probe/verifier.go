package probe

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// maxConcurrentVerifications applies to small and to large blobs separately, since only the latter wait for disks.
	maxConcurrentVerifications = 16
	// maxStartedVerifications bounds those that take turns in these slots, for readingTimeSlice each. Each holds an
	// open file.
	maxStartedVerifications = 256
	readingTimeSlice        = 250 * time.Millisecond
	// maxStalledVerifications bounds the stalled readings that leave their slots to others. Each holds a thread.
	maxStalledVerifications = 128
	// smallSequenceLength is the number of small blobs that one goroutine reads.
	smallSequenceLength = 32
	// verificationPollTimeout is how long a host delays a batch of answers for the blobs that it is still reading.
	verificationPollTimeout = BatchTimeout
	// verdictRetention is how long a verdict waits for the callers that were told to ask again.
	verdictRetention = 2 * ProbeRetryInterval
	// verificationQueueTimeout is how long a verification stays queued after the last probe for it. That bounds the
	// backlog of a host whose callers have stopped waiting.
	verificationQueueTimeout = time.Minute
	// verificationStallTimeout is how long the reading of one block may take before its blob is core.Unknown.
	verificationStallTimeout = 15 * time.Second
	// minVerificationRate, in bytes per second, is far below that of a busy hard disk.
	minVerificationRate = 1 << 20
)

// EstimateMaxReadDuration returns the whole seconds that a busy host may need to hash a blob of size bytes.
func EstimateMaxReadDuration(size int64) time.Duration {
	return time.Duration(size/minVerificationRate) * time.Second
}

// verifier reads blobs for the probes that ask for it. All that ask for a blob meanwhile share one reading.
type verifier struct {
	*blobrpc.Host
	smallSlots, largeSlots slotPool
	stalledSlots           *semaphore.Weighted

	mu      sync.Mutex
	running map[blob.Key]*verification
}

// slotPool admits sequences in the order of their arrival. One that reads has a slot of both kinds.
type slotPool struct {
	started *semaphore.Weighted
	reading *readingSlots
}

func newSlotPool() slotPool {
	return slotPool{semaphore.NewWeighted(maxStartedVerifications), &readingSlots{}}
}

type verification struct {
	key blob.Key
	// presence is set before done is closed.
	presence core.Presence
	done     chan struct{}
	// isPolled means that a caller will ask again. verifier.mu guards it.
	isPolled bool
	sequence *sequence
}

// sequence is the state of the verifications that one goroutine performs in one slot.
type sequence struct {
	// lastProgress is when it got its slot or finished a block. It is nil while it waits for a slot.
	lastProgress atomic.Pointer[time.Time]
	// queueTimer ends the wait for the slot. Each probe resets it.
	queueTimer *time.Timer
	// unread has the members whose reading has not begun. verifier.mu guards it.
	unread []*verification
}

func newVerifier(local *blobrpc.Host) *verifier {
	return &verifier{
		Host: local, running: map[blob.Key]*verification{},
		smallSlots: newSlotPool(), largeSlots: newSlotPool(), stalledSlots: semaphore.NewWeighted(maxStalledVerifications),
	}
}

// withholdStalled confirms no blob whose reading hangs, to any probe. A save or a trim then uses other blobs instead of
// waiting for it. The blob is not marked as corrupt, since the stall may end.
func (v *verifier) withholdStalled(keys []blob.Key, presence []core.Presence) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for index, key := range keys {
		current := v.running[key]
		if current == nil || presence[index] != core.Present || core.IsClosed(current.done) {
			continue
		}
		if last := current.sequence.lastProgress.Load(); last != nil && time.Since(*last) > verificationStallTimeout {
			presence[index] = core.Unknown
		}
	}
}

// verifyPresent replaces each core.Present in response with a verdict, or marks it as unverified.
func (v *verifier) verifyPresent(ctx context.Context, request *probeRequest, response *probeResponse) {
	ctx, cancel := context.WithTimeout(ctx, verificationPollTimeout)
	defer cancel()
	for index, current := range v.startVerifications(request, response.Presence) {
		if current == nil {
			continue
		}
		select {
		case <-current.done:
		case <-ctx.Done():
		}
		v.mu.Lock()
		if core.IsClosed(current.done) {
			response.Presence[index] = current.presence
		} else {
			current.isPolled, response.Unverified = true, append(response.Unverified, index)
		}
		v.mu.Unlock()
	}
}

// startVerifications returns the verification of each blob that is present. The small ones are read in sequence.
func (v *verifier) startVerifications(request *probeRequest, presence []core.Presence) []*verification {
	v.mu.Lock()
	defer v.mu.Unlock()
	verifications := make([]*verification, len(request.Keys))
	var added []*verification
	for index, key := range request.Keys {
		if presence[index] != core.Present {
			continue
		}
		if v.running[key] == nil {
			v.running[key] = &verification{key: key, done: make(chan struct{})}
			added = append(added, v.running[key])
		} else if queued := v.running[key].sequence; queued != nil && queued.lastProgress.Load() == nil {
			queued.queueTimer.Reset(verificationQueueTimeout)
		}
		verifications[index] = v.running[key]
	}
	sequenceLength, slots := smallSequenceLength, v.smallSlots
	if request.IsLarge {
		sequenceLength, slots = 1, v.largeSlots
	}
	for members := range slices.Chunk(added, sequenceLength) {
		v.startSequence(members, slots)
	}
	return verifications
}

// startSequence requires mu.
func (v *verifier) startSequence(members []*verification, slots slotPool) {
	queueCtx, cancel := context.WithCancel(v.Group.Context())
	started := &sequence{queueTimer: time.AfterFunc(verificationQueueTimeout, cancel), unread: members}
	for _, member := range members {
		member.sequence = started
	}
	v.Group.Go(func() {
		defer cancel()
		defer started.queueTimer.Stop()
		if slots.started.Acquire(queueCtx, 1) == nil {
			v.readBlobs(started, slots)
			return
		}
		for _, member := range members {
			v.recordVerdict(member, core.Unknown)
		}
	})
}

// readBlobs outlasts its callers, so that damage is marked for repair however large a blob is. It releases its slots
// when it ends, or earlier if it stalls. A stall also passes the unread blobs to a new sequence.
func (v *verifier) readBlobs(current *sequence, slots slotPool) {
	slots.reading.acquire()
	sliceStart := time.Now()
	releaseSlots := sync.OnceFunc(func() {
		slots.reading.release()
		slots.started.Release(1)
	})
	defer releaseSlots()
	finished := make(chan struct{})
	defer close(finished)
	stallTimer := time.AfterFunc(verificationStallTimeout, func() {
		v.requeueUnread(current, slots)
		if v.stalledSlots.TryAcquire(1) {
			releaseSlots()
			<-finished
			v.stalledSlots.Release(1)
		}
	})
	defer stallTimer.Stop()
	recordProgress := func(remainingBytes int64) {
		if stallTimer.Stop() { // It must fire only once, and may then have released the slots.
			if time.Since(sliceStart) >= readingTimeSlice {
				current.lastProgress.Store(nil)
				slots.reading.yield(remainingBytes)
				sliceStart = time.Now()
			}
			stallTimer.Reset(verificationStallTimeout)
		}
		current.lastProgress.Store(new(time.Now()))
	}
	recordProgress(0)
	for member := v.takeUnread(current); member != nil; member = v.takeUnread(current) {
		v.recordVerdict(member, classifyError(v.Store.VerifyBlob(v.Group.Context(), member.key, recordProgress)))
	}
}

// takeUnread returns the next member of current, or nil.
func (v *verifier) takeUnread(current *sequence) (next *verification) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(current.unread) > 0 {
		next, current.unread = current.unread[0], current.unread[1:]
	}
	return next
}

func (v *verifier) requeueUnread(stalled *sequence, slots slotPool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(stalled.unread) > 0 {
		v.startSequence(stalled.unread, slots)
		stalled.unread = nil
	}
}

func (v *verifier) recordVerdict(ended *verification, presence core.Presence) {
	v.mu.Lock()
	defer v.mu.Unlock()
	ended.presence = presence
	close(ended.done)
	if !ended.isPolled {
		delete(v.running, ended.key)
		return
	}
	time.AfterFunc(verdictRetention, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		delete(v.running, ended.key)
	})
}

func classifyError(err error) core.Presence {
	switch {
	case err == nil:
		return core.Present
	case core.IsLost(err):
		return core.Missing
	}
	return core.Unknown
}
