package testcluster

import (
	"encoding/json"
	"net/http"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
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
	Host          string
	PeerAddress   string
	DataDirectory string

	cluster *Cluster
	// process is nil once the test has accounted for its exit.
	process *exec.Cmd
	exited  chan struct{}
	faults  faultinject.Settings
}

// Start starts the process, and does not wait until it is ready.
func (n *Node) Start() {
	c := n.cluster
	require.Nil(c.t, n.process, "%s is running or has exited unexpectedly:\n%s", n.Host, n.readLogTail())
	var peers []string
	for _, peer := range c.Nodes {
		peers = append(peers, peer.PeerAddress)
	}
	process := c.newProcess(slices.Concat([]string{
		"serve", "--data", n.DataDirectory, "--host", n.Host, "--listen", strings.TrimPrefix(n.URL, "http://"),
		"--peer-listen", n.PeerAddress, "--join", strings.Join(peers, ","),
	}, c.config.ServeFlags)...)
	if c.config.Faults != nil {
		config := *c.config.Faults
		config.Socket, config.Settings = n.getSocketPath(), n.faults
		require.NoError(c.t, os.RemoveAll(config.Socket))
		encoded, err := json.Marshal(config)
		require.NoError(c.t, err)
		process.Env = append(process.Env, faultinject.EnvironmentVariable+"="+string(encoded))
	}
	log, err := os.OpenFile(n.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	defer log.Close()
	process.Stdout, process.Stderr, process.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, process.Start())
	exited := make(chan struct{})
	n.process, n.exited = process, exited
	go func() {
		defer close(exited)
		_ = process.Wait() // WaitForExit reads the exit code
	}()
}

func (n *Node) getLogPath() string    { return n.DataDirectory + ".log" }
func (n *Node) getSocketPath() string { return n.DataDirectory + ".socket" }

func (n *Node) readLogTail() string {
	log, _ := os.ReadFile(n.getLogPath()) // absent before the first start
	return string(log[max(len(log)-5000, 0):])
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
		n.cluster.t.Fatalf("%s has exited unexpectedly:\n%s", n.Host, n.readLogTail())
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
		n.cluster.t.Errorf("%s has exited unexpectedly:\n%s", n.Host, n.readLogTail())
	}
	n.WaitForExit()
}

// Stop ends the process with SIGTERM, and requires exit code 0.
func (n *Node) Stop() {
	n.sendSignal(syscall.SIGTERM)
	require.Zero(n.cluster.t, n.WaitForExit(), n.readLogTail())
}

// WaitForExit returns the exit code of a process that is expected to end.
func (n *Node) WaitForExit() int {
	n.cluster.t.Helper()
	WaitUntil(n.cluster.t, func() error { return Checkf(!n.IsRunning(), "%s is still running", n.Host) })
	code := n.process.ProcessState.ExitCode()
	n.process = nil
	return code
}

// Pause sends SIGSTOP and waits until the kernel reports the process as stopped.
func (n *Node) Pause() {
	n.sendSignal(syscall.SIGSTOP)
	WaitUntil(n.cluster.t, func() error {
		stat, err := n.InspectProcess().Stat()
		return Checkf(stat.State == "T", "%s has state %q (%v)", n.Host, stat.State, err)
	})
}

// Resume sends SIGCONT.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// InspectProcess returns the process's entry in /proc.
func (n *Node) InspectProcess() procfs.Proc {
	process, err := procfs.NewProc(n.process.Process.Pid)
	require.NoError(n.cluster.t, err)
	return process
}

// EraseDisk removes the data directory of a node that is down.
func (n *Node) EraseDisk() { require.NoError(n.cluster.t, os.RemoveAll(n.DataDirectory)) }

// SnapshotDisk copies the data directory of a running node. Call restore while the node is down.
func (n *Node) SnapshotDisk() (restore func()) {
	t := n.cluster.t
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	n.Pause()
	// Another thread may still be finishing a system call that removes a file.
	WaitUntil(t, func() error {
		require.NoError(t, os.RemoveAll(snapshot))
		return os.CopyFS(snapshot, os.DirFS(n.DataDirectory))
	})
	n.Resume()
	return func() {
		n.EraseDisk()
		require.NoError(t, os.Rename(snapshot, n.DataDirectory))
	}
}

// SetFaults replaces the injected faults. They persist across restarts.
func (n *Node) SetFaults(settings faultinject.Settings) {
	n.faults = settings
	WaitUntil(n.cluster.t, func() error {
		if err := n.callInjector("SetSettings", settings, &struct{}{}); n.IsRunning() {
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

// WaitForReport returns the first report that satisfies condition.
func (n *Node) WaitForReport(condition func(faultinject.Report) bool) (report faultinject.Report) {
	n.cluster.t.Helper()
	WaitUntil(n.cluster.t, func() error {
		report = n.GetReport()
		return Checkf(condition(report), "unexpected report of %s: %+v", n.Host, report)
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
