//go:build linux

package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// maxJoinAddresses keeps the command line short in a large cluster.
	maxJoinAddresses = 8
	// killTimeout ends a graceful stop that waits for long transfers.
	killTimeout  = 45 * time.Second
	logTailLines = 5
	// kernelThreadFlag is PF_KTHREAD.
	kernelThreadFlag = 0x200000
)

// StartNode starts the process of a node that is down, and does not wait until it is ready.
func (c *Cluster) StartNode(executable string, number int) error {
	// The readiness probe must not mistake another program on the port for this node.
	if err := checkPortIsFree(c.getClientAddress(number)); err != nil {
		return fmt.Errorf("%w; choose other ports with --base-port", err)
	}
	if err := os.MkdirAll(c.getNodePath(number, ""), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(c.getNodePath(number, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(executable, c.buildArguments(number)...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	pid := command.Process.Pid
	go func() { _ = command.Wait() }() // reaps the process if it exits before the caller does
	return os.WriteFile(c.getNodePath(number, "pid"), fmt.Appendln(nil, pid), 0o600)
}

func (c *Cluster) buildArguments(number int) []string {
	var joinAddresses []string
	for other := range min(c.NodeCount, maxJoinAddresses) {
		joinAddresses = append(joinAddresses, c.GetPeerAddress(other+1))
	}
	arguments := []string{
		"serve", "--data", c.getNodePath(number, "data"), "--host", fmt.Sprintf("node-%d", number),
		"--listen", c.getClientAddress(number), "--peer-listen", c.GetPeerAddress(number),
		"--join", strings.Join(joinAddresses, ","), "--secret-file", c.directory + "/" + secretFile,
	}
	for index := range c.DiskCount {
		arguments = append(arguments, "--shared-disk", c.getNodePath(number, fmt.Sprintf("disk-%d", index+1)))
	}
	if c.ZoneCount > 0 {
		arguments = append(arguments, "--zone", fmt.Sprintf("zone-%d", (number-1)%c.ZoneCount+1))
	}
	return append(arguments, c.ServeFlags...)
}

func checkPortIsFree(address string) error {
	// A concurrent fork would inherit the listener, and hold the port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// findProcess returns the process ID of a node, or zero if it is down. The pid file alone proves
// nothing, because the ID may have been reused.
func (c *Cluster) findProcess(number int) int {
	text, _ := os.ReadFile(c.getNodePath(number, "pid"))
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(text)))
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	arguments, _ := process.CmdLine()
	stat, err := process.Stat()
	// A process has no arguments while it starts or exits, and holds its ports until its last thread ends.
	isInTransition := len(arguments) == 0 && err == nil && stat.Flags&kernelThreadFlag == 0 &&
		(stat.State != "Z" || stat.NumThreads > 1)
	if isInTransition || slices.Contains(arguments, c.getNodePath(number, "data")) {
		return pid
	}
	return 0
}

func (c *Cluster) stopNode(ctx context.Context, number int) error {
	signals := []syscall.Signal{syscall.SIGTERM, syscall.SIGCONT}
	for start := time.Now(); ctx.Err() == nil; core.Sleep(ctx, 20*time.Millisecond) {
		pid := c.findProcess(number)
		if pid == 0 {
			return os.RemoveAll(c.getNodePath(number, "pid"))
		}
		for _, signal := range signals {
			if err := syscall.Kill(pid, signal); err != nil && c.findProcess(number) != 0 {
				return fmt.Errorf("stop node %d: %w", number, err)
			}
		}
		if signals = nil; time.Since(start) > killTimeout {
			signals = []syscall.Signal{syscall.SIGKILL}
		}
	}
	return ctx.Err()
}

func (c *Cluster) readLogTail(number int) string {
	log, _ := os.ReadFile(c.getNodePath(number, "log"))
	lines := strings.Split(string(bytes.TrimSpace(log)), "\n")
	return strings.Join(lines[max(len(lines)-logTailLines, 0):], "\n")
}
