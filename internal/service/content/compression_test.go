package content

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/download"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
)

// generateCompressibleData returns blocks that shrink to about half, except every fourth, which is random.
func (c *testCluster) generateCompressibleData(size int) []byte {
	data := c.generateData(size)
	for index := range data {
		if index%64 >= 32 && index/testBlockSize%4 != 3 {
			data[index] = 0
		}
	}
	return data
}

func TestUploadsAreCompressedBeforeTheyAreSealed(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		for _, size := range []int64{testBlockSize / 16, testBlockSize, testBlockSize + 1, largeSize} {
			for _, declaredSize := range []int64{size, core.UnknownSize} {
				for _, isNew := range []bool{false, true} {
					stage := c.nodes[0].Stage
					if isNew {
						stage = c.nodes[0].StageNew
					}
					data, before := c.generateCompressibleData(int(size)), c.sumUsage()
					upload, err := stage(t.Context(), bytes.NewReader(data), declaredSize)
					require.NoError(t, err)
					c.deleteContent(c.sealUpload(upload, data))
					content := c.sealUpload(upload, data)
					upload.Close()
					after := c.sumUsage()
					storedBytes := after.ContentBytes - before.ContentBytes
					require.Less(t, storedBytes, 2*size*3/4)
					require.Equal(t, 2*size-storedBytes, after.SavedBytes-before.SavedBytes)
					require.Zero(t, after.UploadCount)
					for _, node := range c.nodes {
						require.NoError(t, node.verifyRead(content))
						reader, err := node.Open(t.Context(), content, size/3, size/2, nil)
						require.NoError(t, err)
						actual, err := io.ReadAll(reader)
						require.NoError(t, err)
						require.Equal(t, data[size/3:][:size/2], actual)
						require.NoError(t, reader.Close())
					}
				}
			}
		}
	})
}

func TestPossibleDuplicateStaysOnItsFirstHost(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		upload := c.stageBody(bytes.NewReader(c.generateCompressibleData(largeSize)), largeSize)
		require.EqualValues(t, largeSize, c.sumUsage().ContentBytes)
		require.Zero(t, c.nodes[1].Store.GetUsage().ContentBytes)
		upload.Close()
		require.Zero(t, c.sumUsage())
	})
}

func TestUploadLongerThanSpoolUsesOnlySpareCores(t *testing.T) {
	const size = (upload.MaxSpooledBlockCount + 20) * testBlockSize
	for _, declaredSize := range []int64{size, core.UnknownSize} {
		for _, spareSlotCount := range []int{0, 1000} {
			runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
				c.nodes[0].SetSpareCoreCount(spareSlotCount)
				data := c.generateCompressibleData(size)
				upload := c.stageBody(bytes.NewReader(data), declaredSize)
				defer upload.Close()
				synctest.Wait()
				require.Equal(t, c.nodes[0].Store.GetUsage().ContentBytes, c.nodes[1].Store.GetUsage().ContentBytes)
				c.sealUpload(upload, data)
				require.Equal(t, spareSlotCount > 0, c.sumUsage().SavedBytes > 0)
			})
		}
	}
}

func TestSpooledUploadSurvivesHostFault(t *testing.T) {
	for _, test := range []struct {
		fault     string
		nodeIndex int
	}{{"full", 0}, {"full", 1}, {"kill", 1}, {"pause", 1}} {
		runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
			c.preferSecondNode()
			data, start := c.generateCompressibleData(largeSize), time.Now()
			body := newInterruptedBody(data, largeSize/2, func() { hostFaults[test.fault](c, c.nodes[test.nodeIndex]) })
			upload := c.stageBody(body, largeSize)
			c.sealUpload(upload, data)
			upload.Close()
			require.Less(t, time.Since(start), 2*hedge.StallDelay)
			time.Sleep(blobrpc.IdleTimeout + time.Second)
			require.Zero(t, c.sumUsage().UploadCount)
		})
	}
}

func TestCorruptSpoolIsNotSealed(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		upload := c.stageBody(bytes.NewReader(c.generateCompressibleData(largeSize)), largeSize)
		c.nodes[0].corruptFiles(t, 5*testBlockSize)
		for range 2 {
			_, _, err := upload.Seal(t.Context())
			require.ErrorIs(t, err, core.ErrUnavailable)
		}
		upload.Close()
		require.Zero(t, c.sumUsage())
	})
}

func TestCompressedReplicasDamagedInDifferentBlocks(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.preferSecondNode()
		data := c.generateCompressibleData(largeSize)
		content := c.saveData(data)
		storedSize := c.sumUsage().ContentBytes / 2
		c.nodes[0].corruptFiles(t, storedSize/4)
		c.nodes[1].corruptFiles(t, storedSize/2)
		location, _, err := c.nodes[0].Replicate(t.Context(), content, content.Replicas)
		require.NoError(t, err)
		c.requireReplica(location, data)
		require.Equal(t, 3*storedSize, c.sumUsage().ContentBytes)
		require.Positive(t, c.sumUsage().CorruptCount)
		require.Less(t, c.nodes[0].sentBytes.Load()+c.nodes[1].sentBytes.Load(), int64(largeSize*4/5))
	})
}

func TestOpenFramesYieldsZstdOnlyForCompressedContent(t *testing.T) {
	runWithEachSize(t, 3, func(t *testing.T, c *testCluster, random []byte) {
		compressible := c.generateCompressibleData(len(random))
		raw, compressed := c.saveData(random), c.saveData(compressible)
		for _, node := range c.nodes {
			reader, err := node.OpenFrames(t.Context(), raw, nil)
			require.NoError(t, err)
			_, isFramed := reader.(download.FrameReader).DescribeFrames()
			require.False(t, isFramed)
			require.NoError(t, iotest.TestReader(reader, random))
			require.NoError(t, reader.Close())

			reader, err = node.OpenFrames(t.Context(), compressed, nil)
			require.NoError(t, err)
			size, isFramed := reader.(download.FrameReader).DescribeFrames()
			require.True(t, isFramed)
			var frames bytes.Buffer
			count, err := io.Copy(&frames, reader)
			require.NoError(t, err)
			require.NoError(t, reader.Close())
			require.Less(t, count, compressed.Size*4/5)
			require.Contains(t, []int64{count, core.UnknownSize}, size)
			actual, err := compression.DecompressBlock(frames.Bytes(), make([]byte, len(compressible)))
			require.NoError(t, err)
			require.Equal(t, compressible, actual)
		}
	})
}

func TestUploadStoresKnownFramesOnlyIfTheyDecodeToTheirBlock(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		data := c.generateCompressibleData(3 * testBlockSize)
		blocks := slices.Collect(slices.Chunk(data, testBlockSize))
		// The compression of an upload yields one frame for a block.
		twoFrames := compression.AppendFrame(compression.AppendFrame(nil, blocks[0][:100]), blocks[0][100:])
		known := [][]byte{twoFrames, twoFrames, []byte("no frame")}
		staged, err := c.nodes[0].StageBody(t.Context(), upload.Body{
			Reader: bytes.NewReader(data), Size: int64(len(data)), IsNew: true,
			TakeFrames: func(offset int64) *buffer.Buffer { return &buffer.Buffer{Data: known[offset/testBlockSize]} },
		})
		require.NoError(t, err)
		defer staged.Close()
		reader, err := c.nodes[1].OpenSource(t.Context(), c.sealUpload(staged, data), nil)
		require.NoError(t, err)
		defer reader.Close()
		for index, expected := range blocks {
			actual := make([]byte, testBlockSize)
			_, err := io.ReadFull(reader, actual)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			frames := reader.(download.SourceReader).CopyFrames().Data
			require.True(t, compression.DecodesTo(frames, expected))
			require.Equal(t, index == 0, bytes.Equal(frames, known[index]), "block %d", index)
		}
	})
}
