//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The indexes of counters.
const (
	elapsedSeconds = iota
	readSeeks
	writeSeeks
	// fileSystemSeeks is the part of both that goes to inodes, directories, bitmaps and the journal.
	fileSystemSeeks
	flushes
	readBytes
	writtenBytes
	cpuSeconds
	// networkBytes includes the client's traffic.
	networkBytes
	// ssdBytes is what the device of -directory has written.
	ssdBytes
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

// formatRequests divides the disk requests by count.
func (c counters) formatRequests(count float64) string {
	return fmt.Sprintf("%.1f seeks (%.1f reads, %.1f file system), %.1f flushes",
		c.countSeeks()/count, c[readSeeks]/count, c[fileSystemSeeks]/count, c[flushes]/count)
}

// computeDiskSeconds returns the time for which modeled disks would be busy.
func (c counters) computeDiskSeconds() float64 {
	return computeServiceTime(c.countSeeks(), c[flushes], c[readBytes]+c[writtenBytes]).Seconds()
}

func (t *testbed) readCounters() (counters, error) {
	totals, traceErr := t.tracer.getTotals()
	totals[elapsedSeconds] = time.Since(startTime).Seconds()
	servers, listErr := listServerProcesses()
	for _, server := range servers {
		stat, _ := server.Stat() // A process that has exited counts as zero.
		totals[cpuSeconds] += stat.CPUTime()
	}
	ssdSectors, ssdErr := readWrittenSectors(t.directory)
	totals[ssdBytes] = ssdSectors * sectorBytes
	self, err := procfs.Self()
	if err != nil {
		return totals, err
	}
	interfaces, err := self.NetDev()
	totals[networkBytes] = float64(interfaces["lo"].TxBytes)
	return totals, errors.Join(traceErr, listErr, ssdErr, err)
}

// readWrittenSectors returns the write counter of the device that holds path, or zero if path is in memory.
func readWrittenSectors(path string) (float64, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil || unix.Major(stat.Dev) == 0 {
		return 0, err
	}
	text, err := os.ReadFile(formatDevicePath(stat.Dev, "stat"))
	if err != nil {
		return 0, err
	}
	const writtenSectorsField = 6
	return strconv.ParseFloat(strings.Fields(string(text))[writtenSectorsField], 64)
}

// measurePhase returns the increase of the counters during run.
func (t *testbed) measurePhase(run func() error) (counters, error) {
	before, beforeErr := t.readCounters()
	runErr := run()
	time.Sleep(200 * time.Millisecond) // for the last events of the trace
	after, afterErr := t.readCounters()
	return after.subtractScaled(before, 1), errors.Join(beforeErr, runErr, afterErr)
}
