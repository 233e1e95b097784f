package backup

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/oci"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// pipeListener accepts one in-memory connection.
type pipeListener struct{ conn net.Conn }

func (l *pipeListener) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (*pipeListener) Close() error   { return nil }
func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// pausedPolicies has no policies from roundOffset until the end of each roundDuration.
type pausedPolicies struct{ oci.PolicySource }

func (p pausedPolicies) ListPolicies() core.Policies {
	if time.Since(time.Now().Truncate(roundDuration)) >= roundOffset {
		return nil
	}
	return p.PolicySource.ListPolicies()
}

// startSimulatedCluster is startCluster for a synctest bubble. Its retention rules delete images too.
func startSimulatedCluster(t *testing.T) testCluster {
	cluster := nodetest.Start(t, 3, func(config *node.Config) {
		config.NewFrontEndTask = func(local *node.Node) multiraft.Task {
			return oci.NewRetentionTask(local.Volume, pausedPolicies{local.Mirror}, slog.New(slog.DiscardHandler))
		}
	})
	return testCluster{Cluster: cluster, t: t, handler: newGateway(cluster)}.connectInMemory(cluster.RootToken)
}

// connectInMemory returns c with a client that uses no socket.
func (c testCluster) connectInMemory(token auth.Token) testCluster {
	var err error
	c.remote, err = client.New(client.Config{Endpoints: []string{"http://node.invalid"}, Token: token.FormatBearer()})
	require.NoError(c.t, err)
	// client.Config has no parameter for the dialer.
	transport := (*http.Transport)(reflect.ValueOf(c.remote).Elem().FieldByName("transport").UnsafePointer())
	transport.Proxy = nil
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		_ = http.Serve(&pipeListener{serverEnd}, c.handler) // returns once the connection has a goroutine
		return clientEnd, nil
	}
	c.t.Cleanup(func() {
		c.remote.Close()
		time.Sleep(time.Second) // the handlers end
	})
	return c
}
