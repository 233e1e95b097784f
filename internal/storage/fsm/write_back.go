package fsm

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

// WriteBackTable holds the rows that a replica's commands have changed since its last checkpoint. A row in the
// table hides the one in Pebble.
//
// Only the replica's goroutine changes the table, and it empties it only after Pebble has the same rows. A reader
// that looks at the table first, and then at Pebble, therefore never misses a change.
type WriteBackTable struct {
	// mu is never held during I/O.
	mu sync.Mutex
	// rows is nil while the table is empty. Keys and values are immutable.
	rows *rowTree
	// checkpointCount is the number of times that rows was emptied.
	checkpointCount uint64
	// watches holds the open channels of WatchTable.
	watches map[Table]chan struct{}
	// partitionCaches holds the state of Reader.ListPartitions.
	partitionCaches map[Table]*partitionCache

	// The remaining fields belong to the replica's goroutine.

	// ByteCount bounds the memory of rows, and of the log entries that have changed them.
	ByteCount int
	// deletedSpans are removed by the next checkpoint. Until then their rows remain visible.
	deletedSpans []Span
	results      resultFilter
	setting      settingCache
	// hasRows holds the answers of Transaction.MayHaveRows.
	hasRows map[Table]bool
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

func (t *WriteBackTable) findRow(key []byte) (row bufferedRow, isBuffered bool, checkpointCount uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rows != nil {
		_, row, isBuffered = t.rows.Get(key)
	}
	return row, isBuffered, t.checkpointCount
}

// applyChanges makes the writes of one command visible together.
func (t *WriteBackTable) applyChanges(changes []rowChange) {
	if len(changes) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rows == nil {
		t.rows = btreemap.New[[]byte, bufferedRow](rowTreeDegree, bytes.Compare)
	}
	for _, change := range changes {
		t.ByteCount += rowOverheadBytes + len(change.key) + len(change.value)
		t.applyChange(change)
		if cache := t.partitionCaches[Table(change.key[1])]; cache != nil && change.key[0] != StatePrefix {
			cache.changes[parseRow(change.key).Partition] = change.isDeleted
		}
		if watch := t.watches[Table(change.key[1])]; watch != nil && !change.isDeleted {
			close(watch)
			delete(t.watches, Table(change.key[1]))
		}
	}
}

// WatchTable returns a channel that is closed by the next write of a row of table, or by EndWatches.
func (t *WriteBackTable) WatchTable(table Table) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.watches == nil {
		t.watches = map[Table]chan struct{}{}
	}
	if t.watches[table] == nil {
		t.watches[table] = make(chan struct{})
	}
	return t.watches[table]
}

// EndWatches must follow the publication of a new range, which can reveal rows that were written before.
func (t *WriteBackTable) EndWatches() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, watch := range t.watches {
		close(watch)
	}
	clear(t.watches)
}

// applyChange descends the tree once in the frequent cases: a row that is not buffered, and the deletion of a new one.
func (t *WriteBackTable) applyChange(change rowChange) {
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

// CloneRows returns a copy of the table's rows in constant time. whileLocked runs while no checkpoint can empty the
// table, so a view of Pebble that it opens forms one consistent state with the copy.
func (t *WriteBackTable) CloneRows(whileLocked func()) *WriteBackTable {
	t.mu.Lock()
	defer t.mu.Unlock()
	whileLocked()
	clone := &WriteBackTable{}
	if t.rows != nil {
		clone.rows = t.rows.Clone()
	}
	return clone
}

// WriteRows adds the table to write, in the order of the keys, which is the cheapest for Pebble's memtable.
// stored reads the shard's rows in Pebble.
func (t *WriteBackTable) WriteRows(write *StoreWrite, stored *Reader) {
	if t.rows != nil {
		for key, row := range t.rows.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
			switch {
			case t.isInDeletedSpan(key):
			case row.isDeleted:
				write.RecordError(write.Batch.Delete(key, nil))
			default:
				write.RecordError(write.Batch.Set(key, row.value, nil))
			}
		}
	}
	for _, bounds := range t.deletedSpans {
		write.DeleteRows(stored, bounds)
	}
}

func (t *WriteBackTable) isInDeletedSpan(key []byte) bool {
	for _, bounds := range t.deletedSpans {
		if bytes.Compare(key, bounds.Lower) >= 0 && bytes.Compare(key, bounds.Upper) < 0 {
			return true
		}
	}
	return false
}

// CommitCheckpoint commits write, to which writeRows has added the table, and empties the table. It needs no fsync:
// the entries are durable in the log, and are applied again if the checkpoint is lost.
func (t *WriteBackTable) CommitCheckpoint(write *StoreWrite) error {
	if err := write.Commit(pebble.NoSync); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rows, t.ByteCount, t.deletedSpans = nil, 0, nil
	t.checkpointCount++
	return nil
}

// HasRows reports whether any row has changed since the last checkpoint.
func (t *WriteBackTable) HasRows() bool { return t.rows != nil }

// HasDeletedSpans reports whether a checkpoint must precede the next log entry.
func (t *WriteBackTable) HasDeletedSpans() bool { return len(t.deletedSpans) > 0 }

// ClearCaches frees their memory. It must follow the loading of a state, and an import of rows with their logged epoch.
func (t *WriteBackTable) ClearCaches(applied *State) {
	t.results = resultFilter{forgottenEpoch: applied.LoggedEpoch}
	t.setting, t.hasRows = settingCache{}, map[Table]bool{}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.partitionCaches = nil
}
