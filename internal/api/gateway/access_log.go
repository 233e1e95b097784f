package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	flushInterval = 100 * time.Millisecond
	// maxBufferedBytes holds about 25,000 lines.
	maxBufferedBytes = 16 << 20
	warningInterval  = 10 * time.Second
)

// AccessLog appends one JSON line for each request to a file. No request waits for the file: lines are dropped and
// counted while it fails or stalls. Each flush opens the path again, so a rotation needs no signal.
type AccessLog struct {
	path     string
	logger   *slog.Logger
	warnings rate.Sometimes

	mu     sync.Mutex
	buffer []byte
	// droppedCount is the number of lines that were lost since the start.
	droppedCount int
}

// OpenAccessLog creates the file at path if it is missing. The caller must call Run.
func OpenAccessLog(path string, logger *slog.Logger) (*AccessLog, error) {
	l := &AccessLog{path: path, logger: logger, warnings: rate.Sometimes{Interval: warningInterval}}
	_, err := l.appendToFile(nil)
	return l, err
}

func (l *AccessLog) addEntry(entry *logEntry) {
	_ = json.NewEncoder((*lineWriter)(l)).Encode(entry) // Neither a logEntry nor a lineWriter can fail.
}

// lineWriter takes one whole line in each call.
type lineWriter AccessLog

func (w *lineWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.buffer)+len(line) > maxBufferedBytes {
		w.droppedCount++
	} else {
		w.buffer = append(w.buffer, line...)
	}
	return len(line), nil
}

// Run writes the lines until ctx ends, and then the remaining ones.
func (l *AccessLog) Run(ctx context.Context) {
	var spare []byte
	for isRunning, reportedCount := true, 0; isRunning; {
		isRunning = core.Sleep(ctx, flushInterval)
		l.mu.Lock()
		lines := l.buffer
		l.buffer, spare = spare[:0], lines
		l.mu.Unlock()
		var writtenBytes int
		var err error
		if len(lines) > 0 {
			writtenBytes, err = l.appendToFile(lines)
		}
		if count := l.addDroppedLines(bytes.Count(lines[writtenBytes:], []byte("\n"))); count > reportedCount {
			l.warnings.Do(func() {
				l.logger.Warn("the access log dropped lines", "path", l.path,
					"line_count", count-reportedCount, "error", err)
				reportedCount = count
			})
		}
	}
}

// addDroppedLines returns the total.
func (l *AccessLog) addDroppedLines(count int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.droppedCount += count
	return l.droppedCount
}

func (l *AccessLog) appendToFile(data []byte) (writtenBytes int, _ error) {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
	if err != nil {
		return 0, err
	}
	writtenBytes, err = file.Write(data)
	return writtenBytes, errors.Join(err, file.Close())
}
