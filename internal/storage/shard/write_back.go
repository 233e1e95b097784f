package shard

import (
	"bytes"
	"sync"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
)

const (
	rowTreeDegree = 16
	// rowOverheadBytes approximates the memory of a buffered row apart from its key and value.
	rowOverheadBytes = 80
)

// writeBackTable holds the rows that a replica's commands have changed since its last checkpoint. A row in the
// table hides the one in Pebble.
//
// Only the replica's goroutine changes the table, and it empties it only after Pebble has the same rows. A reader
// that looks at the table first, and then at Pebble, therefore never misses a change.
type writeBackTable struct {
	// mu is never held during I/O.
	mu sync.Mutex
	// rows is nil while the table is empty. Keys and values are immutable.
	rows *rowTree
	// checkpointCount is the number of times that rows was emptied.
	checkpointCount uint64

	// The remaining fields belong to the replica's goroutine.

	// byteCount bounds the memory of rows, and of the log entries that have changed them.
	byteCount int
	// deletedSpans are removed by the next checkpoint. Until then their rows remain visible.
	deletedSpans []span
}

type rowTree = btreemap.BTreeMap[[]byte, bufferedRow]

type bufferedRow struct {
	value     []byte
	isDeleted bool
	// isNew means that Pebble does not have the row, so its deletion needs no tombstone.
	isNew bool
}

// rowChange is one write of a command.
type rowChange struct {
	key []byte
	bufferedRow
}

func (t *writeBackTable) findRow(key []byte) (row bufferedRow, isBuffered bool, checkpointCount uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rows != nil {
		_, row, isBuffered = t.rows.Get(key)
	}
	return row, isBuffered, t.checkpointCount
}

// applyChanges makes the writes of one command visible together.
func (t *writeBackTable) applyChanges(changes []rowChange) {
	if len(changes) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rows == nil {
		t.rows = btreemap.New[[]byte, bufferedRow](rowTreeDegree, bytes.Compare)
	}
	for _, change := range changes {
		t.byteCount += rowOverheadBytes + len(change.key) + len(change.value)
		t.applyChange(change)
	}
}

// applyChange descends the tree once in the frequent cases: a row that is not buffered, and the deletion of a new one.
func (t *writeBackTable) applyChange(change rowChange) {
	if change.isDeleted {
		if _, previous, _ := t.rows.Delete(change.key); previous.isNew {
			return
		}
	}
	_, previous, wasBuffered := t.rows.ReplaceOrInsert(change.key, change.bufferedRow)
	if wasBuffered && previous.isNew != change.isNew {
		change.isNew = previous.isNew
		t.rows.ReplaceOrInsert(change.key, change.bufferedRow)
	}
}

// cloneRows returns a copy of the table's rows in constant time. whileLocked runs while no checkpoint can empty the
// table, so a view of Pebble that it opens forms one consistent state with the copy.
func (t *writeBackTable) cloneRows(whileLocked func()) *writeBackTable {
	t.mu.Lock()
	defer t.mu.Unlock()
	whileLocked()
	clone := &writeBackTable{}
	if t.rows != nil {
		clone.rows = t.rows.Clone()
	}
	return clone
}

// writeRows adds the table to write, in the order of the keys, which is the cheapest for Pebble's memtable.
// stored reads the shard's rows in Pebble.
func (t *writeBackTable) writeRows(write *storeWrite, stored *Reader) {
	if t.rows != nil {
		for key, row := range t.rows.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
			switch {
			case t.isInDeletedSpan(key):
			case row.isDeleted:
				write.recordError(write.batch.Delete(key, nil))
			default:
				write.recordError(write.batch.Set(key, row.value, nil))
			}
		}
	}
	for _, bounds := range t.deletedSpans {
		write.deleteRows(stored, bounds)
	}
}

func (t *writeBackTable) isInDeletedSpan(key []byte) bool {
	for _, bounds := range t.deletedSpans {
		if bytes.Compare(key, bounds.lower) >= 0 && bytes.Compare(key, bounds.upper) < 0 {
			return true
		}
	}
	return false
}

// commitCheckpoint commits write, to which writeRows has added the table, and empties the table. It needs no fsync:
// the entries are durable in the log, and are applied again if the checkpoint is lost.
func (t *writeBackTable) commitCheckpoint(write *storeWrite) error {
	if err := write.commit(pebble.NoSync); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rows, t.byteCount, t.deletedSpans = nil, 0, nil
	t.checkpointCount++
	return nil
}
