package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDirectoryOfAKilledFirstStartBecomesDurable(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, disk.MkdirAll("/data", 0o700))
	require.NoError(t, prepareDirectory(disk, "/data"))
	require.NoError(t, checkFormat(disk.CrashClone(vfs.CrashCloneCfg{}), "/data/"+formatFile))
}
