package fsm

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ScanPageSize is the highest number of rows in a page of a scan.
const ScanPageSize = 512

const scanReadAheadCount = 32

// Record is a decoded row.
type Record[Value any] struct {
	Row
	Value Value
}

func newScanQuery(kind shard.Kind) Query[scanRequest, scanResponse] {
	return NewQuery[scanRequest, scanResponse](kind, codeScan)
}

func serveScan(_ context.Context, reader *Reader, firstKey shard.Key, scan *scanRequest) (scanResponse, error) {
	page := scanResponse{End: reader.descriptor.End}
	for key, value := range reader.scanRaw(Span{scan.Lower, scan.Upper}) {
		if parseRow(key).Key >= firstKey {
			page.Rows = append(page.Rows, RawRow{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
		if len(page.Rows) == ScanPageSize {
			break
		}
	}
	return page, nil
}

// ScanTable yields a table of all shards of kind in pages, each read linearizably. It ends after
// an error. A row that exists throughout is yielded exactly once, also if shards split or merge meanwhile.
func ScanTable[Value any, _ codec.Pointer[Value]](
	ctx context.Context, router *routing.Router, kind shard.Kind, table Table,
) iter.Seq2[[]Record[Value], error] {
	all := shard.Descriptor{Kind: kind}
	return scanShards[Value](ctx, router, kind, Span{
		GetSpan(&all, table, 0).Lower, GetSpan(&all, table, math.MaxInt64).Upper,
	})
}

// ScanPartition is ScanTable for one partition. It also yields empty pages, so that a caller can pace its calls.
func ScanPartition[Value any, _ codec.Pointer[Value]](
	ctx context.Context, router *routing.Router, kind shard.Kind, table Table, partition uint64,
) iter.Seq2[[]Record[Value], error] {
	all := shard.Descriptor{Kind: kind}
	return scanRange[Value](ctx, router, shard.Descriptor{Kind: kind}, GetSpan(&all, table, partition))
}

// ScanKey is ScanTable for the rows that have the table and the key of after, and a higher ID.
func ScanKey[Value any, _ codec.Pointer[Value]](
	ctx context.Context, router *routing.Router, kind shard.Kind, after Row,
) iter.Seq2[[]Record[Value], error] {
	bounds := Span{append(after.AppendKey(nil, kind), 0), append(after.appendBound(nil, kind), 1)}
	return scanRange[Value](ctx, router, shard.Descriptor{Kind: kind, Start: after.Key, End: after.Key + "\x00"}, bounds)
}

// scanShards yields no empty page. It reads up to scanReadAheadCount shards ahead of the caller, two pages of each.
func scanShards[Value any](
	ctx context.Context, router *routing.Router, kind shard.Kind, bounds Span,
) iter.Seq2[[]Record[Value], error] {
	return func(yield func([]Record[Value], error) bool) {
		var scans sync.WaitGroup
		defer scans.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var started []<-chan scanResult[Value]
		for remaining := listScanRanges(router, kind); len(remaining)+len(started) > 0; started = started[1:] {
			for ; len(remaining) > 0 && len(started) < scanReadAheadCount; remaining = remaining[1:] {
				results, pages := make(chan scanResult[Value], 1), scanRange[Value](ctx, router, remaining[0], bounds)
				started = append(started, results)
				scans.Go(func() { sendPages(ctx, pages, results) })
			}
			for result := range started[0] {
				if !yield(result.records, result.err) || result.err != nil {
					return
				}
			}
			if ctx.Err() != nil { // The range may have ended early.
				yield(nil, fmt.Errorf("%w: scan the %s shards: %w", core.ErrUnavailable, kind, ctx.Err()))
				return
			}
		}
	}
}

type scanResult[Value any] struct {
	records []Record[Value]
	err     error
}

// listScanRanges divides all keys of kind at the starts of the known shards.
func listScanRanges(router *routing.Router, kind shard.Kind) []shard.Descriptor {
	ranges := []shard.Descriptor{{Kind: kind}}
	for _, known := range router.Map().List(kind) {
		if known.Start != "" {
			ranges[len(ranges)-1].End = known.Start
			ranges = append(ranges, shard.Descriptor{Kind: kind, Start: known.Start})
		}
	}
	return ranges
}

// sendPages omits the empty ones, and closes results.
func sendPages[Value any](ctx context.Context, pages iter.Seq2[[]Record[Value], error], results chan<- scanResult[Value]) {
	defer close(results)
	for records, err := range pages {
		if err == nil && len(records) == 0 {
			continue
		}
		select {
		case results <- scanResult[Value]{records, err}:
		case <-ctx.Done():
			return
		}
	}
}

// scanCursor is an unread part of a scan: the rows with a key in keys, from the Pebble key lower on.
type scanCursor struct {
	keys  shard.Descriptor
	lower []byte
}

// scanRange reads bounds from each shard that overlaps keys. Rows of several partitions are not in key order, so
// a position is valid only for the range of the shard that gave it, and a split or a merge must not extend that range.
func scanRange[Value any](
	ctx context.Context, router *routing.Router, keys shard.Descriptor, bounds Span,
) iter.Seq2[[]Record[Value], error] {
	return func(yield func([]Record[Value], error) bool) {
		for stack := []scanCursor{{keys, bounds.Lower}}; len(stack) > 0; {
			cursor := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			scan := scanRequest{Lower: cursor.lower, Upper: bounds.Upper}
			page, err := newScanQuery(keys.Kind).Call(ctx, router, Header{Key: cursor.keys.Start}, &scan)
			if err != nil {
				yield(nil, err)
				return
			}
			if page.End != "" && cursor.keys.Contains(page.End) {
				remainder := cursor
				cursor.keys.End, remainder.keys.Start = page.End, page.End
				stack = append(stack, remainder)
			}
			if len(page.Rows) == ScanPageSize {
				cursor.lower = append(bytes.Clone(page.Rows[ScanPageSize-1].Key), 0)
				stack = append(stack, cursor)
			}
			if records, err := decodeRecords[Value](page.Rows, &cursor.keys); !yield(records, err) || err != nil {
				return
			}
		}
	}
}

// decodeRecords omits the rows outside keys, which a page has after a merge.
func decodeRecords[Value any](rows []RawRow, keys *shard.Descriptor) ([]Record[Value], error) {
	records := make([]Record[Value], 0, len(rows))
	for _, raw := range rows {
		if row := parseRow(raw.Key); keys.Contains(row.Key) {
			records = append(records, Record[Value]{Row: row})
			if err := codec.Decode(raw.Value, codec.AsMessage(&records[len(records)-1].Value)); err != nil {
				return nil, err
			}
		}
	}
	return records, nil
}
