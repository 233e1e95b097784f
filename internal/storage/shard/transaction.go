package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// Transaction is a command's view of its shard. Reads see earlier writes, and all writes of a
// command become durable together. A command touches only rows of its own key, unless its kind of
// shard never splits.
type Transaction struct {
	Reader
	batch       *pebble.Batch
	application *application // nil unless a command runs
	time        core.Timestamp
	epoch       core.Epoch
	valueBuffer []byte
	afterCommit []func()
	// outboxDelta is the number of outbox rows added, minus those acknowledged.
	outboxDelta int64
}

func newTransaction(db *pebble.DB, state *state) *Transaction {
	batch := db.NewIndexedBatch()
	return &Transaction{Reader: Reader{source: batch, descriptor: &state.Descriptor, state: state}, batch: batch}
}

// Time returns the leader's wall-clock time when it proposed the command, or the time of a majority
// of the voters if that was later.
func (t *Transaction) Time() core.Timestamp { return t.time }

// Counters returns the shard's counters, for the command to update.
func (t *Transaction) Counters() *Counters { return &t.state.Counters }

// Set writes row.
func (t *Transaction) Set(row Row, value codec.Message) {
	t.setRaw(t.encodeKey(&row), value)
	if t.isCached(row.Table) {
		t.cache.setValue(row.Key, append([]byte{}, t.valueBuffer...))
	}
}

// Delete removes row, if it exists.
func (t *Transaction) Delete(row Row) {
	t.recordError(t.batch.Delete(t.encodeKey(&row), nil))
	if t.isCached(row.Table) {
		t.cache.setValue(row.Key, nil)
	}
}

// AfterCommit runs function, which must not block, once queries can see the command's writes.
func (t *Transaction) AfterCommit(function func()) { t.afterCommit = append(t.afterCommit, function) }

func (t *Transaction) setRaw(key []byte, value codec.Message) {
	t.valueBuffer = codec.Append(t.valueBuffer[:0], value)
	t.recordError(t.batch.Set(key, t.valueBuffer, nil))
}

// deleteRows removes the shard's rows within bounds.
func (t *Transaction) deleteRows(bounds span) {
	for own := range t.scanSpans(bounds) {
		t.recordError(t.batch.DeleteRange(own.lower, own.upper, nil))
	}
}

func (t *Transaction) saveState(saved *state) {
	t.setRaw(makeReplicaKey(statePrefix, saved.Descriptor.ID), saved)
}

// commit writes the batch, unless an error was recorded, and releases it.
func (t *Transaction) commit(options *pebble.WriteOptions) error {
	if t.err == nil {
		t.err = t.batch.Commit(options)
	}
	t.recordError(t.batch.Close())
	return t.err
}
