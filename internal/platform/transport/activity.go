package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The values of linkEnd.activity.
const (
	dormant int32 = iota
	// unusedInInterval and usedInInterval refer to the current keepaliveInterval.
	unusedInInterval
	usedInInterval
)

var errDormant = errors.New("link is dormant")

// linkEnd is what the client and the server of a link have in common.
//
// A node of a large cluster has a link to every peer, and uses each once in minutes. An end that was
// not used for one keepaliveInterval therefore becomes dormant: it keeps its socket and its reader,
// but has no writer, buffer or periodic timer, and sends nothing.
type linkEnd struct {
	conn  *connection
	queue *sendQueue
	// ctx ends with the link, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// idleTimeout is the dormant time after which the link ends.
	idleTimeout time.Duration

	activity atomic.Int32
	// activeMu is held during runUntilDormant, so that conn has one writer.
	activeMu sync.Mutex
	// expiry is nil until the first active period.
	expiry *time.Timer
}

// markUsed reports whether the end was dormant, in which case the caller must start runUntilDormant.
func (e *linkEnd) markUsed() (wasDormant bool) {
	return e.activity.Load() != usedInInterval && e.activity.Swap(usedInInterval) == dormant
}

// runUntilDormant writes the queued frames, and calls checkPeer in every keepaliveInterval. It returns
// when the link has ended, or when it is unused and checkPeer reports that nothing is outstanding.
func (e *linkEnd) runUntilDormant(checkPeer func(isInUse bool) (hasOutstanding bool)) {
	e.activeMu.Lock()
	defer e.activeMu.Unlock()
	if e.expiry == nil {
		e.expiry = time.AfterFunc(e.idleTimeout, func() { e.cancel(errIdle) })
		context.AfterFunc(e.ctx, func() { e.expiry.Stop() }) // A pending timer keeps the link's memory.
	}
	e.expiry.Stop()
	ctx, stopWriter := context.WithCancelCause(e.ctx)
	var monitor sync.WaitGroup
	monitor.Go(func() {
		defer stopWriter(errDormant)
		for core.Sleep(ctx, core.ComputeTickDelay(keepaliveInterval)) {
			wasUsed := e.activity.CompareAndSwap(usedInInterval, unusedInInterval)
			isInUse := wasUsed || !e.queue.isEmpty() || e.conn.socket.isWriting.Load()
			if !checkPeer(isInUse) && !isInUse && e.activity.CompareAndSwap(unusedInInterval, dormant) {
				return
			}
		}
	})
	if err := e.queue.writeBatches(ctx, e.conn); !errors.Is(err, errDormant) {
		e.cancel(err)
	}
	monitor.Wait()
	e.conn.socket.shrinkReadBuffer()
	if e.ctx.Err() == nil {
		e.expiry.Reset(e.idleTimeout)
	}
}
