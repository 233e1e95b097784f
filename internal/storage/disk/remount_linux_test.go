package disk

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

// startInterceptedSet returns a Set of one disk. intercept precedes each sync.
func startInterceptedSet(t *testing.T, files vfs.FS, directory string, intercept func() error) *Set {
	logger := slog.New(slog.DiscardHandler)
	db, err := database.Open(database.Config{FS: vfs.NewMem(), Directory: "/db", Logger: logger})
	require.NoError(t, err)
	set, err := LoadSet(Config{
		Directories: []string{directory}, SharedDirectories: []string{directory}, Node: 1, DB: db, Logger: logger,
		GetCluster: func() core.ClusterID { return 1 }, OnAttach: func(*Disk, bool) error { return nil },
		FS: errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				return intercept()
			}
			return nil
		})),
	})
	require.NoError(t, err)
	set.Start()
	t.Cleanup(func() {
		set.Close()
		require.NoError(t, db.Close())
	})
	return set
}

func requireStateAfterDelay(t *testing.T, set *Set, expected State) {
	t.Helper()
	time.Sleep(time.Minute)
	synctest.Wait()
	statuses := set.ListStatuses()
	require.Len(t, statuses, 1)
	require.Equal(t, expected, statuses[0].State, statuses[0].Reason)
}

func TestRemountBetweenTwoInspectionsResetsTheFailureCount(t *testing.T) {
	directory, remounted := t.TempDir(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		set := startInterceptedSet(t, vfs.Default, directory, func() error { return nil })
		for _, expected := range []State{Online, Online, Failed} {
			set.mu.Lock()
			require.Error(t, set.slots[0].disk.takeOffline(syscall.EROFS))
			set.mu.Unlock()
			requireStateAfterDelay(t, set, expected)
		}
		// A mount needs privileges. The replacement of the directory ends the life of its inode too.
		require.NoError(t, os.Rename(filepath.Join(directory, labelFile), filepath.Join(remounted, labelFile)))
		require.NoError(t, syscall.Rename(remounted, directory))
		requireStateAfterDelay(t, set, Online)
	})
}

func TestOnlyAnotherDiskIsAttachedWhileRequestsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, resumed := vfs.NewMem(), make(chan struct{})
		defer close(resumed)
		writeMountTable := func(text string) {
			require.NoError(t, files.MkdirAll("/proc/self", 0o700))
			file, err := files.Create("/proc/self/mountinfo", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write([]byte(text))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		var hangsOnce atomic.Bool
		set := startInterceptedSet(t, files, "/disk", func() error {
			if hangsOnce.Swap(false) {
				<-resumed
			}
			return nil
		})
		hangsOnce.Store(true)
		requireStateAfterDelay(t, set, Hung)
		writeMountTable("another directory")
		requireStateAfterDelay(t, set, Hung)

		require.NoError(t, set.Remove(set.ListStatuses()[0].ID, func(bool) error { return nil }))
		require.NoError(t, files.Rename("/disk", "/detached"))
		require.NoError(t, files.MkdirAll("/disk", 0o700))
		writeMountTable("the new disk")
		requireStateAfterDelay(t, set, Online)
	})
}
