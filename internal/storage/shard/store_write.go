package shard

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// storeWrite is an atomic write to the node's Pebble store. It keeps the first error for commit.
type storeWrite struct {
	batch       *pebble.Batch
	valueBuffer []byte
	err         error
}

func newStoreWrite(db *pebble.DB) *storeWrite { return &storeWrite{batch: db.NewBatch()} }

func (w *storeWrite) recordError(err error) { w.err = cmp.Or(w.err, err) }

func (w *storeWrite) setRaw(key []byte, value codec.Message) {
	w.valueBuffer = codec.Append(w.valueBuffer[:0], value)
	w.recordError(w.batch.Set(key, w.valueBuffer, nil))
}

func (w *storeWrite) saveState(saved *state) {
	w.setRaw(makeReplicaKey(statePrefix, saved.Descriptor.ID), saved)
}

// deleteRows removes the rows within bounds of the shard that stored reads.
func (w *storeWrite) deleteRows(stored *Reader, bounds span) {
	for own := range stored.scanStoredSpans(bounds) {
		w.recordError(w.batch.DeleteRange(own.lower, own.upper, nil))
	}
	w.recordError(stored.err)
}

// commit writes the batch, unless an error was recorded, and releases it.
func (w *storeWrite) commit(options *pebble.WriteOptions) error {
	if w.err == nil {
		w.err = w.batch.Commit(options)
	}
	w.recordError(w.batch.Close())
	return w.err
}
