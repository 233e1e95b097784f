package localtree

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
)

const testContentSize = 256 << 10

func addContent(t *testing.T, cache *Cache, name string) client.Fingerprint {
	fingerprint := sha256.Sum256([]byte(name))
	output, err := cache.Create(fingerprint, testContentSize)
	if !errors.Is(err, errEvicting) && assert.NoError(t, err) {
		_, err = output.Write(make([]byte, testContentSize))
		assert.NoError(t, errors.Join(err, output.Close()))
	}
	return fingerprint
}

func measureFiles(t *testing.T, directory string) (size int64) {
	require.NoError(t, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := entry.Info()
		size += info.Size()
		return err
	}))
	return size
}

func TestConcurrentCachesStayWithinTheLimit(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "unrelated"), nil, 0o600))
	var jobs sync.WaitGroup
	for job := range 4 {
		cache, err := OpenCache(directory, 2*MinCacheSize)
		require.NoError(t, err)
		jobs.Go(func() {
			for index := range MinCacheSize / testContentSize {
				addContent(t, cache, fmt.Sprint(job, " ", index))
			}
		})
	}
	jobs.Wait()
	require.LessOrEqual(t, measureFiles(t, directory), int64(2*MinCacheSize+4*2*testContentSize))
	_, err := OpenCache(directory, MinCacheSize)
	require.NoError(t, err)
	require.LessOrEqual(t, measureFiles(t, directory), int64(MinCacheSize))
	require.FileExists(t, filepath.Join(directory, "unrelated"))
}

func TestCacheEvictsTheLeastRecentlyUsed(t *testing.T) {
	cache, err := OpenCache(t.TempDir(), MinCacheSize)
	require.NoError(t, err)
	const fullCount = MinCacheSize / testContentSize
	var old []client.Fingerprint
	for index := range fullCount * 3 / 4 {
		old = append(old, addContent(t, cache, fmt.Sprint("old", index)))
		require.NoError(t, os.Chtimes(cache.getName(old[index]), time.Time{}, time.Unix(int64(index), 0)))
	}
	used, err := cache.Open(old[0])
	require.NoError(t, err)
	require.NoError(t, used.Close())
	for index := range fullCount/4 + 1 {
		addContent(t, cache, fmt.Sprint("new", index))
	}
	require.FileExists(t, cache.getName(old[0]))
	require.NoFileExists(t, cache.getName(old[1]))
	require.FileExists(t, cache.getName(old[len(old)-1]))
}
