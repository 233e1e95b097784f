package shard

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

// Reader reads the rows of one shard. It keeps the first storage error, and whoever supplied the
// Reader then discards the outcome, so handlers need not check for one.
type Reader struct {
	source     pebble.Reader
	descriptor *Descriptor
	state      *state // nil unless a Machine gets the Reader
	// cache, if not nil, holds rows of primaryTable.
	cache *rowCache
	// setting, if not nil, holds the shard's setting.
	setting   *settingCache
	keyBuffer []byte
	err       error
	// pointReadCount counts the calls of Get that reached Pebble.
	pointReadCount int64
	// tombstoneCount and tombstoneSpan describe the deleted rows that scans of primaryTable have met.
	primaryTable   Table
	tombstoneCount int
	tombstoneSpan  span
}

// Descriptor returns the shard's descriptor.
func (r *Reader) Descriptor() *Descriptor { return r.descriptor }

// Get decodes row into value and reports whether the row exists.
func (r *Reader) Get(row Row, value codec.Message) bool {
	if r.isCached(row.Table) {
		if data, isCached := r.cache.getValue(row.Key); isCached {
			if data != nil {
				r.Decode(data, value)
			}
			return data != nil
		}
	}
	r.pointReadCount++
	exists, err := database.Get(r.source, r.encodeKey(&row), value)
	r.recordError(err)
	return exists
}

func (r *Reader) isCached(table Table) bool { return r.cache != nil && table == r.primaryTable }

// Has reports whether row exists.
func (r *Reader) Has(row Row) bool { return r.Get(row, &codec.Empty{}) }

// Decode decodes a value that Scan yielded.
func (r *Reader) Decode(data []byte, value codec.Message) { r.recordError(codec.Decode(data, value)) }

// Scan yields the shard's rows of first.Table in order, starting at first and continuing through
// the later partitions. A value is valid only until the next one is yielded.
func (r *Reader) Scan(first Row) iter.Seq2[Row, []byte] {
	return r.scanBelow(first, []byte{byte(r.descriptor.Kind), byte(first.Table) + 1})
}

// ScanUntil is Scan for the rows that precede the partition and key of end.
func (r *Reader) ScanUntil(first, end Row) iter.Seq2[Row, []byte] {
	return r.scanBelow(first, end.appendBound(nil, r.descriptor.Kind))
}

func (r *Reader) scanBelow(first Row, upper []byte) iter.Seq2[Row, []byte] {
	lower := first.appendBound(nil, r.descriptor.Kind)
	if first.ID != ([16]byte{}) {
		lower = first.appendKey(nil, r.descriptor.Kind)
	}
	bounds := span{lower, upper}
	if first.Table&Partitioned == 0 {
		// The search for the first row would otherwise cross the tombstones of the node's other shards.
		bounds = bounds.intersect(r.descriptor.getSpan(first.Table, 0))
	}
	return func(yield func(Row, []byte) bool) {
		for key, value := range r.scanRaw(bounds) {
			if !yield(parseRow(key), value) {
				return
			}
		}
	}
}

// scanAll yields every row of the shard.
func (r *Reader) scanAll() iter.Seq2[[]byte, []byte] { return r.scanRaw(r.getKindSpan()) }

func (r *Reader) getKindSpan() span {
	kind := byte(r.descriptor.Kind)
	return span{[]byte{kind, 0}, []byte{kind + 1}}
}

// scanRaw yields the shard's rows within bounds.
func (r *Reader) scanRaw(bounds span) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		for _, iterator := range r.scanSpans(bounds) {
			for valid := true; valid; valid = iterator.Next() {
				if !yield(iterator.Key(), iterator.Value()) {
					return
				}
			}
		}
	}
}

// scanSpans yields the shard's nonempty part of each table partition within bounds, with an
// iterator that is confined to it and positioned on its first row. The node's other shards have
// their rows between these spans.
func (r *Reader) scanSpans(bounds span) iter.Seq2[span, *pebble.Iterator] {
	return func(yield func(span, *pebble.Iterator) bool) {
		iterator, err := r.source.NewIter(nil)
		if err != nil {
			r.recordError(err)
			return
		}
		defer func() { r.recordError(iterator.Close()) }()
		defer r.recordTombstones(iterator, bounds)
		seekFirst := func(within span) bool {
			r.recordError(iterator.Error())
			if bytes.Compare(within.lower, within.upper) >= 0 {
				return false
			}
			iterator.SetBounds(within.lower, within.upper)
			return iterator.First()
		}
		for seekFirst(bounds) {
			bounds.lower = bytes.Clone(iterator.Key()) // the next seek skips the tombstones before this row
			row := parseRow(bounds.lower)
			own := r.descriptor.getSpan(row.Table, row.Partition).intersect(bounds)
			if seekFirst(own) && !yield(own, iterator) {
				return
			}
			wholeKind := Descriptor{Kind: r.descriptor.Kind}
			bounds.lower = wholeKind.getSpan(row.Table, row.Partition).upper
		}
	}
}

func (s span) intersect(other span) span {
	if bytes.Compare(other.lower, s.lower) > 0 {
		s.lower = other.lower
	}
	if bytes.Compare(other.upper, s.upper) < 0 {
		s.upper = other.upper
	}
	return s
}

// encodeKey returns the Pebble key of row, valid until the next call.
func (r *Reader) encodeKey(row *Row) []byte {
	r.keyBuffer = row.appendKey(r.keyBuffer[:0], r.descriptor.Kind)
	return r.keyBuffer
}

func (r *Reader) recordError(err error) { r.err = cmp.Or(r.err, err) }
