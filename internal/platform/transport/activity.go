package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The values of linkEnd.activity. The first two refer to the current keepaliveInterval.
const (
	usedInInterval int32 = iota
	unusedInInterval
	dormant
)

// linkEnd is what the client and the server of a link have in common.
//
// A node of a large cluster has a link to every peer, and uses each once in minutes. An end that was
// not used for one keepaliveInterval therefore becomes dormant: it keeps its socket and its reader,
// but has no buffer, is not monitored, and sends nothing.
type linkEnd struct {
	transport *Transport
	conn      *connection
	queue     sendQueue
	// batch belongs to the writer.
	batch []frame
	// ctx ends with the link, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc

	activity atomic.Int32
	// checkPeer is called in each keepaliveInterval unless the end is dormant, which it does not become while
	// something is outstanding.
	checkPeer func(isInUse bool) (hasOutstanding bool)
	// idleTimeout is the dormant time after which expiry ends the link.
	idleTimeout time.Duration
	expiry      *time.Timer
}

// attachConnection starts to write the queued frames to conn, and to monitor it.
func (e *linkEnd) attachConnection(conn *connection) {
	e.conn = conn
	conn.configureForLink()
	e.expiry = time.AfterFunc(e.idleTimeout, func() {
		if e.activity.Load() == dormant {
			e.cancel(errIdle)
		}
	})
	context.AfterFunc(e.ctx, func() {
		e.expiry.Stop() // A pending timer keeps the link's memory.
		conn.close()
	})
	e.transport.monitorEnd(e)
	e.transport.workers.submitTask(e.writeBatches)
}

// markUsed must accompany every frame that is not a keepalive.
func (e *linkEnd) markUsed() (wasDormant bool) {
	if wasDormant = e.activity.Load() != usedInInterval && e.activity.Swap(usedInInterval) == dormant; wasDormant {
		e.transport.monitorEnd(e)
	}
	return wasDormant
}

// checkActivity ends a keepaliveInterval.
func (e *linkEnd) checkActivity() (isDormantOrEnded bool) {
	if e.ctx.Err() != nil {
		return true
	}
	isInUse := e.activity.CompareAndSwap(usedInInterval, unusedInInterval) || e.queue.hasWriter()
	if e.checkPeer(isInUse) || isInUse {
		return false
	}
	if e.expiry.Reset(e.idleTimeout); e.ctx.Err() != nil {
		e.expiry.Stop()
	}
	e.conn.socket.shrinkReadBuffer()
	return e.activity.CompareAndSwap(unusedInInterval, dormant)
}

// linkMonitor checks all active ends on one goroutine, which runs only while there are any.
type linkMonitor struct {
	mu        sync.Mutex
	added     []*linkEnd
	isRunning bool
}

func (t *Transport) monitorEnd(e *linkEnd) {
	m := &t.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.added = append(m.added, e); !m.isRunning {
		m.isRunning = true
		t.workers.submitTask(func() { m.runChecks(t.ctx) })
	}
}

func (m *linkMonitor) runChecks(ctx context.Context) {
	var active []*linkEnd
	for isRunning := true; isRunning && core.Sleep(ctx, core.ComputeTickDelay(keepaliveInterval)); {
		m.mu.Lock()
		active, m.added = append(active, m.added...), nil
		m.mu.Unlock()
		active = slices.DeleteFunc(active, (*linkEnd).checkActivity)
		m.mu.Lock()
		isRunning = len(active)+len(m.added) > 0
		m.isRunning = isRunning
		m.mu.Unlock()
	}
}
