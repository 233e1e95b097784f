//go:build linux

package main

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"
)

// The indexes of counters.
const (
	elapsedSeconds = iota
	readSeeks
	writeSeeks
	flushes
	readBytes
	writtenBytes
	cpuSeconds
	// networkBytes includes the client's traffic.
	networkBytes
	// storedBytes is what the servers have written to any block device, the SSDs included.
	storedBytes
	counterCount
)

// counters holds sums over all nodes.
type counters [counterCount]float64

var startTime = time.Now()

// subtractScaled returns c minus factor times other.
func (c counters) subtractScaled(other counters, factor float64) counters {
	for index := range c {
		c[index] -= factor * other[index]
	}
	return c
}

func (c counters) countSeeks() float64 { return c[readSeeks] + c[writeSeeks] }

// computeDiskSeconds returns the time for which modeled disks would be busy.
func (c counters) computeDiskSeconds() float64 {
	return computeServiceTime(c.countSeeks(), c[flushes], c[readBytes]+c[writtenBytes]).Seconds()
}

func (t *testbed) readCounters() (counters, error) {
	totals, traceErr := t.tracer.getTotals()
	totals[elapsedSeconds] = time.Since(startTime).Seconds()
	servers, listErr := listServerProcesses()
	for _, server := range servers {
		// A process that has exited counts as zero.
		stat, _ := server.Stat()
		transfers, _ := server.IO()
		totals[cpuSeconds] += stat.CPUTime()
		totals[storedBytes] += float64(transfers.WriteBytes) - float64(transfers.CancelledWriteBytes)
	}
	self, err := procfs.Self()
	if err != nil {
		return totals, err
	}
	interfaces, err := self.NetDev()
	totals[networkBytes] = float64(interfaces["lo"].TxBytes)
	return totals, errors.Join(traceErr, listErr, err)
}

// measurePhase returns the increase of the counters during run.
func (t *testbed) measurePhase(run func() error) (counters, error) {
	before, beforeErr := t.readCounters()
	runErr := run()
	time.Sleep(200 * time.Millisecond) // for the last events of the trace
	after, afterErr := t.readCounters()
	return after.subtractScaled(before, 1), errors.Join(beforeErr, runErr, afterErr)
}
