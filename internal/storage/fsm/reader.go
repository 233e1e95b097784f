package fsm

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Reader reads the rows of one shard. It keeps the first storage error, and whoever supplied the
// Reader then discards the outcome, so handlers need not check for one.
type Reader struct {
	source pebble.Reader
	table  *WriteBackTable
	// staged holds the writes of the running command, in order. They hide the rows of table and source.
	staged     []rowChange
	descriptor *shard.Descriptor
	state      *State // nil unless a Machine gets the Reader
	// setting, if not nil, holds the shard's setting.
	setting *settingCache
	buffer  []byte
	err     error
	// points reads Pebble as it was after pointsCheckpointCount checkpoints of table, or later. It stays open only
	// while keepsPoints is set.
	points                database.PointReader
	pointsCheckpointCount uint64
	keepsPoints           bool
	// PointReadCount counts the calls of Get that reached Pebble.
	PointReadCount int64
	// TombstoneCount and tombstoneSpan describe the deleted rows that scans of primaryTable have met.
	primaryTable   Table
	TombstoneCount int
	TombstoneSpan  Span
}

// NewReader returns a Reader of the rows in table and source, of a replica of machine that has applied.
func NewReader(source pebble.Reader, machine *Machine, applied *State, table *WriteBackTable) *Reader {
	return &Reader{
		source: source, table: table, primaryTable: machine.PrimaryTable, descriptor: &applied.Descriptor, state: applied,
	}
}

// Err returns the first storage error.
func (r *Reader) Err() error { return r.err }

// NewStoredReader returns a Reader of the last checkpoint in source.
func NewStoredReader(source pebble.Reader, descriptor *shard.Descriptor) *Reader {
	return &Reader{source: source, table: &WriteBackTable{}, descriptor: descriptor}
}

// Descriptor returns the shard's descriptor.
func (r *Reader) Descriptor() *shard.Descriptor { return r.descriptor }

// Get decodes row into value and reports whether the row exists.
func (r *Reader) Get(row Row, value codec.Message) bool {
	key := r.encodeKey(&row)
	buffered, isBuffered := r.findStagedRow(key)
	var checkpointCount uint64
	if !isBuffered {
		buffered, isBuffered, checkpointCount = r.table.findRow(key)
	}
	if isBuffered {
		if !buffered.isDeleted {
			r.Decode(buffered.value, value)
		}
		return !buffered.isDeleted
	}
	r.PointReadCount++
	if checkpointCount != r.pointsCheckpointCount { // The table no longer has the rows that points cannot see.
		r.closePoints()
		r.pointsCheckpointCount = checkpointCount
	}
	exists, err := r.points.Get(r.source, key, value)
	r.RecordError(err)
	if !r.keepsPoints {
		r.closePoints()
	}
	return exists
}

// RunBatch lets the calls of Get within read share one view of Pebble.
func (r *Reader) RunBatch(read func()) {
	r.keepsPoints = true
	read()
	r.keepsPoints = false
	r.closePoints()
}

func (r *Reader) closePoints() { r.RecordError(r.points.Close()) }

func (r *Reader) findStagedRow(key []byte) (row bufferedRow, isStaged bool) {
	for _, change := range slices.Backward(r.staged) {
		if bytes.Equal(change.key, key) {
			return change.bufferedRow, true
		}
	}
	return bufferedRow{}, false
}

// Has reports whether row exists.
func (r *Reader) Has(row Row) bool { return r.Get(row, &codec.Empty{}) }

// Decode decodes a value that Scan yielded.
func (r *Reader) Decode(data []byte, value codec.Message) { r.RecordError(codec.Decode(data, value)) }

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
		lower = first.AppendKey(nil, r.descriptor.Kind)
	}
	bounds := Span{lower, upper}
	if first.Table&Partitioned == 0 {
		// The search for the first row would otherwise cross the tombstones of the node's other shards.
		bounds = bounds.intersect(GetSpan(r.descriptor, first.Table, 0))
	}
	return func(yield func(Row, []byte) bool) {
		for key, value := range r.scanRaw(bounds) {
			if !yield(parseRow(key), value) {
				return
			}
		}
	}
}

// ScanAll yields every row of the shard.
func (r *Reader) ScanAll() iter.Seq2[[]byte, []byte] { return r.scanRaw(r.GetKindSpan()) }

// GetKindSpan returns the Pebble keys of all shards of the reader's kind.
func (r *Reader) GetKindSpan() Span {
	kind := byte(r.descriptor.Kind)
	return Span{[]byte{kind, 0}, []byte{kind + 1}}
}

// encodeKey returns the Pebble key of row, valid until the next call.
func (r *Reader) encodeKey(row *Row) []byte {
	r.buffer = row.AppendKey(r.buffer[:0], r.descriptor.Kind)
	return r.buffer
}

// RecordError keeps err, unless an earlier error was recorded.
func (r *Reader) RecordError(err error) { r.err = cmp.Or(r.err, err) }
