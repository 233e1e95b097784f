package testcluster

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
)

// Node is one host of a Cluster. Only the methods of Endpoint are safe for concurrent use.
type Node struct {
	Endpoint
	Name            string
	DataDirectory   string
	DiskDirectories []string
	// Host, Zone, Site and PeerAddress are the flags of the next Start.
	Host        string
	Zone        string
	Site        string
	PeerAddress string
	// Binary, if not empty, replaces the cluster's in the next Start.
	Binary string
	// ServeFlags follow the cluster's in the next Start.
	ServeFlags []string

	cluster *Cluster
	// process is nil once the test has accounted for its exit.
	process *exec.Cmd
	exited  chan struct{}
	faults  faultinject.Settings
	// logOffset is where the output of the last process starts.
	logOffset int64
}

// Start starts the process, and does not wait until it is ready.
func (n *Node) Start() {
	c := n.cluster
	require.Nil(c.t, n.process, "%s is running or has exited unexpectedly:\n%s", n.Name, n.ReadLogTail())
	var peers []string
	for _, peer := range c.Nodes {
		peers = append(peers, peer.PeerAddress)
	}
	process := c.newProcess(slices.Concat([]string{
		"serve", "--data", n.DataDirectory, "--host", n.Host, "--zone", n.Zone,
		"--listen", strings.TrimPrefix(n.URL, "http://"), "--peer-listen", n.PeerAddress,
		"--join", strings.Join(peers, ","),
	}, c.config.ServeFlags, n.ServeFlags)...)
	process.Path = cmp.Or(n.Binary, process.Path)
	if n.Site != "" { // Earlier releases lack the flag.
		process.Args = append(process.Args, "--site", n.Site)
	}
	for _, directory := range n.DiskDirectories {
		process.Args = append(process.Args, "--shared-disk", directory)
	}
	if c.config.HasSecretFiles {
		process.Args = append(process.Args, "--secret-file", n.GetSecretPath())
	}
	if c.config.Faults != nil {
		config := *c.config.Faults
		config.Socket, config.Settings = n.getSocketPath(), n.addSiteDelay(n.faults)
		require.NoError(c.t, os.RemoveAll(config.Socket))
		encoded, err := json.Marshal(config)
		require.NoError(c.t, err)
		process.Env = append(process.Env, faultinject.EnvironmentVariable+"="+string(encoded))
	}
	log, err := os.OpenFile(n.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	defer log.Close()
	n.logOffset, err = log.Seek(0, io.SeekEnd)
	require.NoError(c.t, err)
	process.Stdout, process.Stderr, process.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, process.Start())
	exited := make(chan struct{})
	n.process, n.exited = process, exited
	go func() {
		defer close(exited)
		_ = process.Wait() // WaitForExit reads the exit code
	}()
}

// CreateCluster runs `dedupvol init` on a started, empty node, and returns the first token.
func (n *Node) CreateCluster() string {
	var output []byte
	WaitUntil(n.cluster.t, func() (err error) {
		output, err = n.cluster.RunCommand("init", "--peer", n.PeerAddress)
		n.requireRunning()
		return err
	})
	return strings.TrimSpace(string(output))
}

// GetSecretPath returns the --secret-file of Config.HasSecretFiles.
func (n *Node) GetSecretPath() string { return n.DataDirectory + ".secret" }

func (n *Node) getLogPath() string    { return n.DataDirectory + ".log" }
func (n *Node) getSocketPath() string { return n.DataDirectory + ".socket" }

// ReadLogTail returns the end of the output of the last process.
func (n *Node) ReadLogTail() string {
	log, _ := os.ReadFile(n.getLogPath()) // absent before the first start
	return string(log[max(int64(len(log))-5000, n.logOffset):])
}

// CountLogMatches returns the number of occurrences of text in the output of all the node's processes.
func (n *Node) CountLogMatches(text string) int {
	log, err := os.ReadFile(n.getLogPath())
	require.NoError(n.cluster.t, err)
	return strings.Count(string(log), text)
}

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool {
	select {
	case <-n.exited:
		return false
	default:
		return n.process != nil
	}
}

func (n *Node) requireRunning() {
	if !n.IsRunning() {
		n.cluster.t.Fatalf("%s has exited unexpectedly:\n%s", n.Name, n.ReadLogTail())
	}
}

// WaitUntilReady waits for the readiness probe.
func (n *Node) WaitUntilReady() {
	n.cluster.t.Helper()
	WaitUntil(n.cluster.t, func() error {
		n.requireRunning()
		_, err := n.Call(n.cluster.t.Context(), http.MethodGet, "/-/ready", nil)
		return err
	})
}

func (n *Node) sendSignal(signal syscall.Signal) {
	n.requireRunning()
	require.NoError(n.cluster.t, n.process.Process.Signal(signal))
}

// Kill ends the process with SIGKILL, if there is one.
func (n *Node) Kill() {
	if n.process == nil {
		return
	}
	if n.process.Process.Kill() != nil {
		n.cluster.t.Errorf("%s has exited unexpectedly:\n%s", n.Name, n.ReadLogTail())
	}
	n.WaitForExit()
}

// CutPower ends a process with fault injection, which loses what it has appended to files and not synced.
func (n *Node) CutPower() {
	_ = n.callInjector("CutPower", struct{}{}, &struct{}{}) // the process dies before it answers
	n.WaitForExit()
}

// Stop ends the process with SIGTERM, and requires exit code 0.
func (n *Node) Stop() {
	n.sendSignal(syscall.SIGTERM)
	require.Zero(n.cluster.t, n.WaitForExit(), n.ReadLogTail())
}

// WaitForExit returns the exit code of a process that is expected to end.
func (n *Node) WaitForExit() int {
	n.cluster.t.Helper()
	WaitUntil(n.cluster.t, func() error { return Checkf(!n.IsRunning(), "%s is still running", n.Name) })
	code := n.process.ProcessState.ExitCode()
	n.process = nil
	return code
}

// RequireFailure waits until the process exits with code 1 and an error that matches pattern.
func (n *Node) RequireFailure(pattern string) {
	n.cluster.t.Helper()
	require.Equal(n.cluster.t, 1, n.WaitForExit(), n.ReadLogTail())
	require.Regexp(n.cluster.t, pattern, n.ReadLogTail())
}

// Pause sends SIGSTOP and waits until the kernel reports the process as stopped.
func (n *Node) Pause() {
	n.TryPause()
	n.requireRunning()
}

// TryPause is Pause for a process that may exit at any time. It returns false if it has.
func (n *Node) TryPause() bool {
	_ = n.process.Process.Signal(syscall.SIGSTOP) // fails only after the exit
	WaitUntil(n.cluster.t, func() error {
		var stat procfs.ProcStat
		process, err := procfs.NewProc(n.process.Process.Pid)
		if err == nil {
			stat, err = process.Stat()
		}
		return Checkf(stat.State == "T" || !n.IsRunning(), "%s has state %q (%v)", n.Name, stat.State, err)
	})
	return n.IsRunning()
}

// Resume sends SIGCONT.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// InspectProcess returns the process's entry in /proc.
func (n *Node) InspectProcess() procfs.Proc {
	process, err := procfs.NewProc(n.process.Process.Pid)
	require.NoError(n.cluster.t, err)
	return process
}

// addSiteDelay applies Config.SiteRoundTrip to the nodes in other sites, or without sites in other zones.
func (n *Node) addSiteDelay(settings faultinject.Settings) faultinject.Settings {
	for _, peer := range n.cluster.Nodes {
		if roundTrip := n.cluster.config.SiteRoundTrip; roundTrip > 0 && cmp.Or(peer.Site, peer.Zone) != cmp.Or(n.Site, n.Zone) {
			settings.DelayedPeers, settings.PeerDelay = append(settings.DelayedPeers, peer.PeerAddress), roundTrip/2
		}
	}
	return settings
}

// SetFaults replaces the injected faults. They persist across restarts.
func (n *Node) SetFaults(settings faultinject.Settings) {
	n.faults = settings
	WaitUntil(n.cluster.t, func() error {
		if err := n.callInjector("SetSettings", n.addSiteDelay(settings), &struct{}{}); n.IsRunning() {
			return err
		}
		return nil
	})
}

// GetReport returns the state of a running node that has fault injection.
func (n *Node) GetReport() (report faultinject.Report) {
	WaitUntil(n.cluster.t, func() error {
		n.requireRunning()
		return n.callInjector("GetReport", struct{}{}, &report)
	})
	return report
}

// ListReplicaRows describes the replicas of a running node that has fault injection.
func (n *Node) ListReplicaRows() (replicas []faultinject.ReplicaRows, _ error) {
	err := n.callInjector("ListReplicaRows", struct{}{}, &replicas)
	return replicas, err
}

// WaitForReport returns the first report that satisfies condition.
func (n *Node) WaitForReport(condition func(faultinject.Report) bool) (report faultinject.Report) {
	n.cluster.t.Helper()
	WaitUntil(n.cluster.t, func() error {
		report = n.GetReport()
		return Checkf(condition(report), "unexpected report of %s: %+v", n.Name, report)
	})
	return report
}

func (n *Node) callInjector(method string, request, response any) error {
	injector, err := rpc.Dial("unix", n.getSocketPath())
	if err != nil {
		return err
	}
	defer injector.Close()
	return injector.Call("Injector."+method, request, response)
}
