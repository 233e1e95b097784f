package faultinject

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPowerCutLeavesOnlySyncedBytes(t *testing.T) {
	for name, moveFile := range map[string]func(fs vfs.FS, oldPath, newPath string) error{
		"renamed": vfs.FS.Rename,
		"linked and removed": func(fs vfs.FS, oldPath, newPath string) error {
			require.NoError(t, fs.Link(oldPath, newPath))
			return fs.Remove(oldPath)
		},
	} {
		t.Run(name, func(t *testing.T) {
			injector, directory := &Injector{}, t.TempDir()
			injector.settings.Store(&Settings{})
			fs := &faultyFS{FS: vfs.Default, injector: injector, directory: directory}
			oldPath, newPath := filepath.Join(directory, "upload"), filepath.Join(directory, "blob")
			file, err := fs.Create(oldPath, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			writeAt := func(data string, offset int64) {
				_, err := file.WriteAt([]byte(data), offset)
				require.NoError(t, err)
			}
			writeAt("000000", 0)
			require.NoError(t, file.Sync())
			writeAt("ab", 0)
			require.NoError(t, file.SyncData())
			writeAt("cd", 2)
			writeAt("efghij", 3)
			require.NoError(t, file.Close())
			require.NoError(t, moveFile(fs, oldPath, newPath))

			injector.durableStates.discardUnsyncedWrites()
			remaining, err := os.ReadFile(newPath)
			require.NoError(t, err)
			require.Equal(t, "ab0000", string(remaining))
		})
	}
}
