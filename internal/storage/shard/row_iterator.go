package shard

import (
	"bytes"
	"iter"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
)

// scanRaw yields the shard's rows within bounds, as they were at one instant.
func (r *Reader) scanRaw(bounds span) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		var stored *storedIterator
		buffered := r.table.cloneRows(func() { stored = r.openStoredIterator(bounds) })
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
func (t *writeBackTable) scanRows(bounds span) iter.Seq2[[]byte, bufferedRow] {
	return func(yield func([]byte, bufferedRow) bool) {
		if t.rows != nil {
			t.rows.AscendFunc(btreemap.GE(bounds.lower), btreemap.LT(bounds.upper), yield)
		}
	}
}

// scanStoredSpans yields the shard's part of each table partition within bounds that has a row in Pebble.
func (r *Reader) scanStoredSpans(bounds span) iter.Seq[span] {
	return func(yield func(span) bool) {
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
	bounds span
	// own is the current span, and remaining the part of bounds after its partition.
	own, remaining span
}

// openStoredIterator performs no I/O. It returns nil after an error.
func (r *Reader) openStoredIterator(bounds span) *storedIterator {
	iterator, err := r.source.NewIter(nil)
	if err != nil {
		r.recordError(err)
		return nil
	}
	return &storedIterator{Iterator: iterator, reader: r, bounds: bounds, remaining: bounds}
}

func (i *storedIterator) nextRow() bool { return i.Next() || i.nextSpan() }

// nextSpan moves to the first row of the next span that has any.
func (i *storedIterator) nextSpan() bool {
	descriptor := i.reader.descriptor
	wholeKind := Descriptor{Kind: descriptor.Kind}
	for i.seekFirst(i.remaining) {
		i.remaining.lower = bytes.Clone(i.Key()) // the next seek skips the tombstones before this row
		row := parseRow(i.remaining.lower)
		i.own = descriptor.getSpan(row.Table, row.Partition).intersect(i.remaining)
		i.remaining.lower = wholeKind.getSpan(row.Table, row.Partition).upper
		if i.seekFirst(i.own) {
			return true
		}
	}
	return false
}

func (i *storedIterator) seekFirst(within span) bool {
	i.reader.recordError(i.Error())
	if bytes.Compare(within.lower, within.upper) >= 0 {
		return false
	}
	i.SetBounds(within.lower, within.upper)
	return i.First()
}

func (i *storedIterator) close() {
	i.reader.recordTombstones(i.Iterator, i.bounds)
	i.reader.recordError(i.Close())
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
