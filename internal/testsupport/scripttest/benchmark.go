package scripttest

import (
	"log/slog"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// Follower measures the work of one replica that applies log entries.
type Follower struct {
	*fsm.Standalone
	b  *testing.B
	db *pebble.DB
}

// NewFollower returns an empty shard in a store on disk, with the default sizes.
func NewFollower(b *testing.B, machine *fsm.Machine) *Follower {
	db, err := database.Open(database.Config{
		FS: vfs.Default, Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, db.Close()) })
	follower := &Follower{Standalone: fsm.NewStandalone(db, machine), b: b, db: db}
	follower.VerifiesInserts = false
	return follower
}

// MeasureEntries applies entries, and reports their cost for each of fileCount files. The CPU time is that of the
// process, so it includes the garbage collector and Pebble's flushes and compactions.
func (f *Follower) MeasureEntries(name string, fileCount int, entries [][]byte) {
	startTime, startCount := f.readCounters()
	for _, entry := range entries {
		require.NoError(f.b, f.ApplyEntry(entry))
	}
	require.NoError(f.b, f.db.Flush())
	for f.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	endTime, endCount := f.readCounters()
	f.b.ReportMetric(float64(endTime-startTime)/float64(fileCount), "cpu-ns/"+name)
	f.b.ReportMetric(float64(endCount-startCount)/float64(fileCount), "allocs/"+name)
}

func (f *Follower) readCounters() (cpuTime time.Duration, allocationCount uint64) {
	var usage syscall.Rusage
	var memory runtime.MemStats
	require.NoError(f.b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	runtime.ReadMemStats(&memory)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), memory.Mallocs
}
