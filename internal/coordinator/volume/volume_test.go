package volume_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

type testCluster struct {
	*testing.T
	*nodetest.Cluster
}

func runCluster(t *testing.T, test func(c testCluster), options ...nodetest.Option) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		test(testCluster{
			t, nodetest.Start(t, 4, append(options, func(config *node.Config) {
				config.EpochInterval = time.Second
			})...),
		})
	})
}

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

func newPut(path core.Path, data []byte) volume.PutRequest {
	return volume.PutRequest{Target: volume.Target{Path: path}, Body: bytes.NewReader(data), Size: int64(len(data))}
}

func newLink(path core.Path, data []byte) volume.LinkRequest {
	return volume.LinkRequest{
		Target: volume.Target{Path: path}, Fingerprint: sha256.Sum256(data), Size: int64(len(data)),
	}
}

func (c testCluster) getVolume(index int) *volume.Volume { return c.Nodes[index%len(c.Nodes)].Volume }

func (c testCluster) putFile(index int, path core.Path, data []byte) volume.SaveResult {
	c.Helper()
	result, err := c.getVolume(index).Put(c.Context(), newPut(path, data))
	require.NoError(c, err)
	return result
}

func (c testCluster) deleteFile(path core.Path) {
	c.Helper()
	require.NoError(c, c.getVolume(0).Delete(c.Context(), volume.DeleteRequest{Path: path}))
}

func (c testCluster) requireContent(index int, path core.Path, expected []byte) {
	c.Helper()
	_, reader, err := c.getVolume(index).Get(c.Context(), path, nil)
	require.NoError(c, err)
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(c, err)
	require.True(c, bytes.Equal(expected, actual), "content of %q", path)
}

func (c testCluster) waitForConvergence() (report *fsck.Report) {
	c.Helper()
	c.WaitUntil(func() (err error) {
		time.Sleep(time.Second)
		if report, err = c.Nodes[0].Fsck.Run(c.Context(), true); err == nil && !report.Converged {
			err = fmt.Errorf("problems: %v", report.Problems)
		}
		return err
	})
	return report
}

func TestSaveDeduplicateReadDeleteReclaim(t *testing.T) {
	runCluster(t, func(c testCluster) {
		for _, size := range []int{0, 1, 3<<20 + 1} {
			data := generateData(size)
			require.False(c, c.putFile(0, "a", data).Deduplicated)
			require.Equal(c, size > 0, c.putFile(1, "b", data).Deduplicated)
			_, err := c.getVolume(2).Copy(c.Context(), "a", func(core.File) (volume.Target, error) {
				return volume.Target{Path: "c"}, nil
			})
			require.NoError(c, err)
			c.deleteFile("a")
			c.putFile(0, "b", nil)
			require.EqualValues(c, 2*size, c.waitForConvergence().PhysicalBytes)
			c.requireContent(3, "c", data)
			c.deleteFile("c")
			require.Zero(c, c.waitForConvergence().PhysicalBytes)
		}
	})
}

func TestExpiredFileIsDeletedUnlessOverwritten(t *testing.T) {
	runCluster(t, func(c testCluster) {
		for _, path := range []core.Path{"expired", "overwritten"} {
			request := newPut(path, []byte("old"))
			request.Attributes.Expires = core.NewTimestamp(time.Now().Add(10 * time.Second))
			_, err := c.getVolume(0).Put(c.Context(), request)
			require.NoError(c, err)
		}
		c.putFile(0, "overwritten", []byte("new"))
		time.Sleep(8 * time.Second)
		c.requireContent(1, "expired", []byte("old"))
		time.Sleep(15 * time.Second)
		require.EqualValues(c, 1, c.waitForConvergence().LinkCount)
		c.requireContent(1, "overwritten", []byte("new"))
	})
}

func TestRepeatedConcatenationReadsNoParts(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(2 << 20)
		parts := []core.File{c.putFile(0, "1", data[:100]).File, c.putFile(1, "2", data[100:]).File}
		for index, path := range []core.Path{"first", "second"} {
			result, err := c.getVolume(index).Concatenate(c.Context(), volume.Target{Path: path}, parts)
			require.NoError(c, err)
			require.EqualValues(c, sha256.Sum256(data), result.File.Fingerprint)
			c.deleteFile(parts[index].Path)
			c.waitForConvergence()
		}
		c.requireContent(3, "second", data)
	})
}

func TestNodeWithoutPeersReportsNoAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.StartEmpty(t, 1)
		require.NoError(t, cluster.Nodes[0].Init(t.Context(), cluster.RootToken))
		_, err := cluster.Nodes[0].Volume.Stat(t.Context(), "a")
		require.ErrorContains(t, err, "knows no other member")
		_, err = cluster.Nodes[0].Volume.List(t.Context(), core.ListRequest{})
		require.ErrorContains(t, err, "knows no other member")
	})
}
