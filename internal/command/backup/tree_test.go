package backup

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/client/localtree"
)

func (c testCluster) saveTree(path, directory string) {
	source, err := localtree.Scan(c.t.Context(), directory, &localtree.ScanOptions{KeepsTimes: true})
	require.NoError(c.t, err)
	defer source.Close()
	options := &client.TreeSaveOptions{WriteOptions: client.WriteOptions{Metadata: map[string]string{"commit": "1f3a"}}}
	_, err = c.remote.SaveTree(c.t.Context(), path, &source.TreeSource, options)
	require.NoError(c.t, err)
}

func (c testCluster) readTar(path string) []byte {
	opened, err := c.remote.OpenTree(c.t.Context(), path, nil)
	require.NoError(c.t, err)
	defer opened.Close()
	members, err := opened.ListPart(c.t.Context(), "")
	require.NoError(c.t, err)
	var output bytes.Buffer
	require.NoError(c.t, opened.WriteTar(c.t.Context(), &output, members))
	return output.Bytes()
}

func TestTrees(t *testing.T) {
	source, target, directory := startCluster(t), startCluster(t), t.TempDir()
	files := fstest.MapFS{"large": {Data: make([]byte, maxSmallSize+1)}, "empty": {}}
	for index := range 60 {
		files[fmt.Sprint("sub/", index)] = &fstest.MapFile{Data: fmt.Append(nil, "member ", index)}
	}
	require.NoError(t, os.CopyFS(directory, files))
	store := directoryStore{root: t.TempDir()}
	options, warnings := newOptions(store)
	options.Parallelism = 8
	source.saveFile("team/file", "file")
	require.Equal(t, formatVersion, source.createBackup(options).Version)

	source.saveTree("team/tree", directory)
	source.saveTree("team/same", directory)
	summary := source.createBackup(options)
	require.Equal(t, treeFormatVersion, summary.Version)
	require.EqualValues(t, []int64{2, 1 + 2*62}, []int64{summary.TreeCount, summary.FileCount})

	require.NoError(t, os.WriteFile(filepath.Join(directory, "sub/7"), []byte("edited"), 0))
	source.saveTree("team/tree", directory)
	summary = source.createBackup(options)
	require.EqualValues(t, 4, summary.CopiedCount, "the file, its leaf, the root and the times")
	require.NoError(t, Verify(t.Context(), summary, options))

	t.Run("a restore can be repeated, and replaces lost files", func(t *testing.T) {
		for range 2 {
			require.NoError(t, target.restoreLatest(options, RestoreMode{}))
			require.Equal(t, source.readState(), target.readState())
			require.Equal(t, source.readTar("team/tree"), target.readTar("team/tree"))
			target.deleteBlobs("member 3")
		}
	})

	t.Run("an S3 bucket holds trees", func(t *testing.T) {
		storage, restored := startCluster(t), startCluster(t)
		bucket, err := OpenStore("s3://backups/nightly", storage.serveS3(storage.handler.ServeHTTP))
		require.NoError(t, err)
		options, _ := newOptions(bucket)
		options.Parallelism = 8
		first := source.createBackup(options)
		require.EqualValues(t, 2, first.TreeCount)
		require.Zero(t, source.createBackup(options).CopiedCount)
		require.NoError(t, Verify(t.Context(), first, options))
		require.NoError(t, restored.restoreLatest(options, RestoreMode{}))
		require.Equal(t, source.readTar("team/same"), restored.readTar("team/same"))
	})

	t.Run("another version stays without --overwrite", func(t *testing.T) {
		target.saveFile("team/tree", "other")
		require.Error(t, target.restoreLatest(options, RestoreMode{}))
		require.Contains(t, warnings.String(), errDiffers.Error())
		require.NoError(t, target.restoreLatest(options, RestoreMode{Overwrites: true}))
		require.Equal(t, source.readState(), target.readState())
	})

	t.Run("a file becomes a tree during the backup", func(t *testing.T) {
		source.saveFile("team/flipped", "flipped")
		var once sync.Once
		hooked, _ := newOptions(hookedStore{store, func(string) error {
			once.Do(func() { source.saveTree("team/flipped", directory) })
			return nil
		}})
		require.EqualValues(t, 3, source.createBackup(hooked).TreeCount)
	})

	t.Run("a damaged member fails its tree alone, until the next backup", func(t *testing.T) {
		name, err := describeBytes([]byte("edited")).formatObjectName()
		require.NoError(t, err)
		require.NoError(t, os.Remove(filepath.Join(store.root, name)))
		require.ErrorContains(t, Verify(t.Context(), summary, options), "1 damaged")
		require.Contains(t, warnings.String(), `"team/tree": member "sub/7"`)
		empty := startCluster(t)
		_, err = Restore(t.Context(), empty.remote, summary, options, RestoreMode{})
		require.ErrorContains(t, err, "left out 1 ")
		require.Len(t, empty.readState().files, 2)
		require.EqualValues(t, 1, source.createBackup(options).CopiedCount)
	})
}
