// Package logtrial holds the variants and counters of the experiments in journal/raft-log.md. The
// variants "dedicated" and "shared" have no recovery: they only bound what those designs could gain.
package logtrial

import (
	"expvar"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

var (
	variants = strings.Split(os.Getenv("LOG_VARIANTS"), ",")
	// Counters are written to $LOG_COUNTERS/PID.
	Counters expvar.Map
	zeros    = make([]byte, 512<<10)
)

// IsEnabled reports whether $LOG_VARIANTS lists variant.
func IsEnabled(variant string) bool { return slices.Contains(variants, variant) }

func reportCounters() {
	path := fmt.Sprint(os.Getenv("LOG_COUNTERS"), "/", os.Getpid())
	for range time.Tick(100 * time.Millisecond) {
		_ = os.WriteFile(path+".tmp", []byte(Counters.String()), 0o600)
		_ = os.Rename(path+".tmp", path+".json")
	}
}

// File appends in the manner that the variants select for its kind.
type File struct {
	vfs.File
	kind                   string
	buffer                 []byte
	offset, size, syncedTo int64
	isDirect, isCoalesced  bool
	alignment              int64
}

// NewFile wraps a file that has size allocated bytes.
func NewFile(file vfs.File, kind string, size int64) *File {
	f := &File{File: file, kind: kind, size: size, alignment: 1, buffer: make([]byte, 0, 16<<20)}
	f.isDirect = IsEnabled(kind+"-512") || IsEnabled(kind+"-4096")
	f.isCoalesced = f.isDirect || IsEnabled(kind+"-coalesce")
	if f.isDirect {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
		if f.alignment = 512; IsEnabled(kind + "-4096") {
			f.alignment = 4096
		}
	}
	return f
}

func (f *File) Write(data []byte) (int, error) {
	Counters.Add(f.kind, int64(len(data)))
	f.buffer = append(f.buffer, data...)
	if f.isCoalesced && len(f.buffer) < 256<<10 {
		return len(data), nil
	}
	return len(data), f.writeBuffer()
}

func (f *File) writeBuffer() error {
	length := int64(len(f.buffer))
	aligned := f.buffer[:(length+f.alignment-1)/f.alignment*f.alignment]
	clear(aligned[length:])
	_, err := f.WriteAt(aligned, f.offset)
	end := f.offset + int64(len(aligned))
	if end > f.size && !IsEnabled(f.kind+"-unpadded") && (f.kind != "seg" || length < 64<<10) {
		f.size = (end + int64(len(zeros))) &^ 4095
		Counters.Add(f.kind+"Zero", f.size-end)
		for err == nil && end < f.size {
			step := f.size - end
			if IsEnabled(f.kind + "-pages") {
				step = 4096 - end%4096
			}
			_, err = f.WriteAt(zeros[:step], end)
			end += step
		}
	}
	complete := length / f.alignment * f.alignment
	f.offset += complete
	f.buffer = f.buffer[:copy(f.buffer, f.buffer[complete:])]
	return err
}

// SyncData writes the buffer and syncs it.
func (f *File) SyncData() error {
	start := time.Now()
	end := f.offset + int64(len(f.buffer))
	Counters.Add(f.kind+"Pages", (end+4095)&^4095-f.syncedTo&^4095)
	f.syncedTo = end
	if f.isCoalesced {
		if err := f.writeBuffer(); err != nil {
			return err
		}
	}
	err := f.File.SyncData()
	Counters.Add(f.kind+"Syncs", 1000)
	Counters.Add(f.kind+"Us", time.Since(start).Microseconds())
	return err
}

// CountingFile counts the bytes of tables and manifests.
type CountingFile struct {
	vfs.File
	Kind string
}

func (f CountingFile) Write(data []byte) (int, error) {
	Counters.Add(f.Kind, int64(len(data)))
	return f.File.Write(data)
}

var dedicated struct {
	file  *File
	lock  chan struct{}
	mu    sync.Mutex
	queue []byte
	done  chan struct{}
}

// OpenLog creates the process's dedicated log, and starts to report the counters.
func OpenLog(fs vfs.FS, path string) error {
	if os.Getenv("LOG_COUNTERS") == "" {
		return nil
	}
	go reportCounters()
	file, err := fs.Create(path, "raft")
	if err == nil {
		dedicated.file, dedicated.lock, dedicated.done = NewFile(file, "log", 0), make(chan struct{}, 1), make(chan struct{})
	}
	return err
}

// AppendToLog makes data durable in the dedicated log, with group commit.
func AppendToLog(data []byte) {
	d := &dedicated
	d.mu.Lock()
	d.queue = append(d.queue, data...)
	done := d.done
	d.mu.Unlock()
	select {
	case <-done:
		return
	case d.lock <- struct{}{}:
	}
	defer func() { <-d.lock }()
	d.mu.Lock()
	if d.done != done {
		d.mu.Unlock()
		return
	}
	batch := d.queue
	d.queue, d.done = nil, make(chan struct{})
	d.mu.Unlock()
	if _, err := d.file.Write(batch); err != nil {
		panic(err)
	}
	if err := d.file.SyncData(); err != nil {
		panic(err)
	}
	close(done)
}
