package disk

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCopyThatReplacesAnOnlineDiskIsAttachedAgain(t *testing.T) {
	parent := t.TempDir()
	directory, copied := filepath.Join(parent, "disk"), filepath.Join(parent, "copy")
	require.NoError(t, os.Mkdir(directory, 0o700))
	synctest.Test(t, func(t *testing.T) {
		set := startInterceptedSet(t, vfs.Default, directory, func() error { return nil })
		requireStateAfterDelay(t, set, Online)
		set.mu.Lock()
		original := set.slots[0].disk
		set.mu.Unlock()
		require.NoError(t, original.Err())

		// No time passes, so no check finds the directory without a label.
		require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
		require.NoError(t, os.Rename(directory, filepath.Join(parent, "original")))
		require.NoError(t, os.Rename(copied, directory))
		requireStateAfterDelay(t, set, Online)
		require.ErrorIs(t, original.Err(), ErrOffline, "only an attachment compares the files with the catalog")
	})
}
