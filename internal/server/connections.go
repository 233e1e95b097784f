//go:build linux

package server

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// minEvictionAge gives a connection time for its handshake and for its next request.
	minEvictionAge       = time.Second
	evictionPollInterval = 20 * time.Millisecond
)

// connectionTable bounds the open client connections. At the limit, a new one evicts the oldest that
// has never carried a valid token, or else the one that has been idle longest. If there is neither,
// the accept loop waits.
type connectionTable struct {
	limit    int
	stopping <-chan struct{}
	// removed wakes the accept loop.
	removed chan struct{}

	mu          sync.Mutex
	connections map[net.Conn]*connection
	// The lists hold *connection, oldest first.
	unauthenticated, idle list.List
}

type connection struct {
	table           *connectionTable
	conn            net.Conn
	isAuthenticated atomic.Bool
	isAborted       atomic.Bool

	requestCount int
	isRemoved    bool
	// evictionList is nil while an authenticated connection has requests.
	evictionList *list.List
	element      *list.Element
	listedAt     time.Time
}

// newConnectionTable returns a table that stops limiting when ctx ends, because a waiting accept loop
// would block http.Server.Shutdown.
func newConnectionTable(ctx context.Context, limit int) *connectionTable {
	return &connectionTable{
		limit: limit, stopping: ctx.Done(), removed: make(chan struct{}, 1), connections: map[net.Conn]*connection{},
	}
}

// addConnection is the http.Server.ConnContext hook, which runs in the accept loop.
func (t *connectionTable) addConnection(ctx context.Context, conn net.Conn) context.Context {
	added := &connection{table: t, conn: conn}
	for !t.tryAdd(added) {
		select {
		case <-t.removed:
		case <-time.After(evictionPollInterval):
		case <-t.stopping:
			return ctx
		}
	}
	return access.WithConnection(ctx, added)
}

func (t *connectionTable) tryAdd(added *connection) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.connections) >= t.limit && !t.evictOldest(&t.unauthenticated) && !t.evictOldest(&t.idle) {
		return false
	}
	t.connections[added.conn] = added
	added.moveToList(&t.unauthenticated)
	return true
}

// evictOldest requires t.mu.
func (t *connectionTable) evictOldest(candidates *list.List) bool {
	if candidates.Len() == 0 {
		return false
	}
	oldest := candidates.Front().Value.(*connection)
	if time.Since(oldest.listedAt) < minEvictionAge {
		return false
	}
	t.removeConnection(oldest)
	oldest.Abort()
	return true
}

// removeConnection requires t.mu.
func (t *connectionTable) removeConnection(removed *connection) {
	removed.isRemoved = true
	removed.moveToList(nil)
	delete(t.connections, removed.conn)
	core.Notify(t.removed)
}

// recordState is the http.Server.ConnState hook.
func (t *connectionTable) recordState(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if closed := t.connections[conn]; closed != nil {
		t.removeConnection(closed)
	}
}

// trackRequests makes a connection idle as soon as handler returns. http.StateIdle comes only after
// net/http has drained the body, which a refused client can delay.
func (t *connectionTable) trackRequests(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if used, ok := access.GetConnection(r.Context()).(*connection); ok {
			t.addRequests(used, 1)
			defer t.addRequests(used, -1)
		}
		handler.ServeHTTP(w, r)
	}
}

func (t *connectionTable) addRequests(used *connection, delta int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch used.requestCount += delta; {
	case used.isRemoved || !used.isAuthenticated.Load():
	case used.requestCount == 0:
		used.moveToList(&t.idle)
	default:
		used.moveToList(nil)
	}
}

// MarkAuthenticated implements access.Connection.
func (c *connection) MarkAuthenticated() {
	if c.isAuthenticated.Load() {
		return
	}
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	c.isAuthenticated.Store(true)
	c.moveToList(nil)
}

// Abort implements access.Connection.
func (c *connection) Abort() {
	c.isAborted.Store(true)
	conn := unwrapConn(c.conn) // The alert that TLS sends could block.
	if socket, ok := conn.(*batchingConn); ok {
		conn = socket.TCPConn // An aborted connection does not linger.
	}
	_ = conn.Close() // It fails only if it is closed already.
}

// moveToList requires table.mu. target may be nil.
func (c *connection) moveToList(target *list.List) {
	if c.evictionList != nil {
		c.evictionList.Remove(c.element)
	}
	if c.evictionList = target; target != nil {
		c.element, c.listedAt = target.PushBack(c), time.Now()
	}
}
