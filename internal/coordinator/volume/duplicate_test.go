package volume_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// prepareDuplicate stores data, and returns a node without a replica that has cached its entry.
func (c testCluster) prepareDuplicate(data []byte) (coordinator int) {
	time.Sleep(2 * time.Minute)
	c.putFile(0, "original", data)
	_, others := c.splitByReplica(data)
	c.putFile(others[0], "first", data)
	c.putFile(others[0], "second", data)
	return others[0]
}

func TestUnconfirmedDuplicateChangesNoPath(t *testing.T) {
	runClusterWithBlocker(t, func(c testCluster, setBlocked func(...int)) {
		data, existing := generateData(100), generateData(200)
		c.putFile(0, "existing", existing)
		coordinator := c.prepareDuplicate(data)
		setBlocked(0, 1, 2, 3)
		for _, path := range []core.Path{"new", "existing"} {
			ctx, cancel := context.WithTimeout(c.Context(), time.Second)
			_, err := c.getVolume(coordinator).Put(ctx, newPut(path, data))
			cancel()
			require.ErrorIs(c, err, core.ErrUnavailable)
		}
		setBlocked()
		c.requireContent(0, "existing", existing)
		_, err := c.getVolume(0).Stat(c.Context(), "new")
		require.ErrorIs(c, err, core.ErrNotFound)
	})
}

func TestDuplicateRestoresLostContentBeforeItAnswers(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		coordinator := c.prepareDuplicate(data)
		for _, member := range c.Nodes {
			infos, err := member.Blobs.Scan(blob.Key{}, 10)
			require.NoError(c, err)
			for _, info := range infos {
				require.NoError(c, member.Blobs.Delete([]blob.Key{info.Key}))
			}
		}
		request := newPut("new", data)
		request.Precondition.MustNotExist = true // fails if the save links a second time
		result, err := c.getVolume(coordinator).Put(c.Context(), request)
		require.NoError(c, err)
		require.False(c, result.Deduplicated)
		c.requireContent(coordinator+1, "new", data)
		require.EqualValues(c, 2, c.waitForConvergence().BlobCount)
		require.EqualValues(c, 4, c.getRefCount(data))
	})
}

func TestKeyedOverwriteByADuplicateAppliesOnce(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		c.putFile(0, "a", generateData(200))
		coordinator := c.prepareDuplicate(data)
		key := volume.Idempotency{Key: "key", Expires: core.NewTimestamp(time.Now().Add(time.Minute))}
		saveWithKey := func() core.RefID {
			request := newPut("a", data)
			request.Idempotency = key
			result, err := c.getVolume(coordinator).Put(c.Context(), request)
			require.NoError(c, err)
			return result.File.Ref
		}
		first := saveWithKey()
		c.requireContent(0, "a", data)

		c.deleteFile("a")
		c.putFile(coordinator, "third", data)
		c.putFile(coordinator, "fourth", data)
		require.Equal(c, first, saveWithKey())
		_, err := c.getVolume(0).Stat(c.Context(), "a")
		require.ErrorIs(c, err, core.ErrNotFound)
	})
}
