package fsm

import (
	"bytes"
	"context"
	"iter"
	"math"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ScanPageSize is the highest number of rows in a page of a scan.
const ScanPageSize = 512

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

// scanShards yields no empty page.
func scanShards[Value any](
	ctx context.Context, router *routing.Router, kind shard.Kind, bounds Span,
) iter.Seq2[[]Record[Value], error] {
	return func(yield func([]Record[Value], error) bool) {
		for records, err := range scanRange[Value](ctx, router, shard.Descriptor{Kind: kind}, bounds) {
			if (err != nil || len(records) > 0) && !yield(records, err) {
				return
			}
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
