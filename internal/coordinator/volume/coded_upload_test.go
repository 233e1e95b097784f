package volume_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const (
	codedBlockSize = 4 << 10
	// codedHostCount gives rs(6,3), which can spare one fragment in one zone and none in three.
	codedHostCount = 11
)

func runCodingCluster(t *testing.T, test func(c testCluster), options ...nodetest.Option) {
	synctest.Test(t, func(t *testing.T) {
		c := testCluster{t, nodetest.Start(t, codedHostCount, append(options, func(config *node.Config) {
			config.Blob.BlockSize = codedBlockSize
		})...)}
		time.Sleep(5 * time.Second) // A ready cluster may have only three voters, which do not survive two failures.
		test(c)
	})
}

func assignThreeZones(config *node.Config) {
	var number int
	_, _ = fmt.Sscan(strings.TrimPrefix(config.Host, "host-"), &number)
	config.Zone = fmt.Sprint("zone-", number%3)
}

func (c testCluster) lookUpEntry(data []byte) index.Entry {
	c.Helper()
	entry, err := index.NewClient(c.Nodes[0].Router).Lookup(c.Context(), sha256.Sum256(data))
	require.NoError(c, err)
	return entry
}

// callbackReader is an empty reader that calls its function once all hosts have received the bytes before it.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	r()
	return 0, io.EOF
}

// newInterruptedPut declares the hash of data, and calls interrupt in the middle of the body.
func newInterruptedPut(data []byte, interrupt func()) volume.PutRequest {
	request := newPut("file", data)
	request.Fingerprint, request.MaySkipBody = sha256.Sum256(data), true
	request.Body = io.MultiReader(
		bytes.NewReader(data[:len(data)/2]), callbackReader(interrupt), bytes.NewReader(data[len(data)/2:]))
	return request
}

// listUploadHosts returns the nodes, other than the first, that hold unsealed bytes.
func (c testCluster) listUploadHosts() (positions []int) {
	for position := 1; position < len(c.Nodes); position++ {
		if names, _ := c.Disks[position].List("/data/blobs/uploads"); len(names) > 0 {
			positions = append(positions, position)
		}
	}
	return positions
}

func TestLargeSaveIsCodedAtItsAcknowledgement(t *testing.T) {
	runCodingCluster(t, func(c testCluster) {
		for _, blockCount := range []int{4, 8, 9, 50, upload.MaxSpooledBlockCount + 20} {
			for variant := range 6 {
				data := generateData(blockCount*codedBlockSize + variant)
				if variant%2 == 1 {
					for block := range slices.Chunk(data, codedBlockSize) {
						clear(block[len(block)/2:])
					}
				}
				request := newPut("file", data)
				switch variant / 2 {
				case 0:
					request.Fingerprint, request.MaySkipBody = sha256.Sum256(data), true
				case 1:
					request.Size = core.UnknownSize
				case 2:
					if blockCount > upload.MaxSpooledBlockCount { // Only blocks of the default size reach a marker.
						continue
					}
				}
				result, err := c.getVolume(variant).Put(c.Context(), request)
				require.NoError(c, err)
				require.False(c, result.Deduplicated)
				entry := c.lookUpEntry(data)
				require.Empty(c, entry.Replicas, "%d blocks, variant %d", blockCount, variant)
				require.Equal(c, core.Scheme{DataCount: 6, ParityCount: 3}, entry.Encoding.Scheme)
				require.Equal(c, variant%2 == 1, entry.StoredSize < entry.Size, "stored size %d", entry.StoredSize)
				c.requireContent(1, "file", data)
			}
		}
		c.waitForConvergence()
	})
}

func TestSaveWritesReplicasUntilTheUpgradeIsFinalized(t *testing.T) {
	runCodingCluster(t, func(c testCluster) {
		data := generateData(20 * codedBlockSize)
		c.putFile(0, "file", data)
		require.Nil(c, c.lookUpEntry(data).Encoding)
	}, nodetest.WithVersion(core.Version4))
}

func TestCodedUploadContinuesWithoutFailedHosts(t *testing.T) {
	for name, test := range map[string]struct {
		failedCount int
		options     []nodetest.Option
		// zone, with options, is that of the failed hosts. Zone 2 has no spare host.
		zone             int
		isCoded          bool
		placeholderCount int
	}{
		"with the margin":           {failedCount: 1, isCoded: true, placeholderCount: 1},
		"with spare hosts":          {failedCount: 2, isCoded: true},
		"with a spare in a zone":    {failedCount: 1, options: []nodetest.Option{assignThreeZones}, zone: 1, isCoded: true},
		"without a spare in a zone": {failedCount: 1, options: []nodetest.Option{assignThreeZones}, zone: 2},
	} {
		for _, isPause := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, pause=%t", name, isPause), func(t *testing.T) {
				runCodingCluster(t, func(c testCluster) {
					data, start := generateData(100*codedBlockSize), time.Now()
					var failed []int
					_, err := c.getVolume(0).Put(c.Context(), newInterruptedPut(data, func() {
						failed = slices.DeleteFunc(c.listUploadHosts(), func(position int) bool {
							return test.options != nil && position%3 != test.zone
						})[:test.failedCount]
						for _, position := range failed {
							if isPause {
								c.Network.Pause(c.Addresses[position])
							} else {
								c.StopNode(position)
							}
						}
					}))
					require.NoError(c, err)
					require.Less(c, time.Since(start), 8*time.Second)
					listed := c.lookUpEntry(data)
					require.Equal(c, test.isCoded, len(listed.Replicas) == 0)
					if test.isCoded {
						sealed := slices.DeleteFunc(listed.Encoding.Fragments, core.Location.IsPlaceholder)
						require.GreaterOrEqual(c, len(sealed), 9-test.placeholderCount)
					}
					c.requireContent(0, "file", data)

					for _, position := range failed {
						if c.Network.Resume(c.Addresses[position]); !isPause {
							require.NoError(c, c.StartNode(position))
						}
					}
					c.WaitUntil(func() error { // without fsck, which would request the repair
						entry := c.lookUpEntry(data)
						if entry.Encoding == nil || slices.ContainsFunc(entry.Encoding.Fragments, core.Location.IsPlaceholder) {
							return fmt.Errorf("the entry lists %v", entry.ListLocations())
						}
						return nil
					})
				}, test.options...)
			})
		}
	}
}

// Three seals are late and only two hosts are spare, so the save waits before it falls back. The hosts delete their pending fragments in that time.
func TestFallbackToReplicasOutlastsThePendingFragments(t *testing.T) {
	var slowHosts sync.Map
	runCodingCluster(t, func(c testCluster) {
		defer time.Sleep(time.Minute)
		defer slowHosts.Clear()
		data := generateData(100 * codedBlockSize)
		var deletedCount atomic.Int64
		deleteFragments := func() {
			for _, member := range c.Nodes {
				infos, _ := member.Blobs.Scan(blob.Key{Fingerprint: sha256.Sum256(data)}, 1)
				if len(infos) > 0 && infos[0].Fragment && member.Blobs.Delete([]blob.Key{infos[0].Key}) == nil {
					deletedCount.Add(1)
				}
			}
		}
		_, err := c.getVolume(0).Put(c.Context(), newInterruptedPut(data, func() {
			for _, position := range c.listUploadHosts()[:3] {
				slowHosts.Store(fmt.Sprint("host-", position), nil)
			}
			time.AfterFunc(2*time.Second, deleteFragments)
		}))
		require.NoError(c, err)
		require.EqualValues(c, 6, deletedCount.Load())
		c.requireContent(0, "file", data)
	}, delayBlobSyncs(func(config *node.Config) time.Duration {
		if _, isSlow := slowHosts.Load(config.Host); isSlow {
			return 9 * time.Second
		}
		return 0
	}))
}

func TestCodedUploadFailsWithFewerThanItsDataFragments(t *testing.T) {
	runCodingCluster(t, func(c testCluster) {
		_, err := c.getVolume(0).Put(c.Context(), newInterruptedPut(generateData(100*codedBlockSize), func() {
			for _, position := range c.listUploadHosts()[:4] {
				c.StopNode(position)
			}
		}))
		require.ErrorIs(c, err, core.ErrUnavailable)
		require.ErrorContains(c, err, "too few hosts stored a fragment")
	})
}

func TestCodedUploadDoesNotWaitForASlowSeal(t *testing.T) {
	const syncDelay = 5 * time.Second
	var slowHost atomic.Value
	runCodingCluster(t, func(c testCluster) {
		defer time.Sleep(time.Minute)
		defer slowHost.Store("")
		data, start := generateData(100*codedBlockSize), time.Now()
		_, err := c.getVolume(0).Put(c.Context(), newInterruptedPut(data, func() {
			slowHost.Store(fmt.Sprint("host-", c.listUploadHosts()[0]))
		}))
		require.NoError(c, err)
		require.Less(c, time.Since(start), time.Second)
		require.Empty(c, c.lookUpEntry(data).Replicas)
	}, delayBlobSyncs(func(config *node.Config) time.Duration {
		if slowHost.Load() != config.Host {
			return 0
		}
		return syncDelay
	}))
}

// All saves have missed the index before any has sealed its fragments.
func TestConcurrentCodedUploadsKeepOneEncoding(t *testing.T) {
	const saveCount = 4
	runCodingCluster(t, func(c testCluster) {
		data := generateData(index.ClaimProgressBytes) // Smaller bodies take a claim.
		var running sync.WaitGroup
		errs := make([]error, saveCount)
		for position := range saveCount {
			running.Go(func() {
				request := newPut(core.Path(fmt.Sprint(position)), data)
				request.Size = core.UnknownSize
				_, errs[position] = c.getVolume(position).Put(c.Context(), request)
			})
		}
		running.Wait()
		entry, sealedCount := c.lookUpEntry(data), 0
		for _, member := range c.Nodes {
			sealedCount += int(member.Blobs.GetUsage().BlobCount)
		}
		require.Equal(c, saveCount*len(entry.Encoding.Fragments), sealedCount)
		require.Empty(c, entry.Replicas)
		c.waitForConvergence()
		require.Equal(c, entry.Encoding, c.lookUpEntry(data).Encoding)
		for position, err := range errs {
			require.NoError(c, err)
			c.requireContent(0, core.Path(fmt.Sprint(position)), data)
		}
	}, delayBlobSyncs(func(*node.Config) time.Duration { return 50 * time.Millisecond }))
}

// The second save lists its fragments while the first seals its own, and then loses them.
func TestRefusedCodedUploadDoesNotRelyOnTheListedEncoding(t *testing.T) {
	var syncDelay atomic.Int64
	runCodingCluster(t, func(c testCluster) {
		data := generateData(24 * codedBlockSize)
		saveWithoutClaim := func(position int, path core.Path) error {
			request := newPut(path, data)
			request.HeldClaims = map[core.Fingerprint]string{sha256.Sum256(data): string(path)}
			_, err := c.getVolume(position).Put(c.Context(), request)
			return err
		}
		syncDelay.Store(int64(time.Second))
		firstErr := make(chan error, 1)
		go func() { firstErr <- saveWithoutClaim(0, "first") }()
		time.Sleep(100 * time.Millisecond)
		syncDelay.Store(0)
		require.NoError(c, saveWithoutClaim(1, "second"))
		require.Empty(c, firstErr)
		for _, member := range c.Nodes {
			for _, location := range c.lookUpEntry(data).Encoding.Fragments {
				if location.Node == member.ID() {
					require.NoError(c, member.Blobs.Delete([]blob.Key{{Fingerprint: sha256.Sum256(data), ID: location.Blob}}))
				}
			}
		}
		require.NoError(c, <-firstErr)
		c.requireContent(2, "first", data)
	}, delayBlobSyncs(func(*node.Config) time.Duration { return time.Duration(syncDelay.Load()) }))
}

func TestCodedUploadReplacesACorruptEncoding(t *testing.T) {
	runCodingCluster(t, func(c testCluster) {
		data := generateData(24 * codedBlockSize)
		c.putFile(0, "old", data)
		c.waitForConvergence()
		for block := range 6 {
			c.CorruptAllBlobs(data[:block*codedBlockSize+100])
		}
		c.putFile(0, "other", generateData(index.ClaimProgressBytes))
		c.putFile(0, "other", generateData(index.ClaimProgressBytes+1)) // The node now codes each body as it arrives.
		result, err := c.putVerified(0, "new", data)
		require.NoError(c, err)
		require.False(c, result.Deduplicated)
		c.requireContent(1, "old", data)
		c.waitForConvergence()
	}, disableScrubber)
}

type streamCounter struct {
	rpc.Transport
	count *atomic.Int64
}

func (c streamCounter) OpenStream(ctx context.Context, address string) (rpc.FrameStream, error) {
	c.count.Add(1)
	return c.Transport.OpenStream(ctx, address)
}

func TestDuplicateBodyWithoutAHashStaysOnItsNode(t *testing.T) {
	var streamCount atomic.Int64
	runCodingCluster(t, func(c testCluster) {
		data := generateData(50 * codedBlockSize)
		c.putFile(0, "old", data)
		c.waitForConvergence()
		require.NotZero(c, streamCount.Swap(0))
		require.True(c, c.putFile(1, "new", data).Deduplicated)
		require.Zero(c, streamCount.Load())
	}, func(config *node.Config) { config.Transport = streamCounter{config.Transport, &streamCount} })
}

func TestLongBodyWithoutAHashIsCodedUnlessItsPrefixIsKnown(t *testing.T) {
	runLargeCluster(t, func(c testCluster) {
		data := make([]byte, (upload.MaxSpooledBlockCount+1)<<20)
		copy(data, generateData(1<<20))
		c.putFile(0, "new", data)
		require.Empty(c, c.lookUpEntry(data).Replicas)
		data[len(data)-1]++
		c.putFile(1, "predicted duplicate", data)
		require.Nil(c, c.lookUpEntry(data).Encoding)
	})
}

func TestSpooledDuplicateTakesItsMD5FromTheIndex(t *testing.T) {
	runCodingCluster(t, func(c testCluster) {
		data := generateData(100 * codedBlockSize) // in memory and in a file
		putWithMD5 := func(position int, data []byte) (hashedSize int) {
			var hashed bytes.Buffer
			request := newPut("file", data)
			request.MD5Writer, request.GetMD5 = &hashed, func() core.MD5 { return md5.Sum(hashed.Bytes()) }
			result, err := c.getVolume(position).Put(c.Context(), request)
			require.NoError(c, err)
			require.EqualValues(c, md5.Sum(data), result.File.MD5)
			return hashed.Len()
		}
		require.Equal(c, len(data), putWithMD5(0, data))
		require.Zero(c, putWithMD5(1, data))
		c.putFile(2, "without an MD5", data[1:])
		require.Equal(c, len(data)-1, putWithMD5(3, data[1:]))
	})
}

// Three zones need every host of the smallest zone. Replicas would add to the load that makes one late.
func TestCodedUploadKeepsALateHost(t *testing.T) {
	var nextDelay atomic.Int64
	runCodingCluster(t, func(c testCluster) {
		defer time.Sleep(time.Minute)
		isCodedWithDelay := func(size int, delay time.Duration) bool {
			data := generateData(size)
			_, err := c.getVolume(0).Put(c.Context(), newInterruptedPut(data, func() { nextDelay.Store(int64(delay)) }))
			require.NoError(c, err)
			return len(c.lookUpEntry(data).Replicas) == 0
		}
		require.True(c, isCodedWithDelay(100*codedBlockSize, 3*time.Second))
		require.False(c, isCodedWithDelay(101*codedBlockSize, 9*time.Second))
		require.True(c, isCodedWithDelay(102*codedBlockSize, 0), "the host has just been late, and answers again")
	}, assignThreeZones, delayBlobSyncs(func(config *node.Config) time.Duration {
		if config.Host != "host-2" {
			return 0
		}
		return time.Duration(nextDelay.Swap(0))
	}))
}

// S3's multipart uploads and the registry's chunked ones end with a concatenation.
func TestConcatenationOfCodedPartsIsCoded(t *testing.T) {
	runCodingCluster(t, func(c testCluster) {
		const firstSize = 30*codedBlockSize + 1
		data := generateData(50 * codedBlockSize)
		parts := []core.File{c.putFile(0, "first", data[:firstSize]).File, c.putFile(1, "second", data[firstSize:]).File}
		result, err := c.getVolume(2).Concatenate(c.Context(), volume.Target{Path: "whole"}, parts)
		require.NoError(c, err)
		require.EqualValues(c, md5.Sum(data), result.File.MD5)
		require.Empty(c, c.lookUpEntry(data).Replicas)
		c.requireContent(3, "whole", data)
	})
}
