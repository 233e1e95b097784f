package localtree

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wutong-build/dedupvol/client"
)

func createDirectory(t *testing.T, files fstest.MapFS) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, files))
	return directory
}

func scanDirectory(t *testing.T, directory string, options *ScanOptions) *Source {
	t.Helper()
	source, err := Scan(t.Context(), directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, source.Close()) })
	return source
}

func TestCacheReservesNothingDuringAnEviction(t *testing.T) {
	cache := openTestCache(t)
	ledger, err := os.Open(filepath.Join(cache.directory, ledgerName))
	require.NoError(t, err)
	require.False(t, isLockedByOther(ledger, true))
	_, err = OpenCache(cache.directory, MinCacheSize)
	require.NoError(t, err)
	_, err = cache.Create(client.Fingerprint{1}, 1)
	require.ErrorIs(t, err, errEvicting, "the evicting process would overwrite the reservation")
	require.NoError(t, ledger.Close())
	require.FileExists(t, cache.getName(addContent(t, cache, "content")))
}

func openTestCache(t *testing.T) *Cache {
	cache, err := OpenCache(t.TempDir(), MinCacheSize)
	require.NoError(t, err)
	return cache
}

// waitForNextTick returns once the change times of all existing files are in the past.
func waitForNextTick() {
	for start := time.Now().UnixNano(); int64(readChangeClock()) <= start; {
		time.Sleep(time.Millisecond)
	}
}

func skipWithoutChangeTimes(t *testing.T) {
	directory, err := os.Open(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	if !recordsChanges(directory) {
		t.Skip("the file system of TMPDIR gets no hash index")
	}
}

// countHashed scans directory, checks each hash, and returns how many files were read.
func countHashed(t *testing.T, directory string, cache *Cache) int {
	t.Helper()
	var count atomic.Int64
	source := scanDirectory(t, directory, &ScanOptions{Cache: cache, OnFile: func(_ int64, isHashed bool) {
		if isHashed {
			count.Add(1)
		}
	}})
	for _, entry := range source.Entries {
		if entry.Type == client.TypeFile {
			data, err := os.ReadFile(filepath.Join(directory, entry.Path))
			require.NoError(t, err)
			require.EqualValues(t, sha256.Sum256(data), entry.Fingerprint, entry.Path)
		}
	}
	return int(count.Load())
}

func TestScanHasTheOrderOfWalkDir(t *testing.T) {
	files := fstest.MapFS{"a/b": {}, "a.txt": {}, "a-": {Mode: fs.ModeDir}, "loop": {Data: []byte("."), Mode: fs.ModeSymlink}}
	for index := range 2*maxScannedNameCount + 1 {
		files[fmt.Sprint("wide/", index)] = &fstest.MapFile{Data: fmt.Append(nil, index)}
	}
	directory := createDirectory(t, files)
	var expected, actual []string
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, _ fs.DirEntry, err error) error {
		expected = append(expected, name)
		return err
	}))
	for _, entry := range scanDirectory(t, directory, nil).Entries {
		actual = append(actual, getLocalName(entry.Path))
	}
	require.Equal(t, expected, actual)
	require.Equal(t, 2*maxScannedNameCount+3, countHashed(t, directory, nil))
}

func TestScanReportsWhatATreeCannotHave(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, unix.Mkfifo(filepath.Join(directory, "pipe"), 0o600))
	var skipped []string
	source := scanDirectory(t, directory, &ScanOptions{OnSkip: func(path string) { skipped = append(skipped, path) }})
	require.Len(t, source.Entries, 1)
	require.Equal(t, []string{"pipe"}, skipped)

	for name, message := range map[string]string{
		"latin-\xe9": `"latin-\xe9" has a NUL byte or is not UTF-8`, stagingPrefix + "1": "interrupted",
		strings.Repeat(strings.Repeat("n", 250)+"/", 5): "over 1024",
	} {
		directory := t.TempDir()
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name), 0o700))
		_, err := Scan(t.Context(), directory, nil)
		require.ErrorContains(t, err, message)
		scanDirectory(t, directory, &ScanOptions{IsExcluded: func(string, bool) bool { return true }})
	}
}

func TestScanRepeatsTheReadOfAChangingFile(t *testing.T) {
	directory := createDirectory(t, fstest.MapFS{"file": {}})
	scanWithChanges := func(changeCount int) (*Source, error) {
		var size int
		// IsExcluded runs between the first stat and the read.
		return Scan(t.Context(), directory, &ScanOptions{IsExcluded: func(string, bool) bool {
			if size++; size <= changeCount {
				require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), make([]byte, size), 0o600))
			}
			return false
		}})
	}
	source, err := scanWithChanges(maxHashAttempts - 1)
	require.NoError(t, err)
	defer source.Close()
	require.EqualValues(t, sha256.Sum256(make([]byte, maxHashAttempts-1)), source.Entries[1].Fingerprint)
	_, err = scanWithChanges(maxHashAttempts)
	require.ErrorIs(t, err, ErrChanged)
}

func TestHashIndexHidesNoChange(t *testing.T) {
	skipWithoutChangeTimes(t)
	directory := createDirectory(t, fstest.MapFS{"edited": {Data: []byte("old")}, "kept": {Data: []byte("kept")}})
	cache, name := openTestCache(t), filepath.Join(directory, "edited")
	waitForNextTick()
	require.Equal(t, 2, countHashed(t, directory, cache))
	require.Zero(t, countHashed(t, directory, cache))

	t.Run("an edit that keeps the size and the modification time", func(t *testing.T) {
		info, err := os.Stat(name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(name, []byte("new"), 0))
		require.NoError(t, os.Chtimes(name, time.Time{}, info.ModTime()))
		require.Equal(t, 1, countHashed(t, directory, cache))
	})

	t.Run("writes through a mapping", func(t *testing.T) {
		file, err := os.OpenFile(name, os.O_RDWR, 0)
		require.NoError(t, err)
		mapped, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, errors.Join(err, file.Close()))
		defer unix.Munmap(mapped) //nolint:errcheck // The test ends.
		for range 2 {
			mapped[0]++
			waitForNextTick()
			require.Equal(t, 1, countHashed(t, directory, cache))
		}
	})

	t.Run("a damaged index", func(t *testing.T) {
		key, err := getIndexKey(directory)
		require.NoError(t, err)
		data, err := os.ReadFile(cache.getName(key))
		require.NoError(t, err)
		data[hashRecordSize-1]++
		require.NoError(t, os.WriteFile(cache.getName(key), data, 0))
		require.Equal(t, 2, countHashed(t, directory, cache))
	})
}

func TestVersionOfTheCurrentTickIsNotTrusted(t *testing.T) {
	const second = int64(time.Second)
	isTrusted := func(changed, now int64) bool { return changeClock(now).isAfter(fileVersion{4: changed}) }
	require.True(t, isTrusted(second+1, second+2))
	require.False(t, isTrusted(second+1, second+1))
	require.False(t, isTrusted(second, 2*second-1), "the file system may round to seconds")
	require.True(t, isTrusted(second, 2*second+1))
}
