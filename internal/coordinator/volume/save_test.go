package volume_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// slowReader takes one second for each MiB.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer[:min(len(buffer), 64<<10)])
	time.Sleep(time.Duration(count) * time.Second >> 20)
	return count, err
}

func TestConcurrentSavesShareOneEntry(t *testing.T) {
	for name, test := range map[string]struct {
		size, expectedUploadCount int
		isDeclared                bool
	}{"declared hash": {6 << 20, 1, true}, "unknown hash": {1000, 120, false}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c testCluster) {
				data := generateData(test.size)
				fingerprint := sha256.Sum256(data)
				var savers errgroup.Group
				var uploadCount atomic.Int64
				for index := range 120 {
					savers.Go(func() error {
						body, request := bytes.NewReader(data), newPut(core.Path(fmt.Sprint(index)), data)
						if request.Body = (slowReader{body}); test.isDeclared {
							request.Fingerprint, request.MaySkipBody = fingerprint, true
						}
						_, err := c.getVolume(index).Put(c.Context(), request)
						if body.Len() < len(data) {
							uploadCount.Add(1)
						}
						return err
					})
				}
				require.NoError(c, savers.Wait())
				require.EqualValues(c, test.expectedUploadCount, uploadCount.Load())
				require.EqualValues(c, 3, c.waitForConvergence().BlobCount)
				for index := range 21 {
					c.deleteFile(core.Path(fmt.Sprint(index)))
				}
				require.EqualValues(c, 2, c.waitForConvergence().BlobCount)
			})
		})
	}
}

func TestRejectedSaveLeavesNothing(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(2 << 20)
		for expected, corrupt := range map[error]func(*volume.PutRequest){
			core.ErrHashMismatch: func(r *volume.PutRequest) { r.Fingerprint[0] = 1 },
			core.ErrSizeMismatch: func(r *volume.PutRequest) { r.Size++ },
			core.ErrTooLarge:     func(r *volume.PutRequest) { r.Size = core.MaxFileSize + 1 },
			core.ErrInvalidPath:  func(r *volume.PutRequest) { r.Path = "a\x00" },
			core.ErrInvalid:      func(r *volume.PutRequest) { r.Attributes.ContentType = strings.Repeat("x", 9000) },
			core.ErrPrecondition: func(r *volume.PutRequest) { r.Precondition.MustExist = true },
			core.ErrKeyExpired: func(r *volume.PutRequest) {
				r.Idempotency = volume.Idempotency{Key: "k", Expires: 1}
			},
			iotest.ErrTimeout: func(r *volume.PutRequest) {
				r.Body = io.MultiReader(r.Body, iotest.ErrReader(iotest.ErrTimeout))
			},
		} {
			request := newPut("a", data)
			corrupt(&request)
			_, err := c.getVolume(0).Put(c.Context(), request)
			require.ErrorIs(c, err, expected)
		}
		report := c.waitForConvergence()
		require.Zero(c, report.LinkCount+report.BlobCount)
	})
}

func TestRetriedSaveDoesNotApplyAgain(t *testing.T) {
	runCluster(t, func(c testCluster) {
		idempotency := volume.Idempotency{Key: "key", Expires: core.NewTimestamp(time.Now().Add(time.Hour))}
		putWithKey := func(index int, data string) error {
			request := newPut("a", []byte(data))
			request.Idempotency, request.Precondition.MustNotExist = idempotency, true
			_, err := c.getVolume(index).Put(c.Context(), request)
			return err
		}
		require.NoError(c, putWithKey(0, "first"))
		c.putFile(0, "a", []byte("second"))
		require.NoError(c, putWithKey(1, "first"))
		require.ErrorIs(c, putWithKey(2, "other"), core.ErrInvalid)
		c.requireContent(3, "a", []byte("second"))
		require.EqualValues(c, 1, c.waitForConvergence().RefCount)
	})
}

func TestCachedLocationDoesNotSkipBytes(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		for index := range c.Nodes {
			c.putFile(index, "a", data)
		}
		c.deleteFile("a")
		c.waitForConvergence()
		_, err := c.getVolume(0).Link(c.Context(), newLink("a", data))
		require.ErrorIs(c, err, core.ErrContentMissing)
		require.False(c, c.putFile(1, "a", data).Deduplicated)
		c.requireContent(2, "a", data)
	})
}

func TestLinkRepairsBeforeItAcknowledges(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		c.putFile(3, "a", data)
		c.StopNode(3)
		_, err := c.getVolume(0).Link(c.Context(), newLink("b", data))
		require.NoError(c, err)
		holders := slices.DeleteFunc(slices.Clone(c.Nodes[:3]), func(n *node.Node) bool {
			return n.Blobs.GetUsage().BlobCount == 0
		})
		require.Len(c, holders, 2)
	})
}

type callDelayer struct {
	rpc.Transport
	method string
	delay  time.Duration
}

func (d callDelayer) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if bytes.Contains(request, []byte(d.method)) {
		core.Sleep(ctx, d.delay)
	}
	return d.Transport.Call(ctx, address, request)
}

func TestDuplicateIsStoredAgainOnlyAfterTheProbeTimeout(t *testing.T) {
	for delay, isDeduplicated := range map[time.Duration]bool{
		1400 * time.Millisecond: true, 1600 * time.Millisecond: false,
	} {
		runCluster(t, func(c testCluster) {
			data := generateData(100)
			c.putFile(0, "a", data)
			require.Equal(c, isDeduplicated, c.putFile(0, "b", data).Deduplicated)
			require.EqualValues(c, 2, c.waitForConvergence().BlobCount)
			c.requireContent(1, "a", data)
		}, func(config *node.Config) { config.Transport = callDelayer{config.Transport, "content.Probe", delay} })
	}
}

func (c testCluster) deleteFirstBlobs() {
	for _, n := range c.Nodes {
		infos, err := n.Blobs.Scan(blob.Key{}, 1)
		require.NoError(c, err)
		for _, info := range infos {
			require.NoError(c, n.Blobs.Delete([]blob.Key{info.Key}))
		}
	}
}

func TestFailedRepairOfReplacedReplicasIsNotAMiss(t *testing.T) {
	runCluster(t, func(c testCluster) {
		time.Sleep(2 * time.Minute) // A leader that moves would delay the upload past the repair.
		data := generateData(100)
		c.putFile(0, "a", data)
		c.deleteFirstBlobs()
		var linker errgroup.Group
		linker.Go(func() error {
			_, err := c.getVolume(1).Link(c.Context(), newLink("b", data))
			return err
		})
		time.Sleep(100 * time.Millisecond) // The link's repair now waits for the lost replicas.
		require.False(c, c.putFile(2, "c", data).Deduplicated)
		require.NoError(c, linker.Wait())
	}, func(config *node.Config) {
		config.Transport = callDelayer{config.Transport, "content.GetBlock", 400 * time.Millisecond}
	})
}

func TestDuplicateUploadHealsLostContent(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		c.putFile(0, "a", data)
		c.deleteFirstBlobs()
		_, _, err := c.getVolume(1).Get(c.Context(), "a", nil)
		require.ErrorIs(c, err, core.ErrCorrupt)
		_, err = c.getVolume(1).Link(c.Context(), newLink("b", data))
		require.ErrorIs(c, err, core.ErrContentMissing)
		c.putFile(1, "b", data)
		c.requireContent(2, "a", data)
		require.EqualValues(c, 2, c.waitForConvergence().BlobCount)
	})
}

func TestSlowSmallSaveRenewsNoClaim(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(900 << 10)
		request, link := newPut("slow", data), newLink("other", data)
		request.Body, request.Fingerprint, link.Claimant = slowReader{request.Body}, link.Fingerprint, "other"
		var saver errgroup.Group
		saver.Go(func() error {
			_, err := c.getVolume(0).Put(c.Context(), request)
			return err
		})
		time.Sleep(600 * time.Millisecond)
		_, err := c.getVolume(1).Link(c.Context(), link)
		require.NoError(c, saver.Wait())
		require.ErrorIs(c, err, core.ErrContentMissing, "the link waited for a claim")
	})
}

func TestOneLateClockDoesNotAgeNewFiles(t *testing.T) {
	var lateAddress atomic.Value
	runCluster(t, func(c testCluster) {
		for _, address := range c.Addresses {
			lateAddress.Store(address)
			time.Sleep(5 * time.Second)
			require.WithinDuration(t, time.Now(), c.putFile(0, "file", nil).File.Modified.Time(), 5*time.Second)
		}
	}, func(config *node.Config) {
		config.Clock = func() time.Time {
			if lateAddress.Load() == config.Address {
				return time.Now().AddDate(-1, 0, 0)
			}
			return time.Now()
		}
	})
}
