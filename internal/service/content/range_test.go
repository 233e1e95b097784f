package content

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// shortRangeSize is to testBlockSize what 4 KiB are to the default.
const shortRangeSize = testBlockSize / 256

type responseCounter struct {
	rpc.Handler
	sentBytes *atomic.Int64
}

func (h responseCounter) ServeCall(ctx context.Context, request []byte) []byte {
	response := h.Handler.ServeCall(ctx, request)
	h.sentBytes.Add(int64(len(response)))
	return response
}

// countResponses makes countSentBytes include the responses to calls.
func (c *testCluster) countResponses() {
	for _, node := range c.nodes {
		c.network.Attach(node.address, responseCounter{countingHandler{node.Endpoint, c, &node.sentBytes}, &node.sentBytes})
	}
	c.countSentBytes()
}

// requireShortRange reads through the last node, which holds no blob.
func (c *testCluster) requireShortRange(content core.Content, data []byte, offset int64) {
	c.t.Helper()
	length := min(shortRangeSize, content.Size-offset)
	reader, err := c.nodes[len(c.nodes)-1].Open(c.t.Context(), content, offset, length, nil)
	require.NoError(c.t, err)
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(c.t, err)
	require.Equal(c.t, data[offset:][:length], actual, "offset %d", offset)
}

// runWithEachStoredForm covers the three ways to read a short range: slices, and the host of a replica or a fragment.
func runWithEachStoredForm(t *testing.T, test func(t *testing.T, c *testCluster, content core.Content, data []byte)) {
	for _, form := range []string{"replicas", "format 1", "format 2"} {
		for _, isCompressible := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isCompressible=%t", form, isCompressible), func(t *testing.T) {
				runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
					data := c.generateData(largeSize)
					if isCompressible {
						data = c.generateCompressibleData(largeSize)
					}
					c.UpdateMembers(func(index int, member *core.Member) { member.FreeBytes >>= 60 * (index / 9) })
					if form == "format 1" {
						c.setVersion(core.Version4)
					}
					content := c.saveData(data)
					if form != "replicas" {
						content = c.encodeContent(content, testScheme)
					}
					c.setVersion(core.Version5)
					require.NotContains(t, core.ListNodes(content.ListLocations()), c.nodes[9].Self)
					test(t, c, content, data)
				})
			})
		}
	}
}

func TestShortRangeMovesAFractionOfItsBlock(t *testing.T) {
	runWithEachStoredForm(t, func(t *testing.T, c *testCluster, content core.Content, data []byte) {
		const rangeCount = 40
		c.countResponses()
		random := rand.New(c.random)
		for index := range int64(rangeCount) {
			c.requireShortRange(content, data, index*testBlockSize+random.Int64N(testBlockSize))
		}
		// The table, and the headers of cells and messages, are large beside the blocks of a test.
		require.Less(t, c.countSentBytes()/rangeCount, int64(testBlockSize/3))
	})
}

func TestShortRangesAtTheEndsOfBlocks(t *testing.T) {
	runWithEachStoredForm(t, func(_ *testing.T, c *testCluster, content core.Content, data []byte) {
		for _, end := range []int64{shortRangeSize, testBlockSize, 4 * testBlockSize, 40 * testBlockSize, largeSize} {
			for _, distance := range []int64{shortRangeSize, shortRangeSize - 1, 1} {
				c.requireShortRange(content, data, end-distance)
			}
		}
	})
}

func TestShortRangeSurvivesAFailedHost(t *testing.T) {
	for _, fault := range []string{"kill", "pause"} {
		runWithEachStoredForm(t, func(t *testing.T, c *testCluster, content core.Content, data []byte) {
			hostFaults[fault](c, c.nodes[content.ListLocations()[0].Node-1])
			for index := range int64(8) {
				start := time.Now()
				c.requireShortRange(content, data, index*testBlockSize+100)
				require.Less(t, time.Since(start), time.Second)
			}
		})
	}
}

func TestShortRangeFindsDamage(t *testing.T) {
	const damagedOffset = 5*testBlockSize + 1000
	for name, streamOffset := range map[string]int64{
		"slice":    damagedOffset,
		"checksum": largeSize + 5*(8+blob.DescriptorSize) + 8 + blob.MaxProofSize + 1000/(testBlockSize/32)*4,
		"offset":   largeSize + 5*(8+blob.DescriptorSize) + 6,
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
				data := c.generateData(largeSize)
				content := c.encodeContent(c.saveData(data), testScheme)
				c.corruptStream(content, streamOffset)
				c.requireShortRange(content, data, damagedOffset)
				if name != "checksum" { // The read of the block needs no checksum of a slice, so only a scrub finds that.
					require.EqualValues(t, 1, c.sumUsage().CorruptCount)
				}
			})
		})
	}
}

func TestShortRangeRefusesTheEncodingOfOtherContent(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		other := c.encodeContent(c.saveData(c.generateData(largeSize)), testScheme)
		content := core.Content{Fingerprint: core.Fingerprint{1}, Size: other.Size, Encoding: other.Encoding}
		for index, location := range other.Encoding.Fragments { // Each host stores an intact fragment under the wrong key.
			store := c.nodes[location.Node-1].Store
			source, err := store.OpenReader(blob.Key{Fingerprint: other.Fingerprint, ID: location.Blob})
			require.NoError(t, err)
			writer, hasher := store.CreateResidentWriter(), blob.NewFragmentHasher(true)
			for block := range source.Layout().CountBlocks() {
				cell := make([]byte, source.Layout().GetDataSize(block))
				require.NoError(t, source.ReadFragmentAt(cell, block*testBlockSize))
				require.NoError(t, writer.AppendStoredBlock(blob.NewRawBlock(cell), hasher.HashCell(cell)))
			}
			key := blob.Key{Fingerprint: content.Fingerprint, ID: content.Encoding.Fragments[index].Blob}
			_, err = writer.SealFragment(key, hasher.GetDigest(), source.Layout().Size)
			require.NoError(t, err)
			require.NoError(t, writer.Close())
			source.Close()
		}
		_, err := c.nodes[9].Open(t.Context(), content, 5*testBlockSize, shortRangeSize, nil)
		require.ErrorIs(t, err, core.ErrCorrupt)
	})
}

func TestRepeatedShortRangesCacheTheirBlock(t *testing.T) {
	runWithEachStoredForm(t, func(t *testing.T, c *testCluster, content core.Content, data []byte) {
		for offset := range int64(20) {
			c.requireShortRange(content, data, offset)
		}
		c.countResponses()
		c.requireShortRange(content, data, 2000)
		require.Zero(t, c.countSentBytes())
	})
}
