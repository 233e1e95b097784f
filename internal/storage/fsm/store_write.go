package fsm

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// StoreWrite is an atomic write to the node's Pebble store. It keeps the first error for commit.
type StoreWrite struct {
	Batch       *pebble.Batch
	ValueBuffer []byte
	err         error
}

// NewStoreWrite returns an empty write to db.
func NewStoreWrite(db *pebble.DB) *StoreWrite { return &StoreWrite{Batch: db.NewBatch()} }

// RecordError keeps err, unless an earlier error was recorded.
func (w *StoreWrite) RecordError(err error) { w.err = cmp.Or(w.err, err) }

// SetRaw writes value under a Pebble key.
func (w *StoreWrite) SetRaw(key []byte, value codec.Message) {
	w.ValueBuffer = codec.Append(w.ValueBuffer[:0], value)
	w.RecordError(w.Batch.Set(key, w.ValueBuffer, nil))
}

// SaveState writes the state of a replica.
func (w *StoreWrite) SaveState(saved *State) {
	w.SetRaw(MakeReplicaKey(StatePrefix, saved.Descriptor.ID), saved)
}

// DeleteRows removes the rows within bounds of the shard that stored reads.
func (w *StoreWrite) DeleteRows(stored *Reader, bounds Span) {
	for own := range stored.ScanStoredSpans(bounds) {
		w.RecordError(w.Batch.DeleteRange(own.Lower, own.Upper, nil))
	}
	w.RecordError(stored.err)
}

// Commit writes the batch, unless an error was recorded, and releases it.
func (w *StoreWrite) Commit(options *pebble.WriteOptions) error {
	if w.err == nil {
		w.err = w.Batch.Commit(options)
	}
	w.RecordError(w.Batch.Close())
	return w.err
}
