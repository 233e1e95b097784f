package client

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"
)

// trafficMeter observes the bytes of one attempt in both directions. On HTTP/1.1 they are those of its connection.
type trafficMeter struct {
	conn atomic.Pointer[bulkConn]
	// initialSentBytes are those of the connection's earlier requests.
	initialSentBytes atomic.Int64
	lastSample       atomic.Int64
	hasHeartbeat     atomic.Bool
	isHeartbeatProbe bool
}

// attachTrace returns a context that makes a request report its connection to m.
func (m *trafficMeter) attachTrace(ctx context.Context) context.Context {
	// Without this hook, net/http also limits the total size of the interim responses.
	recordInterim := func(status int, header textproto.MIMEHeader) error {
		if status != http.StatusProcessing {
			return nil
		}
		if m.hasHeartbeat.Store(true); m.isHeartbeatProbe && len(header) > 0 {
			return errRewrittenHeartbeat
		}
		return nil
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		conn := info.Conn
		for encrypted, ok := conn.(*tls.Conn); ok; encrypted, ok = conn.(*tls.Conn) { // A proxy may add a layer.
			conn = encrypted.NetConn()
		}
		if counted, ok := conn.(*bulkConn); ok {
			m.initialSentBytes.Store(counted.sentBytes.Load())
			m.conn.Store(counted)
		}
	}, Got1xxResponse: recordInterim})
}

// sampleProgress reports whether bytes have moved since the last call.
func (m *trafficMeter) sampleProgress() bool {
	conn := m.conn.Load()
	if conn == nil {
		return false
	}
	sample := conn.sentBytes.Load() + conn.receivedBytes.Load() + readAcknowledgedCount(conn.Conn)
	return sample > m.lastSample.Swap(sample)
}

// countSentBytes returns an upper bound for the bytes that the endpoint has received.
func (m *trafficMeter) countSentBytes() int64 {
	if conn := m.conn.Load(); conn != nil {
		return conn.sentBytes.Load() - m.initialSentBytes.Load()
	}
	return 0
}
