package node

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/wutong-build/dedupvol/internal/platform/durable"
)

const (
	format2 = "dedupvol data format 2\n"
	format4 = "dedupvol data format 4\n"
)

func prepareTestDirectory(disk vfs.FS) error {
	_, err := prepareDirectory(disk, "/data")
	return err
}

func TestDirectoryOfAKilledFirstStartBecomesDurable(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, disk.MkdirAll("/data", 0o700))
	require.NoError(t, prepareTestDirectory(disk))
	requireDurableFormat(t, disk, format4)
}

func requireDurableFormat(t *testing.T, disk *vfs.MemFS, expected string) {
	t.Helper()
	version, err := readMarker(disk.CrashClone(vfs.CrashCloneCfg{}), "/data/"+formatFile)
	require.NoError(t, err)
	require.Equal(t, expected, version)
}

// replaceFormat does not sync the directory.
func replaceFormat(t *testing.T, disk vfs.FS, version string) {
	file, err := disk.Create("/data/"+formatFile, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte(version))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func createDiskWithFormat(t *testing.T, version string) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	require.NoError(t, durable.CreateDirectory(disk, "/data/metadata"))
	replaceFormat(t, disk, version)
	require.NoError(t, durable.SyncDirectory(disk, "/data"))
	return disk
}

func TestFormatIsNotUpgradedUnderARunningNode(t *testing.T) {
	disk := createDiskWithFormat(t, format2)
	lock, err := pebble.LockDirectory("/data/metadata", disk)
	require.NoError(t, err)
	require.ErrorContains(t, prepareTestDirectory(disk), "another process")
	requireDurableFormat(t, disk, format2)
	require.NoError(t, lock.Close())
	require.NoError(t, prepareTestDirectory(disk))
	requireDurableFormat(t, disk, format4)
}

func TestFormatOfAKilledUpgradeBecomesDurable(t *testing.T) {
	disk := createDiskWithFormat(t, format2)
	replaceFormat(t, disk, format4)
	require.NoError(t, prepareTestDirectory(disk))
	requireDurableFormat(t, disk, format4)
}

func TestUnknownFormatIsRefused(t *testing.T) {
	for _, version := range []string{"", "dedupvol data format 0\n", "dedupvol data format 6\n"} {
		disk := createDiskWithFormat(t, version)
		require.ErrorContains(t, prepareTestDirectory(disk), "supports only")
		requireDurableFormat(t, disk, version)
	}
}
