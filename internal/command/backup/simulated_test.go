package backup

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/registry"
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
type pausedPolicies struct{ registry.PolicySource }

func (p pausedPolicies) ListPolicies() core.Policies {
	if time.Since(time.Now().Truncate(roundDuration)) >= roundOffset {
		return nil
	}
	return p.PolicySource.ListPolicies()
}

// startSimulatedCluster is startCluster for a synctest bubble. Its retention rules delete images too.
func startSimulatedCluster(t *testing.T, options ...nodetest.Option) testCluster {
	cluster := nodetest.Start(t, 3, append(options, func(config *node.Config) {
		config.NewFrontEndTask = func(local *node.Node) multiraft.Task {
			return registry.NewRetentionTask(local.Volume, pausedPolicies{local.Mirror}, slog.New(slog.DiscardHandler))
		}
	})...)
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

// runWithStandby calls test with two clusters, and the options for a new target.
func runWithStandby(t *testing.T, test func(t *testing.T, primary, standby testCluster, options Options)) {
	synctest.Test(t, func(t *testing.T) {
		options, _ := newOptions(directoryStore{t.TempDir()})
		test(t, startSimulatedCluster(t), startSimulatedCluster(t), options)
	})
}

// withInterceptor is useProxy for a simulated cluster.
func (c testCluster) withInterceptor(intercept func(http.ResponseWriter, *http.Request) bool) testCluster {
	handler := c.handler
	c.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			handler.ServeHTTP(w, r)
		}
	})
	return c.connectInMemory(c.RootToken)
}

func (c testCluster) restoreSummary(summary *Summary, options Options, mode RestoreMode) {
	_, err := Restore(c.t.Context(), c.remote, summary, options, mode)
	require.NoError(c.t, err)
}

// pushSpacedImage returns the digest of the image.
func (c testCluster) pushSpacedImage(config string, tags ...string) string {
	defer time.Sleep(time.Second)
	return c.pushImage(config, tags...).Digest.String()
}

func (c testCluster) pushSpacedImages(tags ...string) {
	for _, tag := range tags {
		c.pushSpacedImage(tag, tag)
	}
}

func (c testCluster) saveSpacedFiles(names ...string) {
	for _, name := range names {
		c.saveFile("team/"+name, name)
		time.Sleep(time.Second)
	}
}

func (c testCluster) listTrash() []schema.TrashEntry {
	var page schema.TrashList
	require.NoError(c.t, c.remote.CallJSON(c.t.Context(), http.MethodGet, "/v1/trash?prefix=team/", nil, &page))
	return page.Entries
}

// repeatTrashRestore sends the request of "trash restore -r --overwrite" for name.
func (c testCluster) repeatTrashRestore(name string) error {
	return c.remote.CallJSON(c.t.Context(), http.MethodPost, "/v1/trash/restore?unless_restored=true&path="+name, nil, nil)
}

func (c testCluster) restoreTrashed(name string) {
	route := "/v1/trash/restore?path=" + url.QueryEscape(name)
	require.NoError(c.t, c.remote.CallJSON(c.t.Context(), http.MethodPost, route, nil, nil))
}
