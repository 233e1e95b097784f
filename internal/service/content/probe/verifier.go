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
	smallSlots, largeSlots *semaphore.Weighted

	mu      sync.Mutex
	running map[blob.Key]*verification
}

type verification struct {
	key blob.Key
	// presence is set before done is closed.
	presence core.Presence
	done     chan struct{}
	// isPolled means that a caller will ask again. verifier.mu guards it.
	isPolled bool
	// lastProgress is when the reading began or finished its last block. It is nil in the queue.
	lastProgress atomic.Pointer[time.Time]
	// queueCtx ends the wait for a slot when queueTimer expires. Each probe resets that.
	queueCtx    context.Context
	cancelQueue context.CancelFunc
	queueTimer  *time.Timer
}

func newVerifier(local *blobrpc.Host) *verifier {
	return &verifier{
		Host: local, running: map[blob.Key]*verification{},
		smallSlots: semaphore.NewWeighted(maxConcurrentVerifications),
		largeSlots: semaphore.NewWeighted(maxConcurrentVerifications),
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
		if last := current.lastProgress.Load(); last != nil && time.Since(*last) > verificationStallTimeout {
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
			v.running[key] = v.newVerification(key)
			added = append(added, v.running[key])
		} else if !core.IsClosed(v.running[key].done) {
			v.running[key].queueTimer.Reset(verificationQueueTimeout)
		}
		verifications[index] = v.running[key]
	}
	sequenceLength := smallSequenceLength
	if request.IsLarge {
		sequenceLength = 1
	}
	for sequence := range slices.Chunk(added, sequenceLength) {
		v.Group.Go(func() {
			for _, current := range sequence {
				v.recordVerdict(current, classifyError(v.readBlob(current, request.IsLarge)))
			}
		})
	}
	return verifications
}

func (v *verifier) newVerification(key blob.Key) *verification {
	ctx, cancel := context.WithCancel(v.Group.Context())
	return &verification{
		key: key, done: make(chan struct{}),
		queueCtx: ctx, cancelQueue: cancel, queueTimer: time.AfterFunc(verificationQueueTimeout, cancel),
	}
}

// readBlob outlasts its callers, so that damage is marked for repair however large the blob is.
func (v *verifier) readBlob(queued *verification, isLarge bool) error {
	slots := v.smallSlots
	if isLarge {
		slots = v.largeSlots
	}
	if err := slots.Acquire(queued.queueCtx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	recordProgress := func() { queued.lastProgress.Store(new(time.Now())) }
	recordProgress()
	return v.Store.VerifyBlob(v.Group.Context(), queued.key, recordProgress)
}

func (v *verifier) recordVerdict(ended *verification, presence core.Presence) {
	v.mu.Lock()
	defer v.mu.Unlock()
	ended.presence = presence
	close(ended.done)
	ended.queueTimer.Stop()
	ended.cancelQueue()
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
