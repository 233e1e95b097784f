package erasure

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

const testCellSize = 256

// codedContent is some blocks and their stripes.
type codedContent struct {
	*Code
	recordingSink
	blocks [][]byte
}

type recordingSink struct {
	verifiedBlocks [][]byte
	stripes        [][][]byte
}

func (*recordingSink) Allocate(size int) []byte { return bytes.Repeat([]byte{0xEE}, size) }

func (s *recordingSink) VerifyBlock(_ int64, encoded []byte) error {
	s.verifiedBlocks = append(s.verifiedBlocks, slices.Clone(encoded))
	return nil
}

func (s *recordingSink) WriteStripe(cells [][]byte) error {
	s.stripes = append(s.stripes, cloneCells(cells))
	return nil
}

type discardingSink struct{ recordingSink }

func (*discardingSink) VerifyBlock(int64, []byte) error { return nil }
func (*discardingSink) WriteStripe([][]byte) error      { return nil }

func cloneCells(cells [][]byte) (cloned [][]byte) {
	for _, cell := range cells {
		cloned = append(cloned, slices.Clone(cell))
	}
	return cloned
}

func encodeBlocks(t *testing.T, id byte, scheme core.Scheme, blockCount int) *codedContent {
	c, source := &codedContent{}, rand.NewChaCha8([32]byte{})
	layout := Layout{Scheme: scheme, ID: core.EncodingID{id}, CellSize: testCellSize}
	encoder, err := NewEncoder(layout, &c.recordingSink)
	require.NoError(t, err)
	for range blockCount {
		block := make([]byte, 1+source.Uint64()%testCellSize)
		_, _ = source.Read(block)
		c.blocks = append(c.blocks, block)
		require.NoError(t, encoder.AppendBlock(block))
	}
	layout, err = encoder.Finish(nil)
	require.NoError(t, err)
	c.Code, err = NewCode(layout)
	require.NoError(t, err)
	return c
}

func runWithEachShape(t *testing.T, test func(*testing.T, *codedContent)) {
	for _, counts := range [][2]int{{2, 1}, {2, 3}, {4, 2}, {16, 4}} {
		for _, blockCount := range []int{1, 2, 37, 1025} {
			t.Run(fmt.Sprintf("%d+%d/blocks=%d", counts[0], counts[1], blockCount), func(t *testing.T) {
				test(t, encodeBlocks(t, 1, core.Scheme{DataCount: counts[0], ParityCount: counts[1]}, blockCount))
			})
		}
	}
}

func (c *codedContent) readRange(part Range) (data []byte) {
	for _, extent := range c.MapRange(part) {
		payload := c.stripes[extent.Stripe][extent.Fragment][c.GetHeaderSize():]
		data = append(data, payload[extent.Offset:extent.Offset+extent.Length]...)
	}
	return data
}

func TestDataCellsHoldTheBlocks(t *testing.T) {
	runWithEachShape(t, func(t *testing.T, c *codedContent) {
		table := Table{StoredSize: c.StoredSize, BlockCount: int64(len(c.blocks)), MaxBlockSize: testCellSize}
		for index := range table.BlockCount {
			row, err := table.DecodeRow(index, c.readRange(table.LocateRows(index, index+1)))
			require.NoError(t, err)
			require.Equal(t, c.blocks[index], c.readRange(row.Block))
			if table.BlockCount == 1 {
				require.Equal(t, row.Block, table.LocateOnlyBlock())
			}
		}
		fragmentSize := 0
		for _, cells := range c.stripes {
			fragmentSize += len(cells[0])
		}
		require.EqualValues(t, fragmentSize, c.GetFragmentSize())
		paddingSize := c.DataCount*(fragmentSize-len(c.stripes)*c.GetHeaderSize()) - int(c.StoredSize)
		require.Less(t, paddingSize, c.DataCount)
		require.Equal(t, c.blocks, c.verifiedBlocks)
	})
}

func TestAnyCellsAreRebuilt(t *testing.T) {
	runWithEachShape(t, func(t *testing.T, c *codedContent) {
		random := rand.New(rand.NewPCG(1, 1))
		for stripe, expected := range c.stripes {
			cells, lost := slices.Clone(expected), random.Perm(c.CountBlobs())[:c.ParityCount]
			for _, fragment := range lost {
				cells[fragment] = nil
			}
			require.NoError(t, c.RebuildCells(int64(stripe), cells, lost[:1]))
			require.NoError(t, c.RebuildCells(int64(stripe), cells, lost))
			require.Equal(t, expected, cells)
		}
	})
}

func TestDamageIsDetected(t *testing.T) {
	scheme := core.Scheme{DataCount: 4, ParityCount: 2}
	c, other := encodeBlocks(t, 1, scheme, 40), encodeBlocks(t, 2, scheme, 40)
	require.NoError(t, c.CheckCell(1, 2, c.stripes[1][2]))
	for name, cell := range map[string][]byte{
		"other encoding": other.stripes[1][2],
		"other stripe":   c.stripes[0][2],
		"other fragment": c.stripes[1][3],
		"truncated":      c.stripes[1][2][:10],
	} {
		require.ErrorIs(t, c.CheckCell(1, 2, cell), core.ErrCorrupt, name)
	}
	for fragment, cell := range c.stripes[1] {
		cell[len(cell)-1] ^= 1
		require.ErrorIs(t, c.CheckCell(1, fragment, cell), core.ErrCorrupt)
		cells, lost := slices.Clone(c.stripes[1]), []int{(fragment + 1) % 6, (fragment + 2) % 6}
		cells[lost[0]], cells[lost[1]] = nil, nil
		require.ErrorIs(t, c.RebuildCells(1, cells, lost), core.ErrCorrupt)
		cell[len(cell)-1] ^= 1
	}
	table := Table{StoredSize: c.StoredSize, BlockCount: 40, MaxBlockSize: testCellSize}
	page := c.readRange(table.LocateRows(0, 40))
	page[offsetSize] = 0x80
	for index := range int64(2) {
		_, err := table.DecodeRow(index, page[index*offsetSize:])
		require.ErrorIs(t, err, core.ErrCorrupt)
	}
}

// faultyCodec changes the last byte of one payload after it has computed the parity.
type faultyCodec struct {
	reedsolomon.Encoder
	fragment int
}

func (c faultyCodec) Encode(payloads [][]byte) error {
	err := c.Encoder.Encode(payloads)
	payloads[c.fragment][len(payloads[c.fragment])-1] ^= 1
	return err
}

func TestEncoderWritesNoStripeWithWrongParity(t *testing.T) {
	for _, scheme := range []core.Scheme{{DataCount: 4, ParityCount: 2}, {DataCount: 2, ParityCount: 3}} {
		for fragment := range scheme.CountBlobs() {
			sink := &recordingSink{}
			encoder, err := NewEncoder(Layout{Scheme: scheme, CellSize: 1 << 20}, sink)
			require.NoError(t, err)
			encoder.code.codec = faultyCodec{encoder.code.codec, fragment}
			require.NoError(t, encoder.AppendBlock(make([]byte, 5*parityChunkSize)))
			_, err = encoder.Finish(nil)
			require.ErrorIs(t, err, core.ErrCorrupt)
			require.Empty(t, sink.stripes)
		}
	}
}

// allocationSink calls onAllocate before each allocation.
type allocationSink struct {
	recordingSink
	onAllocate func(size int)
}

func (s *allocationSink) Allocate(size int) []byte {
	s.onAllocate(size)
	return s.recordingSink.Allocate(size)
}

// The checksums are wrong until the check of the parity allocates its memory, as after a transient fault of the processor.
func TestEncoderWritesNoStripeWithWrongChecksums(t *testing.T) {
	correctTable := castagnoli
	defer func() { castagnoli = correctTable }()
	sink := &allocationSink{onAllocate: func(size int) {
		if castagnoli = crc32.IEEETable; size == parityChunkSize {
			castagnoli = correctTable
		}
	}}
	encoder, err := NewEncoder(Layout{Scheme: core.Scheme{DataCount: 4, ParityCount: 2}, CellSize: testCellSize}, sink)
	require.NoError(t, err)
	require.ErrorIs(t, encoder.AppendBlock(make([]byte, 4*testCellSize)), core.ErrCorrupt)
	require.Empty(t, sink.stripes)
}

// TestCellsMatchTheDiskFormat fails if a new version of the library changes its generator matrix.
func TestCellsMatchTheDiskFormat(t *testing.T) {
	c := encodeBlocks(t, 1, core.Scheme{DataCount: 16, ParityCount: 4}, 40)
	digest := sha256.Sum256(slices.Concat(slices.Concat(c.stripes...)...))
	require.Equal(t, "f500381f6824e5ada0cee69aaaa1cfb50b300325fc7eb96ad9397e73db4823eb", fmt.Sprintf("%x", digest))
}

func TestEncoderMemoryFollowsOnlyTheBlockCount(t *testing.T) {
	const blockCount = core.MaxFileSize >> 20
	measureHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	initialHeap, block := measureHeap(), make([]byte, 48)
	layout := Layout{
		Scheme: core.Scheme{DataCount: 16, ParityCount: 4}, CellSize: 1 << 20, StoredSize: core.MaxFileSize,
	}
	encoder, err := NewEncoder(layout, &discardingSink{})
	for index := int64(0); index < blockCount && err == nil; index++ {
		err = encoder.AppendBlock(block)
	}
	require.NoError(t, err)
	require.Less(t, measureHeap()-initialHeap, int64(48<<20))
	runtime.KeepAlive(encoder)
}

func BenchmarkEncoder(b *testing.B) {
	for _, scheme := range []core.Scheme{{DataCount: 6, ParityCount: 3}, {DataCount: 16, ParityCount: 4}} {
		b.Run(scheme.String(), func(b *testing.B) {
			block := bytes.Repeat([]byte{1}, 1<<20)
			b.SetBytes(int64(len(block)))
			b.RunParallel(func(iterations *testing.PB) { // The stripes then compete for the shared cache.
				encoder, err := NewEncoder(Layout{Scheme: scheme, CellSize: len(block)}, &discardingSink{})
				for err == nil && iterations.Next() {
					err = encoder.AppendBlock(block)
				}
				require.NoError(b, err)
			})
		})
	}
}
