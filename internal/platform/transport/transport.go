// Package transport implements rpc.Transport and its server over mutual TLS 1.3.
//
// All calls and messages to one peer share one connection, a link. A busy link sends whatever is
// queued in one write. Each stream has a connection to itself, taken from a pool, so bulk data
// never delays a call and TCP alone provides flow control. Connections are dialed on first use. A link
// then stays open for an hour, because a handshake costs more than a small save, and is silent while unused.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	// connectTimeout covers the dial and the TLS handshake. It is short because TCP's exponential
	// backoff would otherwise delay the reconnection after a partition.
	connectTimeout = 3 * time.Second
	// idleTimeout applies to stream connections, and linkIdleTimeout to links.
	idleTimeout     = 30 * time.Second
	linkIdleTimeout = time.Hour
)

// The ALPN names of the two kinds of connection. The suffix is the version of the framing.
const (
	linkProtocol   = "dedupvol-link/1"
	streamProtocol = "dedupvol-stream/1"
)

// Config configures a Transport.
type Config struct {
	Secrets Secrets
	Logger  *slog.Logger
	// Dial opens a connection to address. The default is TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Transport implements rpc.Transport and its server. It is safe for concurrent use.
type Transport struct {
	config Config
	keys   atomic.Pointer[keyring]
	ctx    context.Context
	cancel context.CancelCauseFunc
	// goroutines grows from zero only while mu is held and ctx has not ended.
	goroutines sync.WaitGroup
	workers    workerPool
	monitor    linkMonitor
	// server is nil until Serve. Its handler also gets the messages that servers return on links.
	server atomic.Pointer[server]

	mu    sync.Mutex
	links map[string]*link
	// idle holds the pooled stream connections of each address, the most recently used last.
	idle map[string][]idleConnection
}

// New returns a transport without connections.
func New(config Config) (*Transport, error) {
	keys, err := deriveKeyring(config.Secrets, nil)
	if err != nil {
		return nil, err
	}
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	t := &Transport{config: config, links: map[string]*link{}, idle: map[string][]idleConnection{}}
	t.keys.Store(&keys)
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	return t, nil
}

// Close closes all listeners and connections, cancels the handlers and waits for them to return.
func (t *Transport) Close() error {
	t.mu.Lock()
	t.cancel(net.ErrClosed)
	t.mu.Unlock()
	t.goroutines.Wait()
	t.workers.close()
	return nil
}

// openConnection returns an authenticated connection that outlives ctx.
func (t *Transport) openConnection(ctx context.Context, address, protocol string) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	counters.PeerDials.WithLabelValues(protocol).Inc()
	raw, err := t.config.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := t.newConnection(raw, tls.Client, protocol)
	if err := conn.tls.HandshakeContext(ctx); err != nil {
		conn.close()
		if isOtherProtocol(err) {
			return nil, fmt.Errorf("the address is not a peer port, or has another protocol version: %w", err)
		}
		return nil, err
	}
	conn.socket.isBuffering = true
	conn.bindKey()
	return conn, nil
}

func isOtherProtocol(handshakeErr error) bool {
	_, isPlainText := errors.AsType[tls.RecordHeaderError](handshakeErr)
	return isPlainText || strings.HasSuffix(handshakeErr.Error(), "no application protocol")
}

// newNotSentError wraps the error of ctx if it has ended. It includes only the text of cause, so
// that a caller cannot mistake connectTimeout for its own deadline.
func newNotSentError(ctx context.Context, address string, cause error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w to %s: %w", rpc.ErrNotSent, address, ctx.Err())
	}
	return fmt.Errorf("%w to %s: %s", rpc.ErrNotSent, address, cause.Error())
}
