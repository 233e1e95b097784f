package blob

import (
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// PrefetchBlobs loads those of keys that are in the extents of a disk into the page cache, in the background class.
// Neighbors share a transfer. It leaves I/O errors to the reads that follow.
func (t *mountTable) PrefetchBlobs(ctx context.Context, keys []Key) error {
	var rows []record
	for _, key := range keys {
		row, _, err := t.catalog.getRecord(key)
		if err != nil {
			return err
		}
		if row.isInDiskExtent() {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b record) int { return a.getPosition().Compare(b.getPosition()) })
	// All transfers queue at once, and so precede the reads of single blobs.
	var transfers sync.WaitGroup
	defer transfers.Wait()
	for len(rows) > 0 {
		first := rows[0]
		span, count := t.config.mergeNeighbors(rows)
		if m := t.findMount(first.Disk); m != nil {
			transfers.Go(func() { m.loadSpan(ctx, first.Extent, span) })
		}
		rows = rows[count:]
	}
	return nil
}

// mergeNeighbors returns the span of the first count of rows, which are sorted. It includes gaps of up to a block,
// which take less time than a seek.
func (c *Config) mergeNeighbors(rows []record) (span disk.Span, count int) {
	span = rows[0].getSpan()
	for count = 1; count < len(rows) && span.Size < c.getWindowSize(); count++ {
		next := rows[count]
		gap := next.getSpan().Offset - span.Offset - span.Size
		if next.Disk != rows[0].Disk || next.Extent != rows[0].Extent || gap > int64(c.BlockSize) {
			break
		}
		span.Size = next.getEnd() - span.Offset
	}
	return span, count
}

func (m *mount) loadSpan(ctx context.Context, extent uint64, span disk.Span) {
	file, err := m.fs.Open(m.getExtentPath(extent), vfs.RandomReadsOption)
	if err != nil {
		return
	}
	defer file.Close()
	load := disk.Load{Span: span, Size: span.Size, IsSequential: true, Priority: disk.Background}
	_ = file.(*disk.File).LoadRange(ctx, load) // The reads that follow report an error.
}
