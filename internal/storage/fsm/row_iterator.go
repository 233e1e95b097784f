package fsm

import (
	"bytes"
	"iter"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// scanRaw yields the shard's rows within bounds, as they were at one instant.
func (r *Reader) scanRaw(bounds Span) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		var stored *storedIterator
		buffered := r.table.CloneRows(func() { stored = r.openStoredIterator(bounds) })
		if stored == nil {
			return
		}
		defer stored.close()
		buffered.applyChanges(r.staged)
		isValid := stored.nextSpan()
		for key, row := range buffered.scanRows(bounds) {
			for ; isValid && bytes.Compare(stored.Key(), key) < 0; isValid = stored.nextRow() {
				if !yield(stored.Key(), stored.Value()) {
					return
				}
			}
			if !row.isDeleted && !yield(key, row.value) {
				return
			}
			if isValid && bytes.Equal(stored.Key(), key) {
				isValid = stored.nextRow()
			}
		}
		for isValid && yield(stored.Key(), stored.Value()) {
			isValid = stored.nextRow()
		}
	}
}

// scanRows is for a table that no other goroutine changes.
func (t *WriteBackTable) scanRows(bounds Span) iter.Seq2[[]byte, bufferedRow] {
	return func(yield func([]byte, bufferedRow) bool) {
		if t.rows != nil {
			t.rows.AscendFunc(btreemap.GE(bounds.Lower), btreemap.LT(bounds.Upper), yield)
		}
	}
}

// ScanStoredSpans yields the shard's part of each table partition within bounds that has a row in Pebble.
func (r *Reader) ScanStoredSpans(bounds Span) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		if stored := r.openStoredIterator(bounds); stored != nil {
			defer stored.close()
			for stored.nextSpan() {
				if !yield(stored.own) {
					return
				}
			}
		}
	}
}

// storedIterator visits one shard's rows in Pebble. These form a span in each table partition, and the node's other
// shards have their rows between the spans.
type storedIterator struct {
	*pebble.Iterator
	reader *Reader
	bounds Span
	// own is the current span, and remaining the part of bounds after its partition.
	own, remaining Span
}

// openStoredIterator performs no I/O. It returns nil after an error.
func (r *Reader) openStoredIterator(bounds Span) *storedIterator {
	iterator, err := r.source.NewIter(nil)
	if err != nil {
		r.RecordError(err)
		return nil
	}
	return &storedIterator{Iterator: iterator, reader: r, bounds: bounds, remaining: bounds}
}

func (i *storedIterator) nextRow() bool { return i.Next() || i.nextSpan() }

// nextSpan moves to the first row of the next span that has any.
func (i *storedIterator) nextSpan() bool {
	descriptor := i.reader.descriptor
	wholeKind := shard.Descriptor{Kind: descriptor.Kind}
	for i.seekFirst(i.remaining) {
		i.remaining.Lower = bytes.Clone(i.Key()) // the next seek skips the tombstones before this row
		row := parseRow(i.remaining.Lower)
		i.own = GetSpan(descriptor, row.Table, row.Partition).intersect(i.remaining)
		i.remaining.Lower = GetSpan(&wholeKind, row.Table, row.Partition).Upper
		if i.seekFirst(i.own) {
			return true
		}
	}
	return false
}

func (i *storedIterator) seekFirst(within Span) bool {
	i.reader.RecordError(i.Error())
	if bytes.Compare(within.Lower, within.Upper) >= 0 {
		return false
	}
	i.SetBounds(within.Lower, within.Upper)
	return i.First()
}

func (i *storedIterator) close() {
	i.reader.recordTombstones(i.Iterator, i.bounds)
	i.reader.RecordError(i.Close())
}

func (s Span) intersect(other Span) Span {
	if bytes.Compare(other.Lower, s.Lower) > 0 {
		s.Lower = other.Lower
	}
	if bytes.Compare(other.Upper, s.Upper) < 0 {
		s.Upper = other.Upper
	}
	return s
}

// recordTombstones notes the rows that a finished scan of bounds has stepped over.
func (r *Reader) recordTombstones(iterator *pebble.Iterator, bounds Span) {
	steps := iterator.Stats().ForwardStepCount
	count := steps[pebble.InternalIterCall] - steps[pebble.InterfaceCall]
	if count <= 0 || Table(bounds.Lower[1]) != r.primaryTable {
		return
	}
	if iterator.Valid() {
		bounds.Upper = append(bytes.Clone(iterator.Key()), 0)
	}
	r.TombstoneCount, r.TombstoneSpan = r.TombstoneCount+count, r.TombstoneSpan.Extend(bounds)
}

// Extend returns the smallest span that covers other and s, which may be the zero value.
func (s Span) Extend(other Span) Span {
	if s.Lower == nil || bytes.Compare(other.Lower, s.Lower) < 0 {
		s.Lower = other.Lower
	}
	if bytes.Compare(other.Upper, s.Upper) > 0 {
		s.Upper = other.Upper
	}
	return s
}
