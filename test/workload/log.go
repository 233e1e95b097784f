package workload

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/history"
)

// operationLog keeps the history in memory for the checks, and in history.jsonl for diagnosis.
type operationLog struct {
	history.Recorder
	file              *slog.Logger
	acknowledgedCount atomic.Int64

	mu sync.Mutex
	// counts is keyed by driver and outcome.
	counts map[string]int
}

func newOperationLog(t testing.TB, directory string) *operationLog {
	file, err := os.Create(filepath.Join(directory, "history.jsonl"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return &operationLog{file: slog.New(slog.NewJSONHandler(file, nil)), counts: map[string]int{}}
}

func (l *operationLog) beginOperation(driver string, operation Operation) (finish func(reply, history.Value)) {
	start, record := time.Now(), l.BeginOperation(operation.Request)
	return func(received reply, observed history.Value) {
		record(received.outcome, observed)
		if received.outcome == history.Succeeded && operation.Kind != history.Get && !operation.isUncounted {
			l.acknowledgedCount.Add(1)
		}
		l.recordEvent(driver+" "+string(received.outcome), "start", start, "operation", operation, "observed", observed,
			"error", received.err)
	}
}

func (l *operationLog) recordEvent(name string, attributes ...any) {
	l.file.Info(name, attributes...)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts[name]++
}

// RecordEvent adds an event, such as a fault, to history.jsonl and to GetCounts.
func (w *Workload) RecordEvent(name string, attributes ...any) {
	w.log.recordEvent(name, attributes...)
}

// GetCounts returns the number of events by name. That of an operation is its driver and outcome.
func (w *Workload) GetCounts() map[string]int {
	w.log.mu.Lock()
	defer w.log.mu.Unlock()
	return maps.Clone(w.log.counts)
}

// CountClientFailures returns the number of operations on which the Go client gave up.
func (w *Workload) CountClientFailures() int {
	counts, name := w.GetCounts(), w.Client.getName()+" "
	return counts[name+string(history.Refused)] + counts[name+string(history.Unknown)]
}
