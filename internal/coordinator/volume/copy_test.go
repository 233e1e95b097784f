package volume_test

import (
	"crypto/md5"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

func newIdempotency(key string) volume.Idempotency {
	return volume.Idempotency{Key: key, Expires: core.NewTimestamp(time.Now().Add(time.Hour))}
}

func TestCopyOntoItselfKeepsAConcurrentWrite(t *testing.T) {
	runCluster(t, func(c testCluster) {
		copyDuringWrite := func(idempotency volume.Idempotency, writePath func()) error {
			original := c.putFile(0, "a", []byte("old")).File
			_, err := c.getVolume(1).Copy(c.Context(), "a", func(source core.File) (volume.Target, error) {
				if source.Ref == original.Ref {
					writePath()
				}
				return volume.Target{Path: "a", Idempotency: idempotency}, nil
			})
			return err
		}
		for _, keys := range [][2]string{{"", ""}, {"save", "delete"}} {
			require.NoError(c, copyDuringWrite(newIdempotency(keys[0]), func() { c.putFile(2, "a", []byte("new")) }))
			c.requireContent(3, "a", []byte("new"))
			require.ErrorIs(c, copyDuringWrite(newIdempotency(keys[1]), func() { c.deleteFile("a") }), core.ErrNotFound)
		}
	})
}

func TestCopyOntoItselfRetriesUnderContention(t *testing.T) {
	runCluster(t, func(c testCluster) {
		c.putFile(0, "a", []byte("content"))
		attemptCount := 0
		_, err := c.getVolume(1).Copy(c.Context(), "a", func(core.File) (volume.Target, error) {
			if attemptCount++; attemptCount <= 20 {
				c.putFile(2, "a", []byte("content"))
			}
			return volume.Target{Path: "a"}, nil
		})
		require.NoError(c, err)
	})
}

// An MD5 that depended on the index would reveal how other tenants have saved the content.
func TestCopyHasTheMD5OfItsSource(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := []byte("content")
		withoutMD5 := c.putFile(0, "without-md5", data)
		request := newPut("with-md5", data)
		request.GetMD5 = func() core.MD5 { return md5.Sum(data) }
		withMD5, err := c.getVolume(1).Put(c.Context(), request)
		require.NoError(c, err)
		for index := range c.Nodes {
			for _, source := range []core.File{withoutMD5.File, withMD5.File} {
				copied, err := c.getVolume(index).Copy(c.Context(), source.Path, func(core.File) (volume.Target, error) {
					return volume.Target{Path: "copy"}, nil
				})
				require.NoError(c, err)
				require.Equal(c, source.MD5, copied.File.MD5)
			}
		}
	})
}
