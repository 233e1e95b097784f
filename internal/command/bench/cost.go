package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// A server's background work is over when it uses less than idleCPUSeconds in a second.
	idleCPUSeconds       = 0.05
	maxBackgroundSeconds = 10
)

// Cost is what the timed phases of a run consumed, with the background work that followed them.
type Cost struct {
	RequestCount        int     `json:"requests"`
	ServerCPUSeconds    float64 `json:"server_cpu_seconds"`
	GeneratorCPUSeconds float64 `json:"generator_cpu_seconds"`
	// WriteBytes is the sum of the servers' write_bytes in /proc/PID/io.
	WriteBytes int64 `json:"write_bytes"`
	// DeviceBytes is what the whole machine wrote to block devices, file system journals included.
	DeviceBytes int64 `json:"device_bytes"`
}

// measureCost calls runPhase, which returns its request count, and adds its cost to the report.
func (r *run) measureCost(ctx context.Context, runPhase func() (int, error)) error {
	if len(r.ServerPIDs) == 0 {
		_, err := runPhase()
		return err
	}
	before, err := readCountersWhenIdle(ctx, r.ServerPIDs)
	if err != nil {
		return err
	}
	requestCount, err := runPhase()
	if err != nil {
		return err
	}
	after, err := readCountersWhenIdle(ctx, r.ServerPIDs)
	total := &r.report.Cost
	total.RequestCount += requestCount
	total.ServerCPUSeconds += after.ServerCPUSeconds - before.ServerCPUSeconds
	total.GeneratorCPUSeconds += after.GeneratorCPUSeconds - before.GeneratorCPUSeconds
	total.WriteBytes += after.WriteBytes - before.WriteBytes
	total.DeviceBytes += after.DeviceBytes - before.DeviceBytes
	return err
}

func readCountersWhenIdle(ctx context.Context, pids []int) (Cost, error) {
	counters, err := readCounters(pids)
	for second := 0; err == nil && second < maxBackgroundSeconds && core.Sleep(ctx, time.Second); second++ {
		idleLimit := counters.ServerCPUSeconds + idleCPUSeconds*float64(len(pids))
		if counters, err = readCounters(pids); counters.ServerCPUSeconds < idleLimit {
			break
		}
	}
	return counters, errors.Join(err, context.Cause(ctx))
}

func readCounters(pids []int) (counters Cost, err error) {
	for _, pid := range pids {
		cpuSeconds, writeBytes, err := readProcessCounters(pid)
		if err != nil {
			return counters, fmt.Errorf("server process %d: %w", pid, err)
		}
		counters.ServerCPUSeconds += cpuSeconds
		counters.WriteBytes += writeBytes
	}
	if counters.GeneratorCPUSeconds, _, err = readProcessCounters(os.Getpid()); err != nil {
		return counters, err
	}
	counters.DeviceBytes, err = readDeviceBytes()
	return counters, err
}

func readProcessCounters(pid int) (cpuSeconds float64, writeBytes int64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	stat, statErr := process.Stat()
	transfers, ioErr := process.IO()
	return stat.CPUTime(), int64(transfers.WriteBytes), errors.Join(statErr, ioErr)
}

func readDeviceBytes() (int64, error) {
	text, err := os.ReadFile("/proc/vmstat")
	if err != nil {
		return 0, err
	}
	_, value, _ := strings.Cut(string(text), "\npgpgout ")
	var kibibytes int64
	if _, err := fmt.Sscan(value, &kibibytes); err != nil {
		return 0, fmt.Errorf("pgpgout in /proc/vmstat: %w", err)
	}
	return kibibytes << 10, nil
}
