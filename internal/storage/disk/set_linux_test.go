package disk

import (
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
			directory: test.directory, found: test.found, registry: known, otherDirectories: map[ID]string{13: "/original"},
			node: self, cluster: cluster, isNodeGone: func(id core.NodeID) bool { return id == deadNode },
		}
		if test.expectedError == "" {
			require.NoError(t, input.checkDirectory(), name)
		} else {
			require.ErrorContains(t, input.checkDirectory(), test.expectedError, name)
		}
	}
}

func startSet(t *testing.T, files vfs.FS, directories ...string) *Set {
	logger := slog.New(slog.DiscardHandler)
	db, err := database.Open(database.Config{FS: vfs.NewMem(), Directory: "/db", Logger: logger})
	require.NoError(t, err)
	set, err := LoadSet(Config{
		Directories: directories, FS: files, DataDirectory: "/", DB: db, Logger: logger,
		Node: 1, GetCluster: func() core.ClusterID { return 1 }, OnAttach: func(*Disk, bool) error { return nil },
	})
	require.NoError(t, err)
	set.Start()
	t.Cleanup(func() {
		set.Close()
		require.NoError(t, db.Close())
	})
	return set
}

func TestUnmountedEntryOfMountTableIsNotInitialized(t *testing.T) {
	files := vfs.NewMem()
	require.NoError(t, files.MkdirAll("/etc", 0o700))
	table, err := files.Create(mountTablePath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = table.Write([]byte("/dev/a / ext4 rw\n#/dev/b /mnt/10 xfs rw\n/dev/c /mnt/1/ xfs nofail 0 2\n"))
	require.NoError(t, err)

	statuses := startSet(t, files, "/mnt/1/blobs", "/mnt/10").ListStatuses()
	require.Equal(t, "/mnt/1 is in /etc/fstab and is not mounted", statuses[0].Reason)
	require.Equal(t, Online, statuses[1].State)
	_, err = files.Stat("/mnt/1")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestDirectoryIsAttachedOnlyOnce(t *testing.T) {
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(directory, link))
	statuses := startSet(t, vfs.Default, directory, link).ListStatuses()
	require.ElementsMatch(t, []State{Online, Refused}, []State{statuses[0].State, statuses[1].State})
	require.Contains(t, startSet(t, vfs.Default, directory).ListStatuses()[0].Reason, "has locked it")
}
