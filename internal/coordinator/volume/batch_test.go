package volume_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// generateTree returns distinct files under prefix, of which every second is compressible.
func generateTree(prefix string, fileCount int) (puts []volume.BufferedPut, paths []core.Path) {
	for number := range fileCount {
		data := generateData(100 + number)
		if number%2 == 1 {
			data = bytes.Repeat(fmt.Appendf(nil, "line %d\n", number), 100)
		}
		paths = append(paths, core.Path(fmt.Sprintf("%s/%04d", prefix, number)))
		puts = append(puts, volume.BufferedPut{Target: volume.Target{Path: paths[number]}, Data: data})
	}
	return puts, paths
}

func listLinks(puts []volume.BufferedPut) (links []volume.LinkRequest) {
	for _, put := range puts {
		link := newLink(put.Path, put.Data)
		link.CanUpload, link.IsAdvisory = true, true
		links = append(links, link)
	}
	return links
}

func (c testCluster) requireSaved(outcomes []volume.SaveOutcome) {
	c.Helper()
	for position, outcome := range outcomes {
		require.NoError(c, outcome.Err, "save %d", position)
	}
}

// requireTree reads the files of puts in one batch, and returns how many came as zstd.
func (c testCluster) requireTree(coordinator int, puts []volume.BufferedPut, acceptsZstd bool) (zstdCount int) {
	c.Helper()
	request, readCount := volume.GetAllRequest{AcceptsZstd: acceptsZstd}, 0
	for _, put := range puts {
		request.Paths = append(request.Paths, put.Path)
	}
	for position, read := range c.getVolume(coordinator).GetAll(c.Context(), request) {
		require.Equal(c, readCount, position)
		require.NoError(c, read.Err)
		readCount++
		data, err := read.Data, error(nil)
		if read.IsZstd {
			zstdCount++
			data, err = compression.DecompressBlock(data, make([]byte, read.File.Size))
		} else if read.Body != nil {
			data, err = io.ReadAll(read.Body)
		}
		require.NoError(c, err)
		require.True(c, bytes.Equal(puts[position].Data, data), "content of %q", read.File.Path)
	}
	require.Len(c, puts, readCount)
	return zstdCount
}

func TestTreeIsSavedCopiedReadAndDeletedInBatches(t *testing.T) {
	runCluster(t, func(c testCluster) {
		puts, paths := generateTree("a", 600)
		puts[0].Data, puts[2].Data, puts[4].Data = nil, generateData(1<<20+1), puts[6].Data
		for position, outcome := range c.getVolume(0).LinkAll(c.Context(), listLinks(puts))[1:] {
			require.ErrorIs(c, outcome.Err, core.ErrContentMissing, position)
		}
		c.requireSaved(c.getVolume(0).PutAll(c.Context(), puts))
		require.Zero(c, c.requireTree(1, puts, false))
		require.Equal(c, 300, c.requireTree(1, puts, true))
		require.EqualValues(c, 2*598, c.waitForConvergence().BlobCount)

		var copies []volume.CopyRequest
		var deletes []volume.DeleteRequest
		for position, path := range paths {
			puts[position].Path = "b/" + path
			chooseTarget := func(core.File) (volume.Target, error) { return puts[position].Target, nil }
			copies = append(copies, volume.CopyRequest{Source: path, ChooseTarget: chooseTarget})
			deletes = append(deletes, volume.DeleteRequest{Path: path})
		}
		c.requireSaved(c.getVolume(2).CopyAll(c.Context(), copies))
		require.Equal(c, make([]error, len(paths)), c.getVolume(3).DeleteAll(c.Context(), deletes))
		require.EqualValues(c, len(puts), c.waitForConvergence().LinkCount)
		c.requireTree(3, puts, false)
	})
}

func TestEachFileOfABatchHasItsOwnOutcome(t *testing.T) {
	runCluster(t, func(c testCluster) {
		puts, paths := generateTree("a", 5)
		existing := []byte("existing")
		c.putFile(0, paths[1], existing)
		puts[1].Precondition.MustNotExist = true
		puts[2].Fingerprint = sha256.Sum256(existing)
		puts[3].Path = "invalid\x00"
		for position, outcome := range c.getVolume(1).PutAll(c.Context(), puts) {
			expected := []error{nil, core.ErrPrecondition, core.ErrHashMismatch, core.ErrInvalidPath, nil}
			require.ErrorIs(c, outcome.Err, expected[position])
		}

		paths[3] = puts[3].Path
		request := volume.GetAllRequest{
			Paths: paths, IsSkipped: func(position int, _ core.File) bool { return position == 4 },
		}
		for position, read := range c.getVolume(2).GetAll(c.Context(), request) {
			require.ErrorIs(c, read.Err, []error{nil, nil, core.ErrNotFound, core.ErrInvalidPath, nil}[position])
			require.Equal(c, [][]byte{puts[0].Data, existing, nil, nil, nil}[position], read.Data)
		}
	})
}

func TestRegroupedRetryAppliesEachFileOnce(t *testing.T) {
	runCluster(t, func(c testCluster) {
		puts, paths := generateTree("a", 4)
		for position := range puts {
			expires := core.NewTimestamp(time.Now().Add(time.Minute))
			puts[position].Idempotency = volume.Idempotency{Key: string(paths[position]), Expires: expires}
		}
		first := c.getVolume(0).PutAll(c.Context(), puts[:2])
		c.deleteFile(paths[1])
		second := c.getVolume(1).PutAll(c.Context(), puts[1:])
		c.requireSaved(slices.Concat(first, second))
		require.Equal(c, first[1].File.Ref, second[0].File.Ref)
		for position, outcome := range c.getVolume(2).StatAll(c.Context(), paths) {
			require.ErrorIs(c, outcome.Err, []error{nil, core.ErrNotFound, nil, nil}[position])
		}
	})
}

func TestFileThatWaitsForAClaimDelaysNoOther(t *testing.T) {
	runCluster(t, func(c testCluster) {
		time.Sleep(time.Minute) // The initial handovers of leadership would discard the claim.
		puts, paths := generateTree("a", 20)
		claim := index.Claim{Fingerprint: sha256.Sum256(puts[0].Data), Claimant: "other", HasBody: true, IsStaged: true}
		_, err := index.NewClient(c.Nodes[1].Router).FindOrClaim(c.Context(), claim)
		require.NoError(c, err)
		outcomes := make(chan []volume.SaveOutcome)
		go func() { outcomes <- c.getVolume(0).PutAll(c.Context(), slices.Clone(puts)) }()
		time.Sleep(100 * time.Millisecond)
		c.requireTree(2, puts[1:], false)
		_, err = c.getVolume(2).Stat(c.Context(), paths[0])
		require.ErrorIs(c, err, core.ErrNotFound)
		c.requireSaved(<-outcomes)
		c.requireTree(2, puts, false)
	})
}

func TestBatchHealsLostContentAndReadsAroundIt(t *testing.T) {
	runCluster(t, func(c testCluster) {
		puts, _ := generateTree("a", 20)
		c.requireSaved(c.getVolume(0).PutAll(c.Context(), puts))
		deleteBlobs := func(host *node.Node, data []byte) {
			infos, err := host.Blobs.Scan(blob.Key{}, 100)
			require.NoError(c, err)
			for _, info := range infos {
				if data == nil || info.Key.Fingerprint == sha256.Sum256(data) {
					require.NoError(c, host.Blobs.Delete([]blob.Key{info.Key}))
				}
			}
		}
		deleteBlobs(c.Nodes[0], nil)
		c.requireTree(0, puts, false)

		for _, host := range c.Nodes {
			deleteBlobs(host, puts[7].Data)
		}
		for position, outcome := range c.getVolume(1).LinkAll(c.Context(), listLinks(puts)) {
			if position == 7 {
				require.ErrorIs(c, outcome.Err, volume.ErrUnconfirmed)
			} else {
				require.NoError(c, outcome.Err)
			}
		}
		c.requireSaved(c.getVolume(1).PutAll(c.Context(), puts[7:8]))
		c.requireTree(2, puts, false)
	})
}

// callCounter counts the calls of one node to its peers.
type callCounter struct {
	rpc.Transport
	count *atomic.Int64
}

func (c callCounter) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	c.count.Add(1)
	return c.Transport.Call(ctx, address, request)
}

// runCountedCluster gives test a function that returns the calls that node 3 makes while an operation runs.
func runCountedCluster(t *testing.T, test func(c testCluster, countCalls func(operation func()) int64)) {
	var count atomic.Int64
	runCluster(t, func(c testCluster) {
		time.Sleep(time.Minute)
		c.Network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		test(c, func(operation func()) int64 {
			before := count.Load()
			operation()
			return count.Load() - before
		})
	}, func(config *node.Config) {
		if config.Host == "host-3" {
			config.Transport = callCounter{config.Transport, &count}
		}
	})
}

func TestBatchMakesFarFewerCallsThanItHasFiles(t *testing.T) {
	runCountedCluster(t, func(c testCluster, countCalls func(func()) int64) {
		const fileCount = 500
		puts, _ := generateTree("a", fileCount)
		duplicates, _ := generateTree("b", fileCount)
		others, _ := generateTree("c", fileCount)
		for position := range others {
			others[position].Data = append(others[position].Data, '.')
		}
		c.requireSaved(c.getVolume(0).PutAll(c.Context(), puts))
		counts := []int64{
			countCalls(func() { c.requireTree(3, puts, true) }),
			countCalls(func() { c.requireSaved(c.getVolume(3).LinkAll(c.Context(), listLinks(duplicates))) }),
			countCalls(func() { c.requireSaved(c.getVolume(3).PutAll(c.Context(), others)) }),
		}
		c.Logf("calls for reads, duplicates and new files: %v", counts)
		require.Less(c, slices.Max(counts), int64(fileCount/10))
	})
}

func TestConcurrentSavesShareTheirCalls(t *testing.T) {
	runCountedCluster(t, func(c testCluster, countCalls func(func()) int64) {
		const saveCount = 200
		puts, _ := generateTree("a", saveCount)
		callCount := countCalls(func() {
			var saves sync.WaitGroup
			for _, put := range puts {
				saves.Go(func() {
					_, err := c.getVolume(3).Put(c.Context(), newPut(put.Path, put.Data))
					assert.NoError(c, err)
				})
			}
			saves.Wait()
		})
		c.Logf("calls for %d saves: %d", saveCount, callCount)
		require.Less(c, callCount, int64(saveCount))
		c.requireTree(0, puts, false)
	})
}

func TestConcurrentReadsAndDeletesShareTheirCalls(t *testing.T) {
	var callCount atomic.Int64
	runCluster(t, func(c testCluster) {
		puts, paths := generateTree("a", 400)
		c.requireSaved(c.getVolume(0).PutAll(c.Context(), puts))
		time.Sleep(time.Minute)
		c.Network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		callCount.Store(0)
		var requests sync.WaitGroup
		for position, path := range paths {
			requests.Go(func() {
				file, err := c.getVolume(position).Stat(c.Context(), path)
				assert.NoError(c, err)
				assert.EqualValues(c, sha256.Sum256(puts[position].Data), file.Fingerprint)
				assert.NoError(c, c.getVolume(position).Delete(c.Context(), volume.DeleteRequest{Path: path}))
				_, err = c.getVolume(position+1).Stat(c.Context(), path)
				assert.ErrorIs(c, err, core.ErrNotFound)
			})
		}
		requests.Wait()
		c.Logf("calls for %d requests: %d", 3*len(paths), callCount.Load())
		require.Less(c, callCount.Load(), int64(len(paths)), "with one witness for each read")
	}, nodetest.AssignUnevenZones, func(config *node.Config) { config.Transport = callCounter{config.Transport, &callCount} })
}

func TestCanceledSaveLeavesItsBatchAndWritesNoLink(t *testing.T) {
	runCountedCluster(t, func(c testCluster, _ func(func()) int64) {
		puts, _ := generateTree("a", 40)
		ctx, cancel := context.WithCancel(c.Context())
		time.AfterFunc(time.Millisecond/2, cancel)
		var saves sync.WaitGroup
		for position, put := range puts {
			saves.Go(func() {
				saveCtx, expected := c.Context(), error(nil)
				if position%2 == 0 {
					saveCtx, expected = ctx, core.ErrUnavailable
				}
				_, err := c.getVolume(3).Put(saveCtx, newPut(put.Path, put.Data))
				assert.ErrorIs(c, err, expected)
			})
		}
		saves.Wait()
		require.EqualValues(c, len(puts)/2, c.waitForConvergence().LinkCount)
	})
}
