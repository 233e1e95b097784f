//go:build linux

package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// testServer is a clientServer on a real socket.
type testServer struct {
	*clientServer
	t         *testing.T
	beginStop context.CancelFunc
	usesTLS   bool
}

// runWithServer calls test without and with TLS.
func runWithServer(t *testing.T, maxConnections int, handler http.HandlerFunc, test func(*testing.T, testServer)) {
	for scheme, usesTLS := range map[string]bool{"http": false, "https": true} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t)
			if config.MaxConnections = maxConnections; usesTLS {
				config.CertificateFile, config.KeyFile = t.TempDir()+"/certificate", t.TempDir()+"/key"
				writeCertificate(t, &config, 1)
			}
			tlsConfig, err := newTLSConfig(&config)
			require.NoError(t, err)
			listener, err := listenForClients("127.0.0.1:0")
			require.NoError(t, err)
			stopping, beginStop := context.WithCancel(t.Context())
			defer beginStop()
			server := newClientServer(stopping, &config, listener, tlsConfig, handler)
			defer server.Close()
			go func() { _ = server.acceptConnections() }()
			test(t, testServer{server, t, beginStop, usesTLS})
		})
	}
}

func (s testServer) dialServer() net.Conn {
	conn, err := net.Dial("tcp", s.listener.Addr().String())
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(s.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	if s.usesTLS {
		return tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	return conn
}

// sendRequest sends all of text before it reads the response.
func (s testServer) sendRequest(conn net.Conn, text string) *http.Response {
	_, err := io.WriteString(conn, text)
	require.NoError(s.t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(s.t, err)
	_, err = io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response
}

const getRequest = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

func TestClientThatSendsItsWholeBodyGetsTheRefusal(t *testing.T) {
	body := string(make([]byte, 24<<20))
	runWithServer(t, 10, http.NotFound, func(t *testing.T, s testServer) {
		for _, rest := range []string{
			fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body),
			fmt.Sprintf("Content-Length: %d\r\nExpect: 100-continue\r\n\r\n%s", len(body), body),
			fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body),
		} {
			response := s.sendRequest(s.dialServer(), "PUT / HTTP/1.1\r\nHost: a\r\n"+rest)
			require.Equal(t, http.StatusNotFound, response.StatusCode)
		}
	})
}

func TestClientThatSendsItsWholeBodyGetsTheRefusalOfItsHeader(t *testing.T) {
	rest := fmt.Sprintf("Host: a\r\nContent-Length: %d\r\n\r\n%s", 24<<20, make([]byte, 24<<20))
	runWithServer(t, 10, http.NotFound, func(t *testing.T, s testServer) {
		for expected, start := range map[int]string{
			http.StatusBadRequest:                  "PUT /100% HTTP/1.1\r\n",
			http.StatusExpectationFailed:           "PUT / HTTP/1.1\r\nExpect: other\r\n",
			http.StatusRequestHeaderFieldsTooLarge: "PUT / HTTP/1.1\r\nLarge: " + strings.Repeat("a", 2<<20) + "\r\n",
		} {
			require.Equal(t, expected, s.sendRequest(s.dialServer(), start+rest).StatusCode)
		}
	})
}

func TestLingeringConnectionCanBeEvicted(t *testing.T) {
	runWithServer(t, 1, http.NotFound, func(t *testing.T, s testServer) {
		lingering := s.dialServer()
		s.sendRequest(lingering, "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1000000000000\r\n\r\n")
		s.sendRequest(s.dialServer(), getRequest)
		_, err := lingering.Write(make([]byte, 24<<20))
		require.Error(t, err)
	})
}

func TestStoppingServerAnswersTheNextRequestOfAConnection(t *testing.T) {
	runWithServer(t, 10, http.NotFound, func(t *testing.T, s testServer) {
		// An unfinished body keeps this connection active, and so the server from becoming quiet.
		active, idle := s.dialServer(), s.dialServer()
		s.sendRequest(active, "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1000000\r\n\r\n")
		require.False(t, s.sendRequest(idle, getRequest).Close)

		s.beginStop()
		finished := make(chan error, 1)
		go func() { finished <- s.finishRequests(t.Context()) }()
		<-s.served
		require.True(t, s.sendRequest(idle, getRequest).Close)
		require.Empty(t, finished)
		require.NoError(t, active.Close())
		require.NoError(t, <-finished)
	})
}

func TestConnectionIsInUseWhileItsClientMayReadBufferedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for sentBytes, expected := range map[int64]time.Duration{
			0: time.Second, 3 << 20: 4 * time.Second, 1 << 40: 11 * time.Second,
		} {
			drainer, conn := &connectionDrainer{quietTimes: map[net.Conn]time.Time{}}, &batchingConn{}
			conn.recentBytes.Store(sentBytes)
			drainer.recordState(conn, http.StateIdle)
			start := time.Now()
			drainer.waitUntilQuiet(t.Context())
			require.Equal(t, expected, time.Since(start))
		}
	})
}
