// Package watermark follows the cluster's watermark: the epoch below which the index knows every ref
// and every linked blob. The floor of an index shard must never pass it, so whatever raises one first
// waits here. Package namespace computes the value.
package watermark

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// MaxLag bounds Tracker's lag, so that an orphaned blob does not wait for a long reclaim delay.
const MaxLag = 12

// ErrLagging means that a wait has timed out after the collector had answered with a watermark below the target.
var ErrLagging = fmt.Errorf(
	"%w: a namespace shard is late, or has acquisitions that the index has not received", core.ErrUnavailable)

// Tracker is one node's view of the watermark. It is safe for concurrent use.
//
// Raising the watermark costs a log write on every namespace shard, and fences the saves with an older
// epoch. Routine work therefore lets it lag behind the current epoch, and raises it in steps.
type Tracker struct {
	namespace namespace.Client
	epochs    *core.EpochClock
	lag       core.Epoch
	shards    *routing.Map
	// Reset replaces known, so that no earlier call can raise it.
	known atomic.Pointer[knownWatermark]
	// answerCount counts the answers of the collector.
	answerCount atomic.Uint64

	mu sync.Mutex
	// queryDone is closed when the query in flight ends. It is nil while there is none.
	queryDone chan struct{}
}

// knownWatermark is a value that the watermark has had, by the first namespace shard of generation or a later one.
type knownWatermark struct {
	atomic.Uint64
	generation uint64
}

// NewTracker returns a Tracker with a lag of 1 to MaxLag epochs.
func NewTracker(router *routing.Router, lag core.Epoch) *Tracker {
	t := &Tracker{
		namespace: namespace.NewClient(router), epochs: router.Endpoint().Epochs(), lag: min(max(lag, 1), MaxLag),
		shards: router.Map(),
	}
	t.Reset()
	return t
}

// Reset forgets all past values of the watermark. They may come from shards that a forced recovery has replaced.
func (t *Tracker) Reset() { t.known.Store(&knownWatermark{generation: t.getCollectorGeneration()}) }

func (t *Tracker) getCollectorGeneration() uint64 {
	collector, _ := t.shards.Lookup(shard.Namespace, "")
	return collector.Generation
}

// getKnown forgets the values of a replaced collector, which a node can still ask after it has learned of the loss.
func (t *Tracker) getKnown() *knownWatermark {
	if multiraft.IsReplacement(t.getCollectorGeneration(), t.known.Load().generation) {
		t.Reset()
	}
	return t.known.Load()
}

// IsRecent reports whether a link with epoch is unlikely to be fenced.
func (t *Tracker) IsRecent(epoch core.Epoch) bool {
	return epoch != 0 && epoch+t.lag/2 >= t.epochs.Now()
}

// GetDueEpoch returns the epoch below which routine work may call WaitUntilAbove.
func (t *Tracker) GetDueEpoch() core.Epoch {
	step := max(t.lag/2, 1)
	lagging := max(t.epochs.Now(), t.lag) - t.lag
	return max(lagging-lagging%step, core.Epoch(t.getKnown().Load()))
}

// IsCheapToRaise reports whether the namespace has so few shards that routine work may pass GetDueEpoch. In a larger
// one, some node would do so in every epoch, and fence the saves that rely on IsRecent.
func (t *Tracker) IsCheapToRaise() bool {
	const maxShardCount = 16
	return t.shards.EstimateCount(shard.Namespace) <= maxShardCount
}

// IsAbove reports whether WaitUntilAbove would return nil without a call.
func (t *Tracker) IsAbove(epoch core.Epoch) bool { return core.Epoch(t.getKnown().Load()) > epoch }

// WaitUntilAbove raises the watermark, and returns nil once it is above epoch. It waits for as long as
// a namespace shard, or an index shard for which one has an acquisition, is unavailable.
func (t *Tracker) WaitUntilAbove(ctx context.Context, epoch core.Epoch) error {
	initialAnswerCount := t.answerCount.Load()
	for known := t.getKnown(); core.Epoch(known.Load()) <= epoch; known = t.getKnown() {
		err := t.shareQuery(ctx, known, max(epoch+1, t.GetDueEpoch()))
		if err == nil {
			continue
		}
		if errors.Is(ctx.Err(), context.DeadlineExceeded) && t.answerCount.Load() > initialAnswerCount {
			err = fmt.Errorf("%w (it is at epoch %d)", ErrLagging, known.Load())
		}
		return fmt.Errorf("raise the watermark above epoch %d: %w", epoch, err)
	}
	return nil
}

// shareQuery asks the collector for target and raises known, or waits for the end of another caller's query. The
// collector's load therefore follows the number of nodes, and not that of the index shards.
func (t *Tracker) shareQuery(ctx context.Context, known *knownWatermark, target core.Epoch) error {
	done, isOwner := t.joinQuery()
	if !isOwner {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("%w: the namespace shard did not answer: %s", core.ErrUnavailable, ctx.Err().Error())
		}
	}
	defer t.finishQuery()
	watermark, err := t.namespace.RaiseWatermark(ctx, target)
	if err == nil {
		t.answerCount.Add(1)
		known.Store(max(uint64(watermark), known.Load()))
	}
	return err
}

// joinQuery returns queryDone. If isOwner, the caller must send the query and call finishQuery.
func (t *Tracker) joinQuery() (done <-chan struct{}, isOwner bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if isOwner = t.queryDone == nil; isOwner {
		t.queryDone = make(chan struct{})
	}
	return t.queryDone, isOwner
}

func (t *Tracker) finishQuery() {
	t.mu.Lock()
	defer t.mu.Unlock()
	close(t.queryDone)
	t.queryDone = nil
}

// RaiseToDueEpoch returns a value that the watermark has reached: GetDueEpoch, unless that fails.
func (t *Tracker) RaiseToDueEpoch(ctx context.Context) core.Epoch {
	dueEpoch := t.GetDueEpoch()
	if dueEpoch == 0 || t.WaitUntilAbove(ctx, dueEpoch-1) != nil {
		return 0
	}
	return dueEpoch
}
