//go:build linux

package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/http2test"
)

// serveStreams returns the address of a client port with handler.
func serveStreams(t *testing.T, handler http.HandlerFunc) string {
	config := newTestConfig(t)
	config.MaxConnections = 100
	listener, err := listenForClients("127.0.0.1:0")
	require.NoError(t, err)
	server := newClientServer(t.Context(), &config, listener, nil, handler)
	t.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.acceptConnections() }()
	return listener.Addr().String()
}

// openStreams sends count copies of request, and permits no response body. The context ends when the server closes the
// connection.
func openStreams(t *testing.T, address string, request http2test.Request, count int) context.Context {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		_ = http2test.SendRequests(conn, 0, slices.Repeat([]http2test.Request{request}, count)) // The read fails too.
		_, _ = io.Copy(io.Discard, conn)
	}()
	return ctx
}

func TestUnreadBodyIsDiscardedWhileTheResponseWaits(t *testing.T) {
	t.Parallel()
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		bodies := make(chan io.Reader, 1)
		address := serveStreams(t, func(w http.ResponseWriter, r *http.Request) {
			bodies <- r.Body
			if method == http.MethodGet { // This write blocks in the handler.
				_, _ = w.Write(make([]byte, 64<<10))
			}
			http.Error(w, "no token", http.StatusUnauthorized)
		})
		openStreams(t, address, http2test.Request{Method: method, Path: "/", Body: make([]byte, api.HTTP2WindowSize)}, 1)
		body := <-bodies
		require.Eventually(t, func() bool {
			_, err := body.Read(make([]byte, 1))
			return err != nil
		}, 10*time.Second, 10*time.Millisecond, method)
	}
}

func TestStreamsOutsideAdmissionCloseTheLargestConnections(t *testing.T) {
	t.Parallel()
	for path, connectionCount := range map[string]int{
		"/refused": maxOverdueBytes/(maxHTTP2StreamCount*streamBytes) + 1, "/unverified": 1,
	} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			address := serveStreams(t, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/admitted" && access.Admit(r.Context(), &auth.Token{}) == nil || r.URL.Path == "/unverified" {
					<-r.Context().Done()
				}
				http.Error(w, "no token", http.StatusUnauthorized)
			})
			admitted := openStreams(t, address, http2test.Request{Method: http.MethodPut, Path: "/admitted"}, maxHTTP2StreamCount)
			small := openStreams(t, address, http2test.Request{Method: http.MethodPut, Path: path}, 1)
			var large []context.Context
			for range connectionCount {
				large = append(large, openStreams(t, address, http2test.Request{Method: http.MethodPut, Path: path}, maxHTTP2StreamCount))
			}
			require.Eventually(t, func() bool {
				return slices.ContainsFunc(large, func(ctx context.Context) bool { return ctx.Err() != nil })
			}, 20*time.Second, 10*time.Millisecond)
			time.Sleep(authenticationTimeout)
			require.NoError(t, small.Err())
			require.NoError(t, admitted.Err())
		})
	}
}

func TestEndedChargesLeaveTheStreamTableEmpty(t *testing.T) {
	table, owner := newStreamTable(maxOverdueBytes), &connection{}
	for index := range 1000 {
		endCharge := table.chargeAfter(time.Duration(index%2)*time.Hour, owner, streamBytes)
		time.Sleep(time.Microsecond)
		endCharge()
		endCharge()
	}
	require.Eventually(t, func() bool {
		table.mu.Lock()
		defer table.mu.Unlock()
		return table.totalBytes == 0 && len(table.overdueBytes) == 0
	}, 10*time.Second, time.Millisecond)
}
