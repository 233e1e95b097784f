// Package nativetest serves the native API of an in-process cluster on loopback, for tests.
package nativetest

import (
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// Start returns a cluster of three nodes and their URLs.
func Start(t testing.TB) (cluster *nodetest.Cluster, urls []string) {
	cluster = nodetest.Start(t, 3)
	for _, node := range cluster.Nodes {
		server := httptest.NewServer(gateway.New(gateway.Config{
			Native: native.NewHandler(node.Volume, node.Mirror), CheckReady: node.CheckReady,
			Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return cluster, urls
}
