package shard

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"math"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

const scanPageSize = 512

// Record is a decoded row.
type Record[Value any] struct {
	Row
	Value Value
}

func newScanQuery(kind Kind) Query[scanRequest, scanResponse] {
	return NewQuery[scanRequest, scanResponse](kind, codeScan)
}

func serveScan(_ context.Context, reader *Reader, firstKey Key, scan *scanRequest) (scanResponse, error) {
	page := scanResponse{End: reader.descriptor.End}
	for key, value := range reader.scanRaw(span{scan.Lower, scan.Upper}) {
		if parseRow(key).Key >= firstKey {
			page.Rows = append(page.Rows, rawRow{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
		if len(page.Rows) == scanPageSize {
			break
		}
	}
	return page, nil
}

// ScanTable yields a table of all shards of kind in pages, each read linearizably. It ends after
// an error. A concurrent split can repeat rows of a Partitioned table, and of no other.
func ScanTable[Value any, _ codec.Pointer[Value]](ctx context.Context, router *Router, kind Kind, table Table) iter.Seq2[[]Record[Value], error] {
	all := Descriptor{Kind: kind}
	return scanShards[Value](ctx, router, kind, span{all.getSpan(table, 0).lower, all.getSpan(table, math.MaxInt64).upper})
}

// ScanPartition is ScanTable for one partition. It also yields empty pages, so that a caller can pace its calls.
func ScanPartition[Value any, _ codec.Pointer[Value]](ctx context.Context, router *Router, kind Kind, table Table, partition uint64) iter.Seq2[[]Record[Value], error] {
	all := Descriptor{Kind: kind}
	return scanRange[Value](ctx, router, Descriptor{Kind: kind}, all.getSpan(table, partition))
}

// ScanKey is ScanTable for the rows that have the table and the key of after, and a higher ID.
func ScanKey[Value any, _ codec.Pointer[Value]](ctx context.Context, router *Router, kind Kind, after Row) iter.Seq2[[]Record[Value], error] {
	bounds := span{append(after.appendKey(nil, kind), 0), append(after.appendBound(nil, kind), 1)}
	return scanRange[Value](ctx, router, Descriptor{Kind: kind, Start: after.Key, End: after.Key + "\x00"}, bounds)
}

// scanShards yields no empty page.
func scanShards[Value any](ctx context.Context, router *Router, kind Kind, bounds span) iter.Seq2[[]Record[Value], error] {
	return func(yield func([]Record[Value], error) bool) {
		for records, err := range scanRange[Value](ctx, router, Descriptor{Kind: kind}, bounds) {
			if (err != nil || len(records) > 0) && !yield(records, err) {
				return
			}
		}
	}
}

// scanRange reads bounds from each shard that overlaps keys.
func scanRange[Value any](ctx context.Context, router *Router, keys Descriptor, bounds span) iter.Seq2[[]Record[Value], error] {
	return func(yield func([]Record[Value], error) bool) {
		header, scan := Header{Key: keys.Start}, scanRequest{Lower: bounds.lower, Upper: bounds.upper}
		for {
			page, err := newScanQuery(keys.Kind).Call(ctx, router, header, &scan)
			records := make([]Record[Value], len(page.Rows))
			for index := 0; index < len(records) && err == nil; index++ {
				records[index].Row = parseRow(page.Rows[index].Key)
				err = codec.Decode(page.Rows[index].Value, codec.AsMessage(&records[index].Value))
			}
			switch {
			case err != nil:
				yield(nil, err)
				return
			case !yield(records, nil):
				return
			case len(records) == scanPageSize:
				scan.Lower = append(bytes.Clone(page.Rows[scanPageSize-1].Key), 0)
			case page.End == "", keys.End != "" && page.End >= keys.End:
				return
			case bounds.hasSeveralPartitions():
				header.Key, scan.Lower = page.End, bounds.lower
			default: // scan.Lower exceeds page.End if the shard has split since the previous page.
				header.Key = page.End
			}
		}
	}
}

// hasSeveralPartitions reports whether s, a span of one table, may have rows that are not in the order of their keys.
func (s span) hasSeveralPartitions() bool {
	if Table(s.lower[1])&Partitioned == 0 {
		return false
	}
	return binary.BigEndian.Uint64(s.upper[2:])-binary.BigEndian.Uint64(s.lower[2:]) > 1
}
