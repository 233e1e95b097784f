// Package testcluster runs clusters of real `dedupvol serve` processes for the tests under test/.
// Each cluster has its own random range of loopback addresses, so clusters run in parallel and a
// restarted node finds its ports free.
package testcluster

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
)

// DeadTimeout is the --dead-timeout of shortIntervalFlags.
const DeadTimeout = 10 * time.Second

// shortIntervalFlags make a cluster converge in seconds.
var shortIntervalFlags = []string{"--epoch-interval=1s", "--reclaim-delay=0s", "--dead-timeout=" + DeadTimeout.String()}

// Config configures Start.
type Config struct {
	// NodeCount defaults to 4.
	NodeCount int
	// DiskCount is the number of --disk directories of each node.
	DiskCount int
	// ZoneCount, if nonzero, assigns the nodes to zones round robin.
	ZoneCount int
	// SiteCount does the same for sites. Without a common divisor, each site has several zones.
	SiteCount int
	// SiteRoundTrip delays the calls and messages between sites. It needs Faults.
	SiteRoundTrip time.Duration
	ServeFlags    []string
	// HasDefaultIntervals omits shortIntervalFlags.
	HasDefaultIntervals bool
	// HasSecretFiles gives each node its own --secret-file instead of the environment variable.
	HasSecretFiles bool
	// Faults, if not nil, selects the binary with fault injection instead of the production one.
	Faults *faultinject.Config
	// Binary, if not empty, is the absolute path of another release to run.
	Binary string
}

// Cluster is a running cluster. The test fails if a node exits without being told to.
type Cluster struct {
	Nodes []*Node
	// Directory holds the logs. It is kept if the test fails.
	Directory string

	t      testing.TB
	config Config
	binary string
	secret string
	token  string
	// hostCount includes discarded hosts, so that no name or address is reused by accident.
	hostCount int
}

// Start creates a cluster and waits until all of its nodes are ready.
func Start(t testing.TB, config Config) *Cluster {
	t.Helper()
	binary, err := config.getBinary()
	require.NoError(t, err)
	if !config.HasDefaultIntervals {
		config.ServeFlags = slices.Concat(shortIntervalFlags, config.ServeFlags)
	}
	c := &Cluster{t: t, config: config, binary: binary, secret: rand.Text() + rand.Text()}
	c.Directory, err = os.MkdirTemp("", "dedupvol-test-")
	require.NoError(t, err)
	t.Cleanup(c.close)
	for range cmp.Or(config.NodeCount, 4) {
		c.AddHost()
	}
	c.StartNodes()
	c.token = c.Nodes[0].CreateCluster()
	for _, node := range c.Nodes {
		node.Token = c.token
	}
	c.WaitUntilHealthy()
	return c
}

// AddHost returns a node with a new host name, a new address and no disk. It does not start it.
func (c *Cluster) AddHost() *Node {
	c.hostCount++
	subnet, name := HashContent([]byte(c.secret)), fmt.Sprint("node-", c.hostCount)
	ip := fmt.Sprintf("127.%d.%d.%d", 1+subnet[0]%254, subnet[1], c.hostCount)
	node := &Node{
		Endpoint: Endpoint{URL: "http://" + ip + ":13000", Token: c.token}, PeerAddress: ip + ":13001",
		Name: name, Host: name, DataDirectory: filepath.Join(c.Directory, name), cluster: c,
	}
	for index := range c.config.DiskCount {
		node.DiskDirectories = append(node.DiskDirectories, fmt.Sprint(node.DataDirectory, ".disk-", index+1))
	}
	if c.config.ZoneCount > 0 {
		node.Zone = fmt.Sprint("zone-", c.hostCount%c.config.ZoneCount)
	}
	if c.config.SiteCount > 0 {
		node.Site = fmt.Sprint("site-", c.hostCount%c.config.SiteCount)
	}
	if c.config.HasSecretFiles {
		require.NoError(c.t, os.WriteFile(node.GetSecretPath(), []byte(c.secret), 0o600))
	}
	c.Nodes = append(c.Nodes, node)
	return node
}

// AddNode starts an empty node on a new host.
func (c *Cluster) AddNode() *Node {
	node := c.AddHost()
	node.Start()
	return node
}

// DiscardHost kills node, erases its disk and removes it from Nodes. It tells no other node.
func (c *Cluster) DiscardHost(node *Node) {
	node.Kill()
	node.EraseDisk()
	c.Nodes = slices.DeleteFunc(c.Nodes, func(other *Node) bool { return other == node })
}

// InstallCurrentBinary makes later starts and commands use the binary of this source tree.
func (c *Cluster) InstallCurrentBinary() {
	c.config.Binary = ""
	binary, err := c.config.getBinary()
	require.NoError(c.t, err)
	c.binary = binary
}

func (c *Cluster) close() {
	for _, node := range c.Nodes {
		node.Kill()
		node.EraseDisk()
	}
	if c.t.Failed() {
		c.t.Logf("the logs are in %s", c.Directory)
		return
	}
	require.NoError(c.t, os.RemoveAll(c.Directory))
}

// StartNodes starts every node that is down.
func (c *Cluster) StartNodes() { c.StartNodesExcept() }

// StartNodesExcept starts every node that is down and not in excluded.
func (c *Cluster) StartNodesExcept(excluded ...*Node) {
	for _, node := range c.Nodes {
		if !node.IsRunning() && !slices.Contains(excluded, node) {
			node.Start()
		}
	}
}

// StopNodes is StopTogether for all nodes.
func (c *Cluster) StopNodes() { c.StopTogether(c.Nodes) }

// StopTogether sends SIGTERM to each of nodes at once, and requires exit code 0.
func (c *Cluster) StopTogether(nodes []*Node) {
	for _, node := range nodes {
		node.sendSignal(syscall.SIGTERM)
	}
	for _, node := range nodes {
		require.Zero(c.t, node.WaitForExit(), node.ReadLogTail())
	}
}

// KillNodes kills all nodes. It pauses them first, so that none sees another die.
func (c *Cluster) KillNodes() {
	for _, node := range c.ListRunningNodes() {
		node.Pause()
	}
	for _, node := range c.Nodes {
		node.Kill()
	}
}

// ListRunningNodes returns the nodes that have a process, except for excluded.
func (c *Cluster) ListRunningNodes(excluded ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool {
		return !node.IsRunning() || slices.Contains(excluded, node)
	})
}

// ListEndpoints returns the endpoints of the running nodes.
func (c *Cluster) ListEndpoints() (endpoints []Endpoint) {
	for _, node := range c.ListRunningNodes() {
		endpoints = append(endpoints, node.Endpoint)
	}
	return endpoints
}

// GetNode maps any nonnegative index to a node, round robin.
func (c *Cluster) GetNode(index int) *Node { return c.Nodes[index%len(c.Nodes)] }

func (c *Cluster) newProcess(arguments ...string) *exec.Cmd {
	command := exec.Command(c.binary, arguments...)
	command.Env = []string{"DEDUPVOL_SECRET=" + c.secret}
	return command
}

// NewCommand prepares a dedupvol command that uses the running nodes.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	command := c.newProcess(arguments...)
	command.Env = append(command.Env, "DEDUPVOL_TOKEN="+c.token,
		"DEDUPVOL_ENDPOINTS="+strings.Join(ListURLs(c.ListEndpoints()), ","))
	return command
}

// RunCommand runs NewCommand and returns its standard output.
func (c *Cluster) RunCommand(arguments ...string) ([]byte, error) {
	output, err := c.NewCommand(arguments...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("dedupvol %s: %w: %s%s", strings.Join(arguments, " "), err, exit.Stderr, output)
	}
	return output, err
}

// WaitForStatus returns the first status that satisfies condition.
func (c *Cluster) WaitForStatus(condition func(schema.Status) bool) (status schema.Status) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		status = schema.Status{}
		err := c.ListRunningNodes()[0].GetJSON(c.t.Context(), "/v1/status", &status)
		if err == nil && !condition(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return err
	})
	return status
}

// WaitUntilHealthy waits until every node is ready and the status lists no problem.
func (c *Cluster) WaitUntilHealthy() schema.Status {
	c.t.Helper()
	for _, node := range c.Nodes {
		if node.process != nil {
			node.WaitUntilReady()
		}
	}
	return c.WaitForStatus(func(status schema.Status) bool { return status.Healthy })
}

// WaitForConvergence waits until `dedupvol fsck --verify` exits with 0.
func (c *Cluster) WaitForConvergence() (report fsck.Report) {
	c.t.Helper()
	// Verification would report damage to the repairer, so it runs only after an audit without it.
	var output []byte
	WaitUntil(c.t, func() (err error) {
		if _, err = c.RunCommand("fsck"); err == nil {
			output, err = c.RunCommand("fsck", "--json", "--verify")
		}
		return err
	})
	require.NoError(c.t, json.Unmarshal(output, &report))
	return report
}

// RequireContents waits for convergence, and requires that the cluster then stores two replicas of
// each of contents and nothing else.
func (c *Cluster) RequireContents(contents ...[]byte) fsck.Report {
	c.t.Helper()
	report, size := c.WaitForConvergence(), 0
	for _, content := range contents {
		size += len(content)
	}
	require.EqualValues(c.t, len(contents), report.EntryCount)
	require.EqualValues(c.t, 2*size, report.PhysicalBytes)
	c.WaitForStatus(func(status schema.Status) bool { return status.PhysicalBytes == report.PhysicalBytes })
	return report
}
