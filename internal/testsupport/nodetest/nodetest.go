// Package nodetest runs a cluster of real nodes in one process, on an in-memory network and
// in-memory disks. It works inside and outside a testing/synctest bubble.
package nodetest

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

const waitTimeout = 5 * time.Minute

// Cluster is a set of nodes that is closed at the end of its test. Only the test's own goroutine
// may call its methods.
type Cluster struct {
	// Nodes holds nil for a stopped node. A node's Mirror is its auth.TokenSource.
	Nodes []*node.Node
	// The disk and the peer address of a stopped node may be replaced.
	Addresses []string
	Disks     []*vfs.MemFS
	Network   *rpctest.Network
	RootToken auth.Token

	t       testing.TB
	options []Option
}

// Option modifies the configuration of a node before each start.
type Option func(*node.Config)

// Start returns a new cluster once all its nodes are ready. Set DEDUPVOL_TEST_LOG=1 for their logs.
func Start(t testing.TB, nodeCount int, options ...Option) *Cluster {
	c := StartEmpty(t, 1, options...)
	require.NoError(t, c.Nodes[0].Init(t.Context(), c.RootToken))
	for range nodeCount - 1 {
		c.AddNode()
	}
	c.WaitUntilReady()
	return c
}

// StartEmpty starts nodes that have no cluster yet.
func StartEmpty(t testing.TB, nodeCount int, options ...Option) *Cluster {
	c := &Cluster{t: t, options: options, Network: rpctest.NewNetwork(1), RootToken: node.NewRootToken()}
	t.Cleanup(func() {
		for index := range c.Nodes {
			c.StopNode(index)
		}
	})
	for range nodeCount {
		c.AddNode()
	}
	return c
}

// FormatAddress returns the default peer address of the node at index.
func FormatAddress(index int) string { return fmt.Sprintf("node-%d:1", index) }

// AddNode starts a node with an empty disk on a new host.
func (c *Cluster) AddNode(options ...Option) {
	require.NoError(c.t, c.StartNode(c.AddDisk(vfs.NewCrashableMem()), options...))
}

// AddDisk adds a host with disk and no running node, and returns its index.
func (c *Cluster) AddDisk(disk *vfs.MemFS) int {
	index := len(c.Nodes)
	c.Nodes, c.Disks, c.Addresses = append(c.Nodes, nil), append(c.Disks, disk),
		append(c.Addresses, FormatAddress(index))
	return index
}

// CopyDisk returns what the disk at index would hold after a power cut.
func (c *Cluster) CopyDisk(index int) *vfs.MemFS {
	return c.Disks[index].CrashClone(vfs.CrashCloneCfg{})
}

// StartNode starts the stopped node at index on Disks[index]. It does not wait for readiness.
func (c *Cluster) StartNode(index int, options ...Option) error {
	config := node.Config{
		FS: c.Disks[index], Directory: "/data", Clock: time.Now, Logger: slog.New(slog.DiscardHandler),
		OnFatal: func(err error) { panic(err) },
		Address: c.Addresses[index], Endpoint: fmt.Sprintf("http://node-%d.invalid", index),
		Host:          fmt.Sprintf("host-%d", index),
		Transport:     c.Network.NewTransport(c.Addresses[index]),
		JoinAddresses: []string{FormatAddress(0), FormatAddress(1), FormatAddress(2)},
	}
	if os.Getenv("DEDUPVOL_TEST_LOG") != "" {
		config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("at", config.Host)
	}
	config.Database.CacheBytes, config.Database.MemTableBytes = 8<<20, 2<<20
	for _, option := range slices.Concat(c.options, options) {
		option(&config)
	}
	started, err := node.Open(config)
	if err == nil {
		c.Nodes[index] = started
		c.Network.Attach(config.Address, started.Endpoint)
	}
	return err
}

// StopNode cuts the power of the node at index, if it runs: its unsynced writes are lost.
func (c *Cluster) StopNode(index int) {
	if c.Nodes[index] == nil {
		return
	}
	c.Network.Detach(c.Addresses[index])
	c.Disks[index] = c.CopyDisk(index)
	require.NoError(c.t, c.Nodes[index].Close())
	c.Nodes[index] = nil
}

// WaitUntilReady waits until every running node is ready.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	c.WaitUntil(func() error {
		for index, running := range c.Nodes {
			if running == nil {
				continue
			}
			if err := running.CheckReady(c.t.Context()); err != nil {
				return fmt.Errorf("node %d is not ready: %w", index, err)
			}
		}
		return nil
	})
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after a timeout.
func (c *Cluster) WaitUntil(check func() error) {
	c.t.Helper()
	for start, err := time.Now(), check(); err != nil; err = check() {
		require.Less(c.t, time.Since(start), waitTimeout, "condition not met: %v", err)
		time.Sleep(2*time.Millisecond + time.Since(start)/10)
	}
}

// CreateToken creates a token through the first node.
func (c *Cluster) CreateToken(grants auth.Grant, prefixes ...core.Path) auth.Token {
	token := auth.NewToken("test", grants)
	token.Prefixes = prefixes
	require.NoError(c.t, c.Nodes[0].Control.CreateToken(c.t.Context(), token))
	return token
}
