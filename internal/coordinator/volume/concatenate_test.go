package volume_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestRetriesWithTimeoutFinishAConcatenation(t *testing.T) {
	runCluster(t, func(c testCluster) {
		time.Sleep(time.Minute) // A claim is lost when its index leader changes, as it does in a new cluster.
		const timeout = 400 * time.Millisecond
		data := generateData(4 << 20)
		parts := []core.File{c.putFile(0, "1", data[:2<<20]).File, c.putFile(1, "2", data[2<<20:]).File}
		c.Network.SetFaults(rpctest.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
		var attempts sync.WaitGroup
		defer attempts.Wait()
		var isAcknowledged atomic.Bool
		var lateCount atomic.Int64
		for attempt := 0; !isAcknowledged.Load(); attempt++ {
			require.Less(t, attempt, 50)
			ctx, cancel := context.WithTimeout(c.Context(), timeout)
			attempts.Go(func() {
				defer cancel()
				_, err := c.getVolume(attempt).Concatenate(ctx, volume.Target{Path: "whole"}, parts)
				if err == nil && ctx.Err() == nil {
					isAcknowledged.Store(true)
				} else if err == nil {
					lateCount.Add(1)
				}
			})
			time.Sleep(timeout)
		}
		require.Positive(t, lateCount.Load(), "the first attempt must outlast its timeout")
		c.requireContent(0, "whole", data)
	}, useTinyBlocks)
}

func TestRetryOfAConcatenationHashesNothing(t *testing.T) {
	var isSlow atomic.Bool
	const readDelay = 5 * time.Second
	runCluster(t, func(c testCluster) {
		data := generateData(4 << 20)
		parts := []core.File{c.putFile(0, "1", data[:2<<20]).File, c.putFile(1, "2", data[2<<20:]).File}
		first, err := c.getVolume(0).Concatenate(c.Context(), volume.Target{Path: "whole"}, parts)
		require.NoError(t, err)
		isSlow.Store(true)
		defer isSlow.Store(false)
		start := time.Now()
		second, err := c.getVolume(1).Concatenate(c.Context(), volume.Target{Path: "whole"}, parts)
		require.NoError(t, err)
		require.Less(t, time.Since(start), readDelay)
		require.Equal(t, first.File.GetETag(), second.File.GetETag())
	}, func(config *node.Config) { delayBlobReads(config, readDelay, isSlow.Load) })
}

// putParts saves the pieces of data that have sizes.
func (c testCluster) putParts(data []byte, sizes ...int) (parts []core.File) {
	for index, size := range sizes {
		parts = append(parts, c.putFile(index, core.Path(fmt.Sprint("part/", index)), data[:size]).File)
		data = data[size:]
	}
	return parts
}

func TestConcatenationOfAlignedAndUnalignedParts(t *testing.T) {
	const block = codedBlockSize
	runCodingCluster(t, func(c testCluster) {
		for variant, sizes := range [][]int{
			{8 * block, 8 * block, 8 * block, 100},
			{8*block + 100, 8*block - 100, 8 * block, 0, block, 3000},
			{1, block - 1, block, 20 * block, 2*block + 1, 9 * block},
		} {
			size := 0
			for _, partSize := range sizes {
				size += partSize
			}
			data := generateData(size + variant)[variant:]
			for index, chunk := range slices.Collect(slices.Chunk(data, block)) {
				if index%5 != 0 {
					clear(chunk[len(chunk)/2:])
				}
			}
			result, err := c.getVolume(9).Concatenate(c.Context(), volume.Target{Path: "whole"}, c.putParts(data, sizes...))
			require.NoError(c, err)
			require.EqualValues(c, md5.Sum(data), result.File.MD5)
			require.Less(c, c.lookUpEntry(data).StoredSize, int64(size*3/4), "part sizes %v", sizes)
			c.requireContent(3, "whole", data)
		}
	})
}

func TestConcatenationReportsAMissingPart(t *testing.T) {
	runCodingCluster(t, func(c testCluster) {
		stored := c.putParts(generateData(24*codedBlockSize), 8*codedBlockSize, 8*codedBlockSize, 8*codedBlockSize)
		for index := range stored {
			parts := slices.Clone(stored)
			parts[index].Fingerprint[0]++
			_, err := c.getVolume(0).Concatenate(c.Context(), volume.Target{Path: "whole"}, parts)
			require.ErrorIs(c, err, core.ErrContentMissing)
		}
		for index := range stored {
			c.deleteFile(stored[index].Path)
		}
		require.Zero(c, c.waitForConvergence().LinkCount)
	})
}

func TestConcatenationHasAnMD5AfterOneThatSkippedIt(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(2 << 20)
		parts := c.putParts(data, 1<<20, 1<<20)
		layer, err := c.getVolume(0).Concatenate(c.Context(), volume.Target{Path: "layer", SkipsMD5: true}, parts)
		require.NoError(c, err)
		require.Zero(c, layer.File.MD5)
		object, err := c.getVolume(1).Concatenate(c.Context(), volume.Target{Path: "object"}, parts)
		require.NoError(c, err)
		require.EqualValues(c, md5.Sum(data), object.File.MD5)
	})
}
