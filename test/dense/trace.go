//go:build linux

package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// maxSequentialGap is the largest distance from the end of one request to the start of the next that is no seek.
	maxSequentialGap = 1 << 20
	sectorBytes      = 512
)

// eventPattern captures the device, the operation with its flags, the bytes and the first sector.
var eventPattern = regexp.MustCompile(`block_rq_issue: (\d+,\d+) (\w+) (\d+) \(.*?\) (\d+) \+`)

// head is the offset at which a disk's last request ended.
type head int64

// moveOver reports whether a request is a seek.
func (h *head) moveOver(offset, length int64) bool {
	distance := max(offset-int64(*h), int64(*h)-offset)
	*h = head(offset + length)
	return distance > maxSequentialGap
}

// tracer counts the requests that the kernel issues to the disks.
type tracer struct {
	instance string
	pipe     *os.File

	mu     sync.Mutex
	heads  map[string]*head
	totals counters
	err    error
}

func startTracer(directory string, disks []*disk) (*tracer, error) {
	if err := errors.Join(os.Mkdir(directory, 0o700), unix.Mount("tracefs", directory, "tracefs", 0, "")); err != nil {
		return nil, fmt.Errorf("mount tracefs: %w", err)
	}
	instance, err := os.MkdirTemp(filepath.Join(directory, "instances"), "dense-")
	if err != nil {
		return nil, err
	}
	t := &tracer{instance: instance, heads: map[string]*head{}}
	var conditions []string
	for _, d := range disks {
		major, minor := unix.Major(d.device), unix.Minor(d.device)
		t.heads[fmt.Sprintf("%d,%d", major, minor)] = new(head)
		conditions = append(conditions, fmt.Sprint("dev==", major<<20|minor)) // the kernel's own encoding
	}
	writeSetting := func(name, value string) error {
		return os.WriteFile(filepath.Join(instance, name), []byte(value), 0)
	}
	err = errors.Join(
		writeSetting("trace_clock", "mono"), // orders the events of all processors
		writeSetting("buffer_size_kb", "8192"),
		writeSetting("events/block/block_rq_issue/filter", strings.Join(conditions, "||")),
		writeSetting("events/block/block_rq_issue/enable", "1"))
	if err == nil {
		t.pipe, err = os.Open(filepath.Join(instance, "trace_pipe"))
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(instance))
	}
	go func() {
		for lines := bufio.NewScanner(t.pipe); lines.Scan(); {
			t.countEvent(lines.Text())
		}
	}()
	return t, nil
}

func (t *tracer) countEvent(line string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	match := eventPattern.FindStringSubmatch(line)
	if match == nil {
		t.err = fmt.Errorf("the trace is incomplete: %s", line) // such as "LOST 5 EVENTS"
		return
	}
	length, _ := strconv.ParseInt(match[3], 10, 64)
	sector, _ := strconv.ParseInt(match[4], 10, 64)
	seeks, bytes := writeSeeks, writtenBytes
	// The kernel issues each flush as a request of its own, also one that precedes or follows a write.
	switch operation := strings.TrimPrefix(match[2], "F"); {
	case length == 0 && strings.HasPrefix(match[2], "F"):
		t.totals[flushes]++
		return
	case strings.HasPrefix(operation, "R"):
		seeks, bytes = readSeeks, readBytes
	case !strings.HasPrefix(operation, "W"):
		return
	}
	t.totals[bytes] += float64(length)
	if t.heads[match[1]].moveOver(sector*sectorBytes, length) {
		t.totals[seeks]++
		if strings.Contains(match[2], "M") {
			t.totals[fileSystemSeeks]++
		}
	}
}

func (t *tracer) getTotals() (counters, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.totals, t.err
}

func (t *tracer) removeInstance() error { return errors.Join(t.pipe.Close(), os.Remove(t.instance)) }
