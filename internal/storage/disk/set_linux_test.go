package disk

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

func TestAdmission(t *testing.T) {
	const self, deadNode, liveNode, cluster = 1, 2, 3, 7
	known := &registry{
		Records: []record{
			{ID: 10, Directory: "/active"},
			{ID: 11, Directory: "/removed", Role: core.Removed},
			{ID: 12, Directory: "/failed", Role: core.Removed, MayHoldFiles: true},
			{ID: 13, Directory: "/original"},
		},
		MountDirectories: []string{"/active", "/failed"},
	}
	empty, emptyMount := inspection{exists: true}, inspection{exists: true, isDedicated: true}
	inspectLabel := func(id ID, node core.NodeID, cluster core.ClusterID) inspection {
		return inspection{exists: true, label: label{disk: id, node: node, cluster: cluster}}
	}
	for name, test := range map[string]struct {
		directory     string
		found         inspection
		expectedError string
	}{
		"new disk":                    {"/new", empty, ""},
		"absent after a removal":      {"/new", inspection{}, "does not exist"},
		"other files":                 {"/new", inspection{exists: true, unknownName: "etc"}, `it has "etc"`},
		"unmounted disk":              {"/active", empty, "missing"},
		"replaced before its removal": {"/active", emptyMount, "missing"},
		"unmounted after its removal": {"/failed", empty, "not mounted"},
		"replaced after its removal":  {"/failed", emptyMount, ""},
		"moved disk":                  {"/new", inspectLabel(10, self, cluster), ""},
		"older registry":              {"/new", inspectLabel(99, self, cluster), ""},
		"copy":                        {"/new", inspectLabel(13, self, cluster), "in /original"},
		"other cluster":               {"/new", inspectLabel(99, deadNode, 8), "another cluster"},
		"disk of a live node":         {"/new", inspectLabel(99, liveNode, cluster), "neither dead nor removed"},
		"disk of a dead node":         {"/new", inspectLabel(99, deadNode, cluster), ""},
		"removed after a drain":       {"/removed", inspectLabel(11, self, cluster), "was removed"},
		"removed while offline":       {"/failed", inspectLabel(12, self, cluster), ""},
	} {
		input := admission{
			directory: test.directory, found: test.found, registry: known,
			otherDirectories: map[ID]string{13: "/original"},
			mayShare:         true, node: self, cluster: cluster, isNodeGone: func(id core.NodeID) bool {
				return id == deadNode
			},
		}
		if test.expectedError == "" {
			require.NoError(t, input.checkDirectory(), name)
		} else {
			require.ErrorContains(t, input.checkDirectory(), test.expectedError, name)
		}
	}
}

func startSet(t *testing.T, config Config) *Set {
	logger := slog.New(slog.DiscardHandler)
	db, err := database.Open(database.Config{FS: vfs.NewMem(), Directory: "/db", Logger: logger})
	require.NoError(t, err)
	config.FS, config.DB, config.Logger, config.Node = vfs.Default, db, logger, 1
	config.GetCluster = func() core.ClusterID { return 1 }
	config.OnAttach = func(*Disk, bool) error { return nil }
	set, err := LoadSet(config)
	require.NoError(t, err)
	set.Start()
	t.Cleanup(func() {
		set.Close()
		require.NoError(t, db.Close())
	})
	return set
}

// An unmounted mount point is an ordinary directory of the file system that holds it.
func TestDirectoryOnFileSystemOfDataIsNotInitialized(t *testing.T) {
	root := t.TempDir()
	mountPoint, link := filepath.Join(root, "mount"), filepath.Join(root, "link")
	require.NoError(t, errors.Join(os.Mkdir(mountPoint, 0o700), os.Symlink(mountPoint, link)))
	directories := []string{mountPoint, link, filepath.Join(link, "blobs"), filepath.Join(root, "absent")}
	statuses := startSet(t, Config{DataDirectory: root, Directories: directories}).ListStatuses()
	require.Len(t, statuses, len(directories))
	for _, status := range statuses {
		require.Contains(t, status.Reason, "is on the file system of / or --data", status.Directory)
	}
	require.NoError(t, os.Remove(mountPoint), "the mount point must still be empty")
	require.NoDirExists(t, directories[3])
}

func TestSharedDirectoryIsInitializedOnRequestAndStaysUsable(t *testing.T) {
	root := t.TempDir()
	shared, other := filepath.Join(root, "1"), filepath.Join(root, "2")
	config := Config{DataDirectory: root, Directories: []string{shared, other}, SharedDirectories: []string{shared}}
	first := startSet(t, config)
	statuses := first.ListStatuses()
	require.Equal(t, []State{Online, Missing}, []State{statuses[0].State, statuses[1].State})
	first.Close()

	config.SharedDirectories = nil
	require.Equal(t, statuses, startSet(t, config).ListStatuses())
}

func TestDirectoryIsAttachedOnlyOnce(t *testing.T) {
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(directory, link))
	config := Config{Directories: []string{directory, link}, SharedDirectories: []string{directory, link}}
	statuses := startSet(t, config).ListStatuses()
	require.ElementsMatch(t, []State{Online, Refused}, []State{statuses[0].State, statuses[1].State})
	config.Directories = []string{directory}
	require.Contains(t, startSet(t, config).ListStatuses()[0].Reason, "has locked it")
}
