package volume_test

import (
	"context"
	"crypto/md5"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestMD5HasherAgreesWithMD5(t *testing.T) {
	for _, optionalBytes := range []int64{0, 256 << 10, 8 << 20} {
		controller := admission.New(admission.Limits{RequestCount: 1, OptionalBytes: optionalBytes})
		ctx, _ := controller.StartRequest(t.Context(), nil, 0)
		checkMD5Hasher(ctx, t)
	}
}

func checkMD5Hasher(ctx context.Context, t *testing.T) {
	for _, size := range []int{0, 1, 64<<10 - 1, 64 << 10, 64<<10 + 1, 3<<20 + 5} {
		for _, writeSize := range []int{1000, 64 << 10, 2 << 20} {
			data, hasher := generateData(size), volume.NewMD5Hasher(ctx)
			expected := core.MD5(md5.Sum(data))
			for piece := range slices.Chunk(data, writeSize) {
				_, _ = hasher.Write(piece)
				clear(piece) // A writer may reuse its buffer.
			}
			require.Equal(t, expected[:], hasher.Sum(nil), "%d bytes in writes of %d", size, writeSize)
			require.Equal(t, expected, hasher.GetMD5())
			hasher.Release()
		}
	}
}

// putSlowFile saves a file that takes many round trips to read, and returns the nodes without a replica.
func (c testCluster) putSlowFile(data []byte) (core.File, []*node.Node) {
	file := c.putFile(0, "file", data).File
	replicas := c.lookupMD5Entry(file).Replicas
	c.Network.SetFaults(rpctest.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
	return file, slices.DeleteFunc(slices.Clone(c.Nodes), func(candidate *node.Node) bool {
		return slices.ContainsFunc(replicas, func(replica core.Location) bool { return replica.Node == candidate.ID() })
	})
}

func (c testCluster) lookupMD5Entry(file core.File) index.Entry {
	entry, err := index.NewClient(c.Nodes[0].Router).Lookup(c.Context(), file.Fingerprint)
	require.NoError(c, err)
	return entry
}

func useTinyBlocks(config *node.Config) { config.Blob.BlockSize, config.Blob.SmallLimit = 4096, 1024 }

func TestRetriesWithTimeoutFinishMD5(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(4 << 20)
		file, readers := c.putSlowFile(data)
		var offsets []int64
		for attempt := 0; c.lookupMD5Entry(file).MD5.IsZero(); attempt++ {
			require.Less(t, attempt, 20, "offsets %v", offsets)
			ctx, cancel := context.WithTimeout(c.Context(), 400*time.Millisecond)
			_, _, _ = readers[attempt%len(readers)].Volume.ResolveMD5(ctx, file)
			cancel()
			offsets = append(offsets, c.lookupMD5Entry(file).MD5Progress.Offset)
		}
		require.Positive(t, offsets[0], "the first attempt must be interrupted")
		require.Equal(t, core.MD5(md5.Sum(data)), c.lookupMD5Entry(file).MD5)
	}, useTinyBlocks)
}

func TestOneRequestComputesMD5ForAll(t *testing.T) {
	runCluster(t, func(c testCluster) {
		time.Sleep(time.Minute) // A claim is lost when its index leader changes, as it does in a new cluster.
		data := generateData(12 << 20)
		file, readers := c.putSlowFile(data)
		firstErr := make(chan error, 1)
		go func() {
			_, _, err := readers[0].Volume.ResolveMD5(c.Context(), file)
			firstErr <- err
		}()
		// The first request finds two leaders and takes the claim.
		time.Sleep(300 * time.Millisecond)
		ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second) // outlasts a claim that is not renewed
		defer cancel()
		_, _, err := readers[1].Volume.ResolveMD5(ctx, file)
		require.Error(t, err)
		require.Zero(t, c.lookupMD5Entry(file).MD5Progress.Offset, "the second request must wait, not read")
		require.NoError(t, <-firstErr)

		start := time.Now()
		_, digest, err := readers[1].Volume.ResolveMD5(c.Context(), file)
		require.NoError(t, err)
		require.Equal(t, core.MD5(md5.Sum(data)), digest)
		require.Less(t, time.Since(start), 200*time.Millisecond, "another node must not read the content again")
	}, useTinyBlocks)
}

func TestMD5FollowsPathWhoseContentWasReclaimed(t *testing.T) {
	runCluster(t, func(c testCluster) {
		replaced := c.putFile(0, "file", []byte("old")).File
		current := c.putFile(0, "file", []byte("new")).File
		time.Sleep(time.Minute)
		file, digest, err := c.getVolume(1).ResolveMD5(c.Context(), replaced)
		require.NoError(t, err)
		require.Equal(t, current.Ref, file.Ref)
		require.Equal(t, core.MD5(md5.Sum([]byte("new"))), digest)
	})
}
