package transport

import (
	"slices"
	"time"
)

// idleConnection is a pooled stream connection and the timer that closes it.
type idleConnection struct {
	conn   *connection
	expiry *time.Timer
}

func (t *Transport) takeIdleConnection(address string) *connection {
	t.mu.Lock()
	defer t.mu.Unlock()
	pool := t.idle[address]
	if len(pool) == 0 {
		return nil
	}
	last := pool[len(pool)-1]
	t.idle[address] = slices.Delete(pool, len(pool)-1, len(pool))
	last.expiry.Stop()
	return last.conn
}

func (t *Transport) closeIdleConnections(address string, matches func(*connection) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.idle[address] = slices.DeleteFunc(t.idle[address], func(idle idleConnection) bool {
		if !matches(idle.conn) {
			return false
		}
		idle.conn.close()
		return true
	})
}

func (t *Transport) recycleConnection(address string, s *stream) {
	conn, err := s.conn, s.exchangeCloseFrames()
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil || len(t.idle[address]) == maxIdleConnections {
		conn.close()
		return
	}
	t.idle[address] = append(t.idle[address], idleConnection{conn, time.AfterFunc(idleTimeout, func() {
		t.closeIdleConnections(address, func(idle *connection) bool { return idle == conn })
	})})
}
