package content

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// storm reads one coded content through the nodes that hold none of its fragments.
type storm struct {
	*testCluster
	content core.Content
	data    []byte
	readers []*testNode
}

func runWithStorm(t *testing.T, readerCount, size int, test func(*testing.T, *storm)) {
	firstReader := testScheme.CountBlobs() + 1
	runWithCluster(t, firstReader+readerCount, func(t *testing.T, c *testCluster) {
		s := &storm{testCluster: c, data: c.generateCompressibleData(size), readers: c.nodes[firstReader:]}
		s.content = c.encodeContent(c.saveData(s.data), testScheme)
		c.countSentBytes()
		c.network.SetFaults(rpctest.Faults{MinDelay: 200 * time.Microsecond, MaxDelay: 2 * time.Millisecond})
		test(t, s)
	})
}

// readSlowly pauses after each block, and compares all bytes.
func (s *storm) readSlowly(node *testNode, pause time.Duration) error {
	reader, err := node.Open(s.t.Context(), s.content, 0, s.content.Size, nil)
	if err != nil {
		return err
	}
	defer reader.Close()
	actual := make([]byte, testBlockSize)
	for expected := range slices.Chunk(s.data, testBlockSize) {
		if _, err := io.ReadFull(reader, actual[:len(expected)]); err != nil {
			return err
		}
		if !bytes.Equal(expected, actual[:len(expected)]) {
			return fmt.Errorf("node %s returned wrong bytes", node.Self)
		}
		time.Sleep(pause)
	}
	return nil
}

// startReads starts one read on each of nodes in turn, which gives them that order in the tree.
func (s *storm) startReads(group *errgroup.Group, nodes []*testNode, pause time.Duration) {
	for _, node := range nodes {
		group.Go(func() error { return s.readSlowly(node, pause) })
		time.Sleep(10 * time.Millisecond)
	}
}

// startRoot makes the first reader the root of the tree, by the reads that precede a tree.
func (s *storm) startRoot() (root *testNode) {
	for range 5 {
		reader, err := s.readers[0].Open(s.t.Context(), s.content, 0, s.content.Size, nil)
		require.NoError(s.t, err)
		require.NoError(s.t, reader.Close())
		time.Sleep(10 * time.Millisecond)
	}
	s.countSentBytes()
	return s.readers[0]
}

// measureCopies returns the copies of the content that all nodes have sent, and that the busiest has.
func (s *storm) measureCopies() (total, highest float64) {
	for _, node := range s.nodes {
		copies := float64(node.sentBytes.Load()) / float64(s.content.Encoding.StoredSize)
		total, highest = total+copies, max(highest, copies)
	}
	s.t.Logf("the busiest node sent %.1f of %.1f copies", highest, total)
	return total, highest
}

func TestStormBeyondTheCacheCrossesTheNetworkOncePerNode(t *testing.T) {
	const readerCount = 16
	runWithStorm(t, readerCount, 4*testCacheBytes, func(t *testing.T, s *storm) {
		var group errgroup.Group
		random := rand.New(s.random)
		for range 3 {
			for _, node := range s.readers {
				delay, pause := random.Int64N(int64(20*time.Second)), random.Int64N(int64(20*time.Millisecond))
				group.Go(func() error {
					time.Sleep(time.Duration(delay))
					return s.readSlowly(node, time.Duration(pause))
				})
			}
		}
		require.NoError(t, group.Wait())
		total, highest := s.measureCopies()
		require.Less(t, total, readerCount+4.5, "four reads precede the tree")
		require.Less(t, highest, 2.2)
		require.Zero(t, s.sumUsage().UploadCount, "a spill is no upload")
	})
}

func TestStormSurvivesAFullDiskOfARelay(t *testing.T) {
	runWithStorm(t, 6, 4*testCacheBytes, func(t *testing.T, s *storm) {
		root := s.startRoot()
		root.fillDisk()
		require.NoError(t, s.readSlowly(root, 0))
		var group errgroup.Group
		s.startReads(&group, s.readers[1:], 0)
		require.NoError(t, group.Wait())
		total, _ := s.measureCopies()
		require.Less(t, total, 6.5)
	})
}

// faultyHandler passes each frame of at least a quarter of a block that it sends to onBlock.
type faultyHandler struct {
	rpc.Handler
	onBlock func(payload []byte) []byte
}

func (h faultyHandler) ServeStream(ctx context.Context, stream rpc.FrameStream) {
	h.Handler.ServeStream(ctx, faultyStream{stream, h.onBlock})
}

type faultyStream struct {
	rpc.FrameStream
	onBlock func(payload []byte) []byte
}

func (s faultyStream) SendFrame(kind byte, payload []byte) error {
	if len(payload) >= testBlockSize/4 {
		payload = s.onBlock(payload)
	}
	return s.FrameStream.SendFrame(kind, payload)
}

func TestFaultyRelayCostsOnlyTime(t *testing.T) {
	faults := map[string]func(s *storm, relay *testNode, payload []byte) []byte{
		"kill": func(s *storm, relay *testNode, payload []byte) []byte {
			hostFaults["kill"](s.testCluster, relay)
			return payload
		},
		"pause": func(s *storm, relay *testNode, payload []byte) []byte {
			hostFaults["pause"](s.testCluster, relay)
			return payload
		},
		"slow": func(_ *storm, _ *testNode, payload []byte) []byte {
			time.Sleep(time.Second)
			return payload
		},
		"corrupt": func(_ *storm, _ *testNode, payload []byte) []byte {
			payload = slices.Clone(payload)
			payload[10] ^= 1
			return payload
		},
	}
	for name, injectFault := range faults {
		for position, role := range []string{"root", "inner node"} {
			t.Run(name+"/"+role, func(t *testing.T) {
				const readerCount = 15
				runWithStorm(t, readerCount, 3*testCacheBytes, func(t *testing.T, s *storm) {
					relay := s.readers[position]
					var blockCount atomic.Int64
					s.network.Attach(relay.address, faultyHandler{relay.Endpoint, func(payload []byte) []byte {
						if blockCount.Add(1) > 40 {
							return injectFault(s, relay, payload)
						}
						return payload
					}})
					s.startRoot()
					var relayRead, others errgroup.Group
					start := time.Now()
					s.startReads(&relayRead, s.readers[:position+1], time.Millisecond)
					s.startReads(&others, s.readers[position+1:], time.Millisecond)
					require.NoError(t, others.Wait())
					t.Logf("the reads took %v", time.Since(start))
					require.Less(t, time.Since(start), 5*time.Second)
					require.Greater(t, blockCount.Load(), int64(40))
					total, highest := s.measureCopies()
					require.Less(t, total, readerCount+2.0)
					require.Less(t, highest, 4.5)
					_ = relayRead.Wait() // It fails if its node is cut off.
				})
			})
		}
	}
}

func TestRangesOfOneClientUseNoTree(t *testing.T) {
	runWithStorm(t, 8, 64*testBlockSize, func(t *testing.T, s *storm) {
		const rangeSize = 4 * testBlockSize
		for offset := int64(0); offset < s.content.Size; offset += rangeSize {
			node := s.readers[offset/rangeSize%8]
			reader, err := node.Open(t.Context(), s.content, offset, rangeSize, nil)
			require.NoError(t, err)
			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, s.data[offset:][:rangeSize], actual)
			require.NoError(t, reader.Close())
			require.Zero(t, node.Cache.GetSize())
		}
	})
}

func TestConcurrentReadsShareTheirLeasesUntilTheLastEnds(t *testing.T) {
	runWithStorm(t, 2, largeSize, func(t *testing.T, s *storm) {
		node := s.readers[0]
		node.Cache.Capacity = 0
		first, err := node.Open(t.Context(), s.content, 0, s.content.Size, nil)
		require.NoError(t, err)
		s.deleteContent(s.content)
		second, err := node.Open(t.Context(), s.content, 0, s.content.Size, nil)
		require.NoError(t, err)
		require.NoError(t, first.Close())
		time.Sleep(3 * blobrpc.IdleTimeout)
		actual, err := io.ReadAll(second)
		require.NoError(t, err)
		require.Equal(t, s.data, actual)
		require.NoError(t, second.Close())
		time.Sleep(time.Second)
		require.ErrorIs(t, node.verifyRead(s.content), core.ErrContentMissing)
	})
}
