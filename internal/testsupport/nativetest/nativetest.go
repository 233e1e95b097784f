// Package nativetest serves the native and administration APIs of an in-process cluster on loopback, for tests.
package nativetest

import (
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/admin"
	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// Start returns a cluster of three nodes and their URLs.
func Start(t testing.TB) (cluster *nodetest.Cluster, urls []string) {
	cluster = nodetest.Start(t, 3)
	logger := slog.New(slog.DiscardHandler)
	for _, node := range cluster.Nodes {
		server := httptest.NewServer(gateway.New(gateway.Config{
			Native: native.NewHandler(access.NewGate(node.Volume, node.Mirror).WithTrees(node.Trees)), CheckReady: node.CheckReady,
			Admin: admin.NewHandler(admin.Config{
				Operations: node, Control: node.Control, Mirror: node.Mirror, Router: node.Router, Volume: node.Volume, Trees: node.Trees,
				Logger: logger,
			}),
			Registry: prometheus.NewRegistry(), Logger: logger,
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return cluster, urls
}
