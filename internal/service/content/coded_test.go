package content

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/download"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

var testScheme = core.Scheme{DataCount: 4, ParityCount: 3}

// listTargets puts fragment i on nodes[i+1], so that nodes[0] holds none.
func listTargets(scheme core.Scheme) (targets []core.NodeID) {
	for fragment := range scheme.CountBlobs() {
		targets = append(targets, core.NodeID(fragment+2))
	}
	return targets
}

// encodeContent returns source with only a new encoding, and deletes the old blobs.
func (c *testCluster) encodeContent(source core.Content, scheme core.Scheme) core.Content {
	c.t.Helper()
	encoding, _, err := c.nodes[len(c.nodes)-1].Encode(c.t.Context(), source, scheme, listTargets(scheme))
	require.NoError(c.t, err)
	c.deleteContent(source)
	return core.Content{Fingerprint: source.Fingerprint, Size: source.Size, Encoding: &encoding}
}

// getEncoder returns the host of the replica that the last byte of the fingerprint selects.
func (c *testCluster) getEncoder(content core.Content) *testNode {
	selector := int(content.Fingerprint[len(content.Fingerprint)-1])
	return c.nodes[content.Replicas[selector%len(content.Replicas)].Node-1]
}

func (c *testCluster) deleteFragment(content core.Content, fragment int) {
	c.deleteContent(core.Content{Fingerprint: content.Fingerprint, Replicas: content.Encoding.Fragments[fragment:][:1]})
}

func (c *testCluster) corruptFragment(content core.Content, fragment int, offset int64) {
	location := content.Encoding.Fragments[fragment]
	node := c.nodes[location.Node-1]
	position, err := node.Store.GetPosition(blob.Key{Fingerprint: content.Fingerprint, ID: location.Blob})
	require.NoError(c.t, err)
	node.corruptFiles(c.t, position.Offset+offset)
}

// countSentBytes returns the bytes that all nodes have sent on streams since the last call.
func (c *testCluster) countSentBytes() (total int64) {
	synctest.Wait()
	for _, node := range c.nodes {
		total += node.sentBytes.Swap(0)
	}
	return total
}

// listReadNodes returns the nodes with a nonzero readCount.
func (c *testCluster) listReadNodes() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.readCount.Load() == 0 })
}

func runWithCodedContent(t *testing.T, test func(t *testing.T, c *testCluster, content core.Content, data []byte)) {
	runWithEachSize(t, 10, func(t *testing.T, c *testCluster, data []byte) {
		c.nodes[0].Cache.Capacity = 0
		test(t, c, c.encodeContent(c.saveData(data), testScheme), data)
	})
}

var fragmentFaults = map[string]func(c *testCluster, content core.Content, fragment int){
	"kill":    func(c *testCluster, _ core.Content, fragment int) { hostFaults["kill"](c, c.nodes[fragment+1]) },
	"pause":   func(c *testCluster, _ core.Content, fragment int) { hostFaults["pause"](c, c.nodes[fragment+1]) },
	"corrupt": func(c *testCluster, content core.Content, fragment int) { c.corruptFragment(content, fragment, 60) },
	"delete":  (*testCluster).deleteFragment,
	"other encoding": func(c *testCluster, content core.Content, fragment int) {
		scheme := core.Scheme{DataCount: 3, ParityCount: 4}
		other, _, err := c.nodes[0].Encode(c.t.Context(), content, scheme, listTargets(scheme))
		require.NoError(c.t, err)
		content.Encoding.Fragments[fragment] = other.Fragments[fragment]
	},
}

func TestCodedRanges(t *testing.T) {
	runWithCodedContent(t, func(_ *testing.T, c *testCluster, content core.Content, data []byte) {
		c.verifyRanges(content, data)
		c.verifyRanges(c.encodeContent(content, core.Scheme{DataCount: 2, ParityCount: 2}), data)
	})
}

func TestCodedRangeReadsOnlyItsFragments(t *testing.T) {
	runWithCluster(t, 21, func(t *testing.T, c *testCluster) {
		content := c.encodeContent(c.saveData(c.generateData(largeSize)), core.Scheme{DataCount: 16, ParityCount: 4})
		for _, node := range c.nodes {
			node.readCount.Store(0)
		}
		reader, err := c.nodes[0].Open(t.Context(), content, 5*testBlockSize, testBlockSize, nil)
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		require.Len(t, c.listReadNodes(), 3, "two cells hold the block, and one the table")
	})
}

func TestCodedReadSurvivesParityCountFaults(t *testing.T) {
	for name, injectFault := range fragmentFaults {
		t.Run(name, func(t *testing.T) {
			runWithCodedContent(t, func(t *testing.T, c *testCluster, content core.Content, _ []byte) {
				for _, fragment := range []int{0, 3, 4} {
					injectFault(c, content, fragment)
				}
				start := time.Now()
				require.NoError(t, c.nodes[0].verifyRead(content))
				require.Less(t, time.Since(start), time.Second)
				time.Sleep(2 * download.StripeLifetime)
				injectFault(c, content, 1)
				expected := core.ErrContentMissing
				if hostFaults[name] != nil {
					expected = core.ErrUnavailable
				}
				require.ErrorIs(t, c.nodes[0].verifyRead(content), expected)
			})
		})
	}
}

func TestDegradedReadMovesEachByteOnce(t *testing.T) {
	runWithCluster(t, 21, func(t *testing.T, c *testCluster) {
		data := c.generateData(160 * testBlockSize)
		content := c.encodeContent(c.saveData(data), core.Scheme{DataCount: 16, ParityCount: 4})
		for fragment := range 4 {
			fragmentFaults["kill"](c, content, fragment)
		}
		c.countSentBytes()
		require.NoError(t, c.nodes[0].verifyRead(content))
		require.InEpsilon(t, len(data), c.countSentBytes(), 0.1)
	})
}

func TestCodedReadDecodesAroundASlowMember(t *testing.T) {
	runWithCodedContent(t, func(t *testing.T, c *testCluster, content core.Content, _ []byte) {
		c.UpdateMembers(func(index int, member *core.Member) { member.IsSlow = index == 2 })
		c.nodes[2].readCount.Store(0)
		require.NoError(t, c.nodes[0].verifyRead(content))
		require.Zero(t, c.nodes[2].readCount.Load())
	})
}

// A read loads the table in pages of 256 rows. A wrong row would make it read the block's cells again.
func TestCodedReadCrossesPagesOfItsTable(t *testing.T) {
	for _, version := range []core.ClusterVersion{core.Version4, core.Version5} {
		runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
			c.setVersion(version)
			content := c.encodeContent(c.saveData(c.generateData(513*testBlockSize)), testScheme)
			c.countSentBytes()
			require.NoError(t, c.nodes[0].verifyRead(content))
			require.Less(t, c.countSentBytes(), content.Encoding.StoredSize*21/20, "version %d", version)
		})
	}
}

func TestCodedReadReusesItsStreams(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		content := c.encodeContent(c.saveData(c.generateData(160*testBlockSize)), testScheme)
		time.Sleep(2 * blobrpc.PooledStreamLifetime)
		require.Zero(t, c.openStreamCount.Load())
		c.streamCount.Store(0)
		require.NoError(t, c.nodes[0].verifyRead(content))
		const maxStreamsPerHost = download.MaxReadaheadDepth
		require.LessOrEqual(t, int(c.streamCount.Load()), maxStreamsPerHost*testScheme.DataCount)
	})
}

func TestCodedBlockIsReadInOneRoundTrip(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		content := c.encodeContent(c.saveData(c.generateData(testBlockSize/2)), testScheme)
		time.Sleep(2 * blobrpc.PooledStreamLifetime)
		c.streamCount.Store(0)
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		start := time.Now()
		require.NoError(t, c.nodes[0].verifyRead(content))
		require.Less(t, time.Since(start), 3*time.Millisecond)
		require.Zero(t, c.streamCount.Load())
	})
}

func TestReadMarksCorruptFragment(t *testing.T) {
	// The offsets are relative to the table: the last block, the offset of the first block, and its proof.
	for _, offset := range []int64{-40, 0, 8} {
		runWithCodedContent(t, func(t *testing.T, c *testCluster, content core.Content, _ []byte) {
			if offset >= 0 && content.Size <= testBlockSize {
				return // A read of the only block skips the table.
			}
			fragment := c.corruptStream(content, content.Size+offset)
			require.NoError(t, c.nodes[0].verifyRead(content))
			require.EqualValues(t, 1, c.nodes[fragment+1].Store.GetUsage().CorruptCount)
			require.EqualValues(t, 1, c.sumUsage().CorruptCount)
		})
	}
}

// corruptStream damages the stream of content at offset, and returns the fragment that holds it.
func (c *testCluster) corruptStream(content core.Content, offset int64) (fragment int) {
	layout := erasure.NewLayout(content.Encoding, testBlockSize)
	extent := layout.MapRange(erasure.Range{Offset: offset, Length: 1})[0]
	c.corruptFragment(content, extent.Fragment, extent.Stripe*testBlockSize+int64(layout.GetHeaderSize()+extent.Offset))
	return extent.Fragment
}

func TestCodedReadSurvivesDeletionAndReleasesItsLeases(t *testing.T) {
	runWithCodedContent(t, func(t *testing.T, c *testCluster, content core.Content, data []byte) {
		reader, err := c.nodes[0].Open(t.Context(), content, 0, content.Size, nil)
		require.NoError(t, err)
		c.deleteContent(content)
		time.Sleep(10 * blobrpc.IdleTimeout)
		require.NoError(t, iotest.TestReader(reader, data))
		require.NoError(t, reader.Close())
		time.Sleep(time.Second)
		require.ErrorIs(t, c.nodes[0].verifyRead(content), core.ErrContentMissing)
	})
}

func TestPinnedFragmentsOutlastARefresh(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		data := c.generateData(largeSize)
		content := c.encodeContent(c.saveData(data), testScheme)
		var recoded core.Content
		var isRefreshed atomic.Bool
		reader, err := c.nodes[0].Open(t.Context(), content, 0, content.Size,
			func(context.Context) (core.Content, error) {
				isRefreshed.Store(true)
				c.network.Resume(c.nodes[0].address)
				return recoded, nil
			})
		require.NoError(t, err)
		defer reader.Close()
		recoded = c.encodeContent(content, testScheme)
		c.deleteContent(recoded)
		time.Sleep(2 * blobrpc.IdleTimeout)
		c.network.Pause(c.nodes[0].address)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, data, actual)
		require.True(t, isRefreshed.Load())
	})
}

func TestReadContinuesFromFragmentsAfterItsReplicaFails(t *testing.T) {
	for _, event := range []string{"kill", "pause"} {
		runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
			data := c.generateData(4 * largeSize)
			replicated := c.saveData(data)
			var coded core.Content
			refreshLocations := func(context.Context) (core.Content, error) { return coded, nil }
			replicated.Replicas = replicated.Replicas[:1]
			reader, err := c.nodes[9].Open(t.Context(), replicated, 0, replicated.Size, refreshLocations)
			require.NoError(t, err)
			defer reader.Close()
			coded = c.encodeContent(replicated, testScheme)
			hostFaults[event](c, c.nodes[0])
			start := time.Now()
			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, data, actual)
			require.Less(t, time.Since(start), download.ReadTimeout)
		})
	}
}

func TestReadFollowsHealedContentIntoItsNewEncoding(t *testing.T) {
	runWithCodedContent(t, func(t *testing.T, c *testCluster, damaged core.Content, data []byte) {
		for fragment := range testScheme.ParityCount + 1 {
			fragmentFaults["corrupt"](c, damaged, fragment)
		}
		healed := c.saveData(data)
		versions := []core.Content{healed, c.encodeContent(healed, testScheme)}
		lookupCount := 0
		reader, err := c.nodes[0].Open(t.Context(), damaged, 0, damaged.Size,
			func(context.Context) (core.Content, error) {
				lookupCount++
				return versions[min(lookupCount, len(versions))-1], nil
			})
		require.NoError(t, err)
		defer reader.Close()
		require.NoError(t, iotest.TestReader(reader, data))
	})
}

func TestReplicateFromFragments(t *testing.T) {
	runWithCodedContent(t, func(t *testing.T, c *testCluster, content core.Content, data []byte) {
		c.deleteFragment(content, 0)
		location, _, err := c.nodes[0].Replicate(t.Context(), content, nil)
		require.NoError(t, err)
		c.requireReplica(location, data)
	})
}

func TestRebuild(t *testing.T) {
	for name, injectFault := range fragmentFaults {
		t.Run(name, func(t *testing.T) {
			runWithCodedContent(t, func(t *testing.T, c *testCluster, content core.Content, _ []byte) {
				injectFault(c, content, 1)
				injectFault(c, content, 6)
				rebuilt, _, err := c.nodes[0].Rebuild(t.Context(), content, map[int]core.NodeID{1: 9, 6: 10}, 0)
				require.NoError(t, err)
				content.Encoding.Fragments[1], content.Encoding.Fragments[6] = rebuilt[1], rebuilt[6]
				for _, fragment := range []int{0, 2, 3} {
					c.deleteFragment(content, fragment)
				}
				require.NoError(t, c.nodes[0].verifyRead(content))
				time.Sleep(time.Second) // A late attempt of the read would keep the deleted fragment open.
				c.deleteFragment(content, 4)
				_, _, err = c.nodes[0].Rebuild(t.Context(), content, map[int]core.NodeID{0: 1}, 0)
				require.ErrorIs(t, err, core.ErrContentMissing)
			})
		})
	}
}

func TestRebuildRunsOnASourceIfItsTargetIsBusy(t *testing.T) {
	runWithCodedContent(t, func(t *testing.T, c *testCluster, content core.Content, _ []byte) {
		director, target := c.nodes[0], c.nodes[8]
		c.UpdateMembers(func(index int, member *core.Member) {
			if index == 1 || index == 2 {
				member.Liveness = core.Dead
			}
		})
		rebuildFragment := func(index int) (location core.Location, duration time.Duration) {
			start := time.Now()
			rebuilt, _, err := director.Rebuild(t.Context(), content, map[int]core.NodeID{index: target.Self}, 0)
			assert.NoError(t, err)
			return rebuilt[index], time.Since(start)
		}
		// Only a job on the target takes a second or more.
		target.Pacers.Repairs.Policy = newFixedPolicy(float64(content.Size) / 2)
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		var first sync.WaitGroup
		first.Go(func() {
			_, duration := rebuildFragment(1)
			assert.Greater(t, duration, time.Second)
		})
		synctest.Wait()
		rebuilt, duration := rebuildFragment(0)
		first.Wait()
		content.Encoding.Fragments[0] = rebuilt
		require.Less(t, duration, time.Second)

		require.Equal(t, target.Self, content.Encoding.Fragments[0].Node)
		for fragment := range testScheme.ParityCount {
			c.deleteFragment(content, fragment+1)
		}
		require.NoError(t, director.verifyRead(content))
		time.Sleep(time.Second)
	})
}

func TestRebuildCopiesAReadableFragment(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		content := c.encodeContent(c.saveData(c.generateData(largeSize)), testScheme)
		c.countSentBytes()
		_, _, err := c.nodes[0].Rebuild(t.Context(), content, map[int]core.NodeID{5: 9}, 0)
		require.NoError(t, err)
		require.InEpsilon(t, largeSize/testScheme.DataCount, c.countSentBytes(), 0.1)
	})
}

func TestNodeWithTwoFragmentsServesBoth(t *testing.T) {
	runWithCodedContent(t, func(t *testing.T, c *testCluster, content core.Content, _ []byte) {
		fragments := content.Encoding.Fragments
		moved, _, err := c.nodes[0].Rebuild(t.Context(), content, map[int]core.NodeID{5: fragments[1].Node}, 0)
		require.NoError(t, err)
		fragments[5] = moved[5]
		for _, fragment := range []int{0, 2, 4} {
			c.deleteFragment(content, fragment)
		}
		require.NoError(t, c.nodes[0].verifyRead(content))
		_, _, err = c.nodes[0].Rebuild(t.Context(), content, map[int]core.NodeID{5: 9}, 0)
		require.NoError(t, err)
	})
}

func TestFailedTargetIsNoLossAndLeavesNoUpload(t *testing.T) {
	for name, injectFault := range hostFaults {
		for _, delay := range []time.Duration{0, 100 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " after ", delay), func(t *testing.T) {
				runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
					c.preferSecondNode()
					content := c.saveData(c.generateData(largeSize))
					c.getEncoder(content).Pacers.Encodings.Policy = newFixedPolicy(4 * largeSize)
					time.AfterFunc(delay, func() { injectFault(c, c.nodes[4]) })
					synctest.Wait()
					_, _, err := c.nodes[0].Encode(t.Context(), content, testScheme, listTargets(testScheme))
					require.Error(t, err)
					require.False(t, core.IsLost(err), "%v", err)
					time.Sleep(2 * blobrpc.IdleTimeout)
					require.Zero(t, c.sumUsage().UploadCount)
				})
			})
		}
	}
}

func TestShortCodedReadOpensOneStreamForEachHost(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		content := c.encodeContent(c.saveData(c.generateData(7*testBlockSize)), testScheme)
		time.Sleep(2 * blobrpc.PooledStreamLifetime)
		c.streamCount.Store(0)
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		start := time.Now()
		reader, err := c.nodes[0].Open(t.Context(), content, 0, content.Size, nil)
		require.NoError(t, err)
		defer reader.Close()
		_, err = io.Copy(io.Discard, reader)
		require.NoError(t, err)
		require.Less(t, time.Since(start), 9*time.Millisecond, "the table is read beside the leases")
		require.EqualValues(t, testScheme.DataCount, c.streamCount.Load())
	})
}

func TestReadSendsNoRequestForAPlaceholder(t *testing.T) {
	runWithCodedContent(t, func(t *testing.T, c *testCluster, content core.Content, _ []byte) {
		content.Encoding.Fragments[0] = core.NewPlaceholder(c.nodes[1].Self)
		c.network.Pause(c.nodes[1].address)
		start := time.Now()
		require.NoError(t, c.nodes[0].verifyRead(content))
		require.Less(t, time.Since(start), hedge.MinDelay)
	})
}
