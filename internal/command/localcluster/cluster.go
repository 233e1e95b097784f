//go:build linux

// Package localcluster runs a cluster of `dedupvol serve` processes on loopback addresses.
//
// Its directory holds the files cluster.json, secret and env, and for each node a directory node-I
// with pid, log, data/ and any disk-J/. The processes outlive their caller.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/transport"
)

// The defaults for a new cluster.
const (
	DefaultNodeCount = 4
	DefaultBasePort  = 7400
)

const (
	maxDiskCount   = 256
	readyTimeout   = 3 * time.Minute
	attemptTimeout = 10 * time.Second
)

// Config configures Start. A zero number, or empty ServeFlags, keeps the saved value.
type Config struct {
	Directory string
	// Executable is the path of the dedupvol binary.
	Executable string
	NodeCount  int
	DiskCount  int
	ZoneCount  int
	BasePort   int
	ServeFlags []string
}

// Start starts the nodes that are down, creates the cluster on the first call, and returns once every
// node is ready.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	c, lock, err := lockCluster(config.Directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := c.applyConfig(config); err != nil {
		return nil, err
	}
	if err := c.saveState(); err != nil {
		return nil, err
	}
	if len(config.ServeFlags) > 0 {
		c.ServeFlags = config.ServeFlags // saved only once they have worked
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout+time.Duration(c.NodeCount)*time.Second)
	defer cancel()
	nodes, ctx := errgroup.WithContext(ctx)
	for number := 1; number <= c.NodeCount; number++ {
		nodes.Go(func() error { return c.ensureNodeReady(ctx, config.Executable, number) })
	}
	if err := nodes.Wait(); err != nil {
		return nil, err
	}
	return c, c.saveState()
}

// ensureNodeReady also starts a node that was found running but was in fact exiting.
func (c *Cluster) ensureNodeReady(ctx context.Context, executable string, number int) error {
	var reason error
	wasStarted := false
	for start := time.Now(); ctx.Err() == nil; core.Sleep(ctx,
		min(20*time.Millisecond+time.Since(start)/20, time.Second)) {
		if c.findProcess(number) == 0 {
			if wasStarted {
				return fmt.Errorf("node %d exited; %s ends with:\n%s",
					number, c.getNodePath(number, "log"), c.readLogTail(number))
			}
			if err := c.StartNode(executable, number); err != nil {
				return fmt.Errorf("start node %d: %w", number, err)
			}
			wasStarted = true
		}
		err := c.checkNode(ctx, number)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			reason = err
		}
	}
	return fmt.Errorf("node %d is not ready (see %s): %w",
		number, c.getNodePath(number, "log"), cmp.Or(reason, ctx.Err()))
}

func (c *Cluster) checkNode(ctx context.Context, number int) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if number == 1 && !c.IsInitialized {
		if err := c.initializeCluster(ctx); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.GetURL(number)+"/-/ready", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 4096))
	if response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(body)))
	}
	return err
}

func (c *Cluster) initializeCluster(ctx context.Context) error {
	peers, err := transport.New(transport.Config{
		Secrets: transport.Secrets{Current: c.Secret}, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	defer peers.Close()
	if err := node.CallInit(ctx, peers, c.GetPeerAddress(1), c.RootToken); err != nil {
		return err
	}
	c.IsInitialized = true
	return c.saveState()
}

// Stop stops all nodes of the cluster in directory and keeps their data.
func Stop(ctx context.Context, directory string) error {
	c, lock, err := lockCluster(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if c.NodeCount == 0 {
		return fmt.Errorf("%s holds no cluster", c.directory)
	}
	var nodes errgroup.Group
	for number := 1; number <= c.NodeCount; number++ {
		nodes.Go(func() error { return c.stopNode(ctx, number) })
	}
	return nodes.Wait()
}
