package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A shard records each refusal, so that no other attempt of the write contradicts it. Under a low reserve, a node
// limits those rows. It then answers from the result of an earlier attempt, or else without a record.

const (
	maxRecordedSaveRefusals   = 8 << 10
	maxRecordedDeleteRefusals = 32 << 10
	// keylessResultLifetime exceeds the time for which a shard keeps the result of a command without a key.
	keylessResultLifetime = 3 * time.Minute
	// maxShortKeyLifetime covers the keys of the Go client's deletes.
	maxShortKeyLifetime = 10 * time.Minute
)

// ErrUnrecorded marks the refusal of a write whose other attempts may still apply.
var ErrUnrecorded = errors.New("this result is not recorded for the idempotency key")

// refusalBudget counts the unexpired refusals that a node has recorded under a low reserve.
type refusalBudget struct {
	mu             sync.Mutex
	totalCount     int
	countsByMinute map[int64]int
	// prunedMinute is the minute of the last removal of expired counts.
	prunedMinute int64
}

func (b *refusalBudget) addRefusal(idempotency Idempotency, now time.Time) {
	expires := max(idempotency.Expires.Time().Unix(), now.Add(keylessResultLifetime).Unix())
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.countsByMinute == nil {
		b.countsByMinute = map[int64]int{}
	}
	b.countsByMinute[expires/60]++
	b.totalCount++
}

func (b *refusalBudget) countRefusals(now time.Time) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if currentMinute := now.Unix() / 60; currentMinute != b.prunedMinute {
		b.prunedMinute = currentMinute
		maps.DeleteFunc(b.countsByMinute, func(minute int64, count int) bool {
			if minute < currentMinute {
				b.totalCount -= count
			}
			return minute < currentMinute
		})
	}
	return b.totalCount
}

// limitRefusal replaces the refusal of a save, if that must not be recorded. The reserve would refuse the save anyway,
// so the answer is core.ErrNoSpace, unless an earlier attempt is known to exist.
func (v *Volume) limitRefusal(ctx context.Context, refusal *Refusal) {
	err := v.checkShardReserve(shard.Namespace, shard.Key(refusal.Path))
	switch now := v.config.Clock(); {
	case err == nil || !refusal.isRecorded() || isAuxiliary(ctx):
	case v.saveRefusals.countRefusals(now) < maxRecordedSaveRefusals:
		v.saveRefusals.addRefusal(refusal.Idempotency, now)
	case refusal.Idempotency.Attempt == RepeatedAttempt:
		refusal.Err = newUnrecordedError(err)
	default:
		refusal.Err = fmt.Errorf("%w; %w", err, ErrUnrecorded)
	}
}

func newUnrecordedError(cause error) error {
	return fmt.Errorf("%w: %w (%s)", core.ErrUnavailable, ErrUnrecorded, cause.Error())
}

// selectDeleteBudget keeps keys that last for days from using the budget of those that soon return it.
func (v *Volume) selectDeleteBudget(idempotency Idempotency) *refusalBudget {
	if idempotency.Expires.Time().Sub(v.config.Clock()) > maxShortKeyLifetime {
		return &v.longDeleteRefusals
	}
	return &v.shortDeleteRefusals
}

// screenUnlinks answers the deletes that would fail and whose failures must not be recorded. It returns the others.
func (v *Volume) screenUnlinks(ctx context.Context, calls []*pathCall[unlink]) (remaining []*pathCall[unlink]) {
	now := v.config.Clock()
	if max(v.shortDeleteRefusals.countRefusals(now), v.longDeleteRefusals.countRefusals(now)) < maxRecordedDeleteRefusals {
		return calls
	}
	var screened, queried []*pathCall[unlink]
	var checks, queries []namespace.UnlinkCall
	for _, call := range calls {
		key, budget := shard.Key(call.path), v.selectDeleteBudget(call.state.Idempotency)
		if budget.countRefusals(now) < maxRecordedDeleteRefusals || v.checkShardReserve(shard.Namespace, key) == nil {
			remaining = append(remaining, call)
		} else {
			screened = append(screened, call)
			checks = append(checks, namespace.UnlinkCall{Header: fsm.Header{Key: key}, Request: call.state.Precondition})
		}
	}
	for resultIndex, err := range v.namespace.CheckUnlinks(ctx, checks) {
		call := screened[resultIndex]
		switch *call.state.err = err; {
		case err == nil:
			remaining = append(remaining, call)
		case call.state.Idempotency.Key != "":
			header := call.state.Idempotency.buildHeader("delete", call.path, v.epochs.Now())
			header.IsResultQuery = true
			queried, queries = append(queried, call), append(queries, namespace.UnlinkCall{Header: header})
		}
	}
	for resultIndex, recorded := range v.namespace.UnlinkAll(ctx, queries) {
		switch state := queried[resultIndex].state; {
		case !errors.Is(recorded, core.ErrFenced):
			*state.err = recorded
		case state.Idempotency.Attempt != FirstAttempt && !errors.Is(*state.err, core.ErrConflict):
			*state.err = newUnrecordedError(*state.err) // An earlier attempt could still delete a later file.
		}
	}
	return remaining
}

// chargeFailedUnlink counts the record of a delete that has ended with err.
func (v *Volume) chargeFailedUnlink(request *DeleteRequest, err error) {
	if err != nil && !errors.Is(err, core.ErrUnavailable) &&
		v.checkShardReserve(shard.Namespace, shard.Key(request.Path)) != nil {
		v.selectDeleteBudget(request.Idempotency).addRefusal(request.Idempotency, v.config.Clock())
	}
}
