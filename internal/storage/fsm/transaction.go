package fsm

import (
	"bytes"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Transaction is a command's view of its shard. Reads see earlier writes, and all writes of a
// command become visible and durable together. A command touches only rows of its own key, unless its kind of
// shard never splits.
type Transaction struct {
	Reader
	machine *Machine
	// applyRangeCommand applies a split, a merge or a forced recovery, which involve the node's other replicas.
	applyRangeCommand func(*routing.Operation) ([]byte, error)
	time              core.Timestamp
	clockLead         core.Timestamp
	earliestLag       core.Timestamp
	epoch             core.Epoch
	version           core.ClusterVersion
	afterCommit       []func()
	// OutboxDelta is the number of outbox rows added, minus those acknowledged.
	OutboxDelta int64
	// verifiesInserts makes Insert check its precondition, at the price of a read.
	verifiesInserts bool
	missedRequest   []byte
}

// GetMissedRequest returns the encoded request of an earlier attempt of the command that had Header.MayMiss and got
// core.ErrContentMissing. It is empty if there was none.
func (t *Transaction) GetMissedRequest() []byte { return t.missedRequest }

// Time returns a time that the clocks of a majority of the voters had not passed when the command was proposed.
func (t *Transaction) Time() core.Timestamp { return t.time }

// Counters returns the shard's counters, for the command to update.
func (t *Transaction) Counters() *shard.Counters { return &t.state.Counters }

// Set writes row.
func (t *Transaction) Set(row Row, value codec.Message) { t.stageRow(t.encodeKey(&row), value, false) }

// Insert is Set for a row that does not exist. If the row is deleted before the next checkpoint, Pebble never sees it.
func (t *Transaction) Insert(row Row, value codec.Message) {
	if t.verifiesInserts && t.Has(row) {
		t.RecordError(fmt.Errorf("insert into table %#x: the row of key %q and ID %x exists",
			row.Table, row.Key, row.ID))
	}
	t.stageRow(t.encodeKey(&row), value, true)
}

// Delete removes row, if it exists.
func (t *Transaction) Delete(row Row) {
	t.staged = append(t.staged, rowChange{bytes.Clone(t.encodeKey(&row)), bufferedRow{isDeleted: true}})
}

// MayHaveRows returns false if table is empty, with one read for many commands. Only commands of format 1 may add rows
// to table. Replicas can get different answers for an empty table, so the answer must not change the command's effect.
func (t *Transaction) MayHaveRows(table Table) bool {
	if t.Version() < core.Version2 {
		return true
	}
	known := t.table.hasRows
	if _, isKnown := known[table]; !isKnown {
		known[table] = false
		for range t.Scan(Row{Table: table}) {
			known[table] = true
			break
		}
	}
	return known[table]
}

// AfterCommit runs function, which must not block, once queries can see the command's writes.
func (t *Transaction) AfterCommit(function func()) { t.afterCommit = append(t.afterCommit, function) }

// RunAfterCommit runs the functions of AfterCommit. The replica calls it once it has published the applied state.
func (t *Transaction) RunAfterCommit() {
	for _, function := range t.afterCommit {
		function()
	}
}

// stageRow keeps key and the encoding of value in one allocation. It takes over the memory of key as a buffer.
func (t *Transaction) stageRow(key []byte, value codec.Message, isNew bool) {
	t.buffer = codec.Append(key, value)
	data := bytes.Clone(t.buffer)
	t.staged = append(t.staged, rowChange{data[:len(key)], bufferedRow{value: data[len(key):], isNew: isNew}})
}

// importRows writes rows that another shard has scanned.
func (t *Transaction) importRows(rows []RawRow) {
	for _, row := range rows {
		t.staged = append(t.staged, rowChange{row.Key, bufferedRow{value: row.Value}})
	}
}

// saveState stores the state of another replica together with the rows.
func (t *Transaction) saveState(saved *State) {
	t.stageRow(MakeReplicaKey(StatePrefix, saved.Descriptor.ID), saved, false)
}

// deleteRows removes the shard's rows within bounds, which no later command may write. They stay visible until
// the end of the log entry.
func (t *Transaction) deleteRows(bounds Span) {
	t.table.deletedSpans = append(t.table.deletedSpans, bounds)
}

// publishChanges ends a command. After a storage error its writes may be wrong, so no query sees them.
func (t *Transaction) publishChanges() {
	if t.err == nil {
		t.table.applyChanges(t.staged)
	}
	t.staged = t.staged[:0]
}

// OrderingTime is the likely time (clock.go) of the command. It follows the order of the log, unless most clocks were
// set back. It can be too early, so no age may start at it.
func (t *Transaction) OrderingTime() core.Timestamp { return t.time - t.clockLead }

// EarliestTime has been reached by a majority of the voters' clocks. Before core.Version5 it is OrderingTime.
func (t *Transaction) EarliestTime() core.Timestamp { return t.OrderingTime() - t.earliestLag }
