//go:build linux

package server

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// A paused node finds the request and the client's FIN in the socket when it resumes.
func TestWriteOfADisconnectedClientIsDropped(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	local := cluster.Nodes[0]
	var tasks errgroup.Group
	t.Cleanup(func() { require.NoError(t, tasks.Wait()) })
	config := Config{MaxConnections: 100}
	config.Node.Logger = slog.New(slog.DiscardHandler)
	server := newClientServer(t.Context(), &config, nil, nil, newHandler(t.Context(), &tasks, &config, local)).Server
	root := caller{t, server.Handler, cluster.RootToken}
	root.requireSuccess("PUT /v1/files/kept", "content")

	listener, err := listenForClients("127.0.0.1:0")
	require.NoError(t, err)
	lines := []string{"PUT /v1/files/dropped", "DELETE /v1/files/kept"}
	for _, line := range lines {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		// net/http starts its background read only after the body, which a DELETE does not read.
		_, err = fmt.Fprintf(conn,
			"%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: 7\r\n\r\ncontent%s",
			line, cluster.RootToken.FormatBearer(), strings.Repeat("\n", 8<<10)) // Unread bytes hide the FIN from it.
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
	finished, handler := make(chan struct{}, len(lines)), server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r)
		finished <- struct{}{}
	})
	defer server.Close()
	go func() { _ = serveClients(server, listener) }()
	for range lines {
		<-finished
	}

	_, err = local.Volume.Stat(t.Context(), "dropped")
	require.ErrorIs(t, err, core.ErrNotFound)
	_, err = local.Volume.Stat(t.Context(), "kept")
	require.NoError(t, err)
}
