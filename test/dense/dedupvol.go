//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/bench"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	statusInterval = time.Second
	// stablePollCount is the number of polls in which a coded cluster must not change. It covers a journal commit.
	stablePollCount = 6
)

var exportPattern = regexp.MustCompile(`(?m)^export (\w+)=(.*)$`)

// dedupvol is a local cluster of any version.
type dedupvol struct {
	*testbed
	serveFlags []string
	remote     *client.Client
}

type status struct {
	schema.Status
	// ssdBytes is the part of PhysicalBytes that is not on the disks.
	ssdBytes int64
}

func (s *status) hasProblem(code string) bool {
	return slices.ContainsFunc(s.Problems, func(problem schema.Problem) bool { return problem.Code == code })
}

func (d *dedupvol) startNodes(ctx context.Context) (bench.Store, error) {
	arguments := []string{
		"cluster", "up", "--dir", d.directory, "--nodes", fmt.Sprint(*nodeCount), "--disks",
		fmt.Sprint(*disksPerNode), "--",
	}
	if err := runCommand(ctx, d.server, append(arguments, d.serveFlags...)...); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(d.directory, "env"))
	if err != nil {
		return nil, err
	}
	variables := map[string]string{}
	for _, match := range exportPattern.FindAllStringSubmatch(string(text), -1) {
		variables[match[1]] = match[2]
	}
	config := client.Config{
		Endpoints: strings.Split(variables["DEDUPVOL_ENDPOINTS"], ","), Token: variables["DEDUPVOL_TOKEN"],
	}
	if d.remote, err = client.New(config); err != nil {
		return nil, err
	}
	if err := d.waitForStatus(ctx, "start", func(s *status) bool { return s.Healthy }); err != nil {
		return nil, err
	}
	if *usesS3 {
		return connectS3(ctx, config.Endpoints, variables["AWS_ACCESS_KEY_ID"], variables["AWS_SECRET_ACCESS_KEY"])
	}
	return bench.NewNativeStore(d.remote, config, bucket), nil
}

func (d *dedupvol) fetchStatus(ctx context.Context) (*status, error) {
	var current status
	err := d.remote.CallJSON(ctx, http.MethodGet, "/v1/status", nil, &current.Status)
	for _, node := range current.Nodes {
		current.ssdBytes += node.PhysicalBytes
		for _, stored := range node.Disks {
			current.ssdBytes -= stored.PhysicalBytes
		}
	}
	return &current, err
}

var errSettleTimeout = errors.New("-settle-timeout has passed")

func (d *dedupvol) waitForStatus(ctx context.Context, goal string, isReached func(*status) bool) error {
	for deadline := time.Now().Add(*settleTimeout); ; core.Sleep(ctx, statusInterval) {
		current, err := d.fetchStatus(ctx)
		if err != nil || isReached(current) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("wait for the %s: %w with %d contents awaiting encoding, "+
				"%d bytes on SSDs and the problems %v",
				goal, errSettleTimeout, current.EncodingQueuedCount, current.ssdBytes, current.Problems)
		}
	}
}

// waitUntilCoded allows for the small files, which stay on the SSDs and have a few percent of a mix's bytes.
func (d *dedupvol) waitUntilCoded(ctx context.Context) error {
	var previous status
	stableCount := 0
	return d.waitForStatus(ctx, "encoding", func(s *status) bool {
		isCoded := s.EncodingQueuedCount == 0 && (s.ssdBytes <= s.PhysicalBytes/20 || *disksPerNode == 0)
		if stableCount++; !isCoded || s.PhysicalBytes != previous.PhysicalBytes || s.ssdBytes != previous.ssdBytes {
			stableCount = 0
		}
		previous = *s
		return stableCount == stablePollCount
	})
}

// killLastNode returns the bytes that the node had, once the cluster has begun to replace them.
func (d *dedupvol) killLastNode(ctx context.Context) (lostBytes int64, _ error) {
	before, statusErr := d.fetchStatus(ctx)
	text, readErr := os.ReadFile(d.getNodePath(*nodeCount, "pid"))
	pid, parseErr := strconv.Atoi(strings.TrimSpace(string(text)))
	if err := errors.Join(statusErr, readErr, parseErr); err != nil {
		return 0, err
	}
	for _, node := range before.Nodes {
		if node.Host == fmt.Sprint("node-", *nodeCount) {
			lostBytes = node.PhysicalBytes
		}
	}
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		return 0, err
	}
	return lostBytes, d.waitForStatus(ctx, "death of a node", func(s *status) bool {
		isDead := func(node schema.Node) bool { return node.Liveness == "dead" }
		return slices.ContainsFunc(s.Nodes, isDead) && s.hasProblem("content_degraded")
	})
}
