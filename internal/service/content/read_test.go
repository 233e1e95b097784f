package content

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func (c *testCluster) verifyRanges(content core.Content, data []byte) {
	t, random := c.t, rand.New(c.random)
	for index := range 30 {
		offset := random.Int64N(content.Size)
		length := random.Int64N(content.Size-offset+1) >> (index % 20)
		reader, err := c.nodes[index%3].Open(t.Context(), content, offset, length, nil)
		require.NoError(t, err)
		require.NoError(t, iotest.TestReader(reader, data[offset:offset+length]))
		require.NoError(t, reader.Close())
	}
	_, err := c.nodes[0].Open(t.Context(), content, 1, content.Size, nil)
	require.ErrorIs(t, err, core.ErrInvalid)
}

func TestReadRanges(t *testing.T) {
	runWithEachSize(t, 3, func(_ *testing.T, c *testCluster, data []byte) { c.verifyRanges(c.saveData(data), data) })
}

func TestReadInProgressSurvives(t *testing.T) {
	for _, event := range []string{"kill", "pause", "delete"} {
		for _, readerIndex := range []int{0, 2} {
			t.Run(event, func(t *testing.T) {
				runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
					c.preferSecondNode()
					data := c.generateData(largeSize)
					content := c.saveData(data)
					reader, err := c.nodes[readerIndex].Open(t.Context(), content, 0, largeSize, nil)
					require.NoError(t, err)
					defer reader.Close()
					if event == "delete" {
						c.deleteContent(content)
						time.Sleep(10 * blobrpc.IdleTimeout)
					} else {
						hostFaults[event](c, c.nodes[0])
					}
					start := time.Now()
					actual, err := io.ReadAll(reader)
					require.NoError(t, err)
					require.Equal(t, data, actual)
					require.Less(t, time.Since(start), hedge.MaxDelay)
				})
			})
		}
	}
}

func TestReadRefreshesStaleLocations(t *testing.T) {
	runWithEachSize(t, 3, func(t *testing.T, c *testCluster, data []byte) {
		stale, current := c.saveData(data), c.saveData(data)
		c.deleteContent(stale)
		require.ErrorIs(t, c.nodes[2].verifyRead(stale), core.ErrContentMissing)
		openStale := func(err error) (io.ReadCloser, error) {
			return c.nodes[2].Open(t.Context(), stale, 0, stale.Size, func(context.Context) (core.Content, error) {
				return current, err
			})
		}
		_, err := openStale(core.ErrNotFound)
		require.ErrorIs(t, err, core.ErrNotFound)
		reader, err := openStale(nil)
		require.NoError(t, err)
		defer reader.Close()
		require.NoError(t, iotest.TestReader(reader, data))
	})
}

func TestCacheKeepsHotContentThroughScan(t *testing.T) {
	runWithEachSize(t, 2, func(t *testing.T, c *testCluster, data []byte) {
		hot, cold, node := c.saveData(data), c.saveData(c.generateData(3*testCacheBytes)), c.nodes[0]
		countDiskReads := func(content core.Content, readerCount int) int64 {
			node.readCount.Store(0)
			var group errgroup.Group
			for range readerCount {
				group.Go(func() error { return node.verifyRead(content) })
			}
			require.NoError(t, group.Wait())
			return node.readCount.Load()
		}
		concurrentCount := countDiskReads(hot, 20)
		countDiskReads(cold, 1)
		countDiskReads(cold, 1)
		require.Zero(t, countDiskReads(hot, 1))
		time.Sleep(9 * time.Minute)
		require.Positive(t, concurrentCount)
		require.Equal(t, concurrentCount, countDiskReads(hot, 1),
			"20 readers cost as much as one, and the blocks expire")
	})
}

func TestHotFileLargerThanCacheUsesOnlyAWindow(t *testing.T) {
	runWithCluster(t, 16, func(t *testing.T, c *testCluster) {
		content, maxSize := c.saveData(c.generateData(3*testCacheBytes)), int64(0)
		for _, node := range c.nodes {
			require.NoError(t, node.verifyRead(content))
			maxSize = max(maxSize, node.Cache.GetSize())
		}
		require.Positive(t, maxSize)
		require.Less(t, maxSize, int64(testCacheBytes/3))
	})
}

func TestPullStormSpreadsOverPeers(t *testing.T) {
	for _, version := range []core.ClusterVersion{core.Version4, core.Version5} {
		t.Run(fmt.Sprintf("replicas at version %d", version), func(t *testing.T) {
			runPullStorms(t, version, false, time.Microsecond, time.Second, time.Minute)
		})
		t.Run(fmt.Sprintf("fragments at version %d", version), func(t *testing.T) {
			runPullStorms(t, version, true, time.Microsecond, time.Second, time.Minute)
		})
	}
}

func runPullStorms(t *testing.T, version core.ClusterVersion, isCoded bool, windows ...time.Duration) {
	for _, window := range windows {
		runWithCluster(t, 100, func(t *testing.T, c *testCluster) {
			c.setVersion(version)
			content, random := c.saveData(c.generateData(largeSize)), rand.New(c.random)
			if isCoded {
				content = c.encodeContent(content, testScheme)
			}
			c.countSentBytes()
			c.network.SetFaults(rpctest.Faults{MinDelay: 200 * time.Microsecond, MaxDelay: 2 * time.Millisecond})
			var group errgroup.Group
			for index := range 500 {
				delay := time.Duration(random.Int64N(int64(window)))
				group.Go(func() error {
					time.Sleep(delay)
					return c.nodes[index%len(c.nodes)].verifyRead(content)
				})
			}
			require.NoError(t, group.Wait())
			var maxCopies, totalCopies float64
			for _, node := range c.nodes {
				copies := float64(node.sentBytes.Load()) / largeSize
				maxCopies, totalCopies = max(maxCopies, copies), totalCopies+copies
			}
			t.Logf("window %v: the busiest host sent %.1f of %.1f copies", window, maxCopies, totalCopies)
			require.LessOrEqual(t, maxCopies, 10.0)
		})
	}
}

func TestIsolatedReaderFailsWithinReadTimeout(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.preferSecondNode()
		content := c.saveData(c.generateData(largeSize))
		refreshLocations := func(ctx context.Context) (core.Content, error) {
			core.Sleep(ctx, 10*time.Second)
			return core.Content{}, core.ErrUnavailable
		}
		var readers []io.Reader
		for range 2 {
			reader, err := c.nodes[2].Open(t.Context(), content, 0, largeSize, refreshLocations)
			require.NoError(t, err)
			defer reader.Close()
			readers = append(readers, reader)
		}
		c.network.Pause(c.nodes[2].address)
		start := time.Now()
		var reads errgroup.Group
		for _, reader := range readers {
			reads.Go(func() error {
				_, err := io.Copy(io.Discard, reader)
				return err
			})
		}
		require.ErrorIs(t, reads.Wait(), core.ErrUnavailable)
		require.Less(t, time.Since(start), 15*time.Second)
	})
}

func TestSwappedAddressesDoNotMakeContentMissing(t *testing.T) {
	runWithEachSize(t, 3, func(t *testing.T, c *testCluster, data []byte) {
		c.preferSecondNode()
		content := c.saveData(data)
		c.UpdateMembers(func(index int, member *core.Member) {
			if index < 2 {
				member.Address = c.nodes[1-index].address
			}
		})
		err := c.nodes[2].verifyRead(content)
		require.ErrorIs(t, err, core.ErrUnavailable)
		require.NotErrorIs(t, err, core.ErrContentMissing)
	})
}
