package fsm

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

type storedCounter = core.Epoch

const (
	plainTable     Table = 1
	secondaryTable       = 2 | Partitioned | WithID
)

// tableFixture is a replica without Raft for the keys from "c" to "w", between the rows of two other shards.
type tableFixture struct {
	*testing.T
	db    *pebble.DB
	state *State
	table *WriteBackTable
}

func newTableFixture(t *testing.T) tableFixture {
	db, err := database.Open(database.Config{
		FS: vfs.NewMem(), Directory: "db", MemTableBytes: 256 << 10, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	for _, key := range []shard.Key{"b", "w"} {
		for partition := range uint64(3) {
			for _, row := range []Row{
				{Table: plainTable, Key: key}, {Table: secondaryTable, Partition: partition, Key: key},
			} {
				require.NoError(
					t,
					db.Set(row.AppendKey(nil, shard.Namespace), codec.Encode(new(storedCounter)), pebble.NoSync),
				)
			}
		}
	}
	return tableFixture{
		t,
		db,
		&State{Descriptor: shard.Descriptor{Kind: shard.Namespace, Start: "c", End: "w"}},
		&WriteBackTable{},
	}
}

func (f tableFixture) runCommand(apply func(*Transaction)) {
	tx := NewTransaction(f.db, &Machine{}, f.state, f.table, nil)
	tx.verifiesInserts = true
	apply(tx)
	tx.publishChanges()
	require.NoError(f, tx.Err())
}

func (f tableFixture) newReader() *Reader {
	return &Reader{source: f.db, table: f.table, descriptor: &f.state.Descriptor}
}

// writeCheckpoint returns the number of writes to Pebble.
func (f tableFixture) writeCheckpoint() (writeCount uint32) {
	write := NewStoreWrite(f.db)
	f.table.WriteRows(write, NewStoredReader(f.db, &f.state.Descriptor))
	writeCount = write.Batch.Count()
	require.NoError(f, f.table.CommitCheckpoint(write))
	return writeCount
}

func drawRow(random *rand.Rand) Row {
	key := shard.Key(rune('c' + random.IntN(20)))
	if random.IntN(2) == 0 {
		return Row{Table: plainTable, Key: key}
	}
	return Row{Table: secondaryTable, Partition: random.Uint64N(3), Key: key, ID: [16]byte{byte(1 + random.IntN(2))}}
}

// requireModel compares a read and a scan, both from the row first, with model.
func requireModel(t *testing.T, model map[Row]storedCounter, reader *Reader, first Row) {
	var value storedCounter
	expected, exists := model[first]
	require.Equal(t, exists, reader.Get(first, &value), "row %v", first)
	require.Equal(t, expected, value, "row %v", first)

	compareRows := func(a, b Row) int {
		return slices.Compare(a.AppendKey(nil, shard.Namespace), b.AppendKey(nil, shard.Namespace))
	}
	var expectedRows, actualRows []Record[storedCounter]
	for _, row := range slices.SortedFunc(maps.Keys(model), compareRows) {
		if row.Table == first.Table && compareRows(row, first) >= 0 {
			expectedRows = append(expectedRows, Record[storedCounter]{row, model[row]})
		}
	}
	for row, data := range reader.Scan(first) {
		reader.Decode(data, &value)
		actualRows = append(actualRows, Record[storedCounter]{row, value})
	}
	require.Equal(t, expectedRows, actualRows, "scan from %v", first)
	require.NoError(t, reader.Err())
}

func TestWriteBackTableMatchesAMap(t *testing.T) {
	for seed := range uint64(8) {
		t.Logf("seed %d", seed)
		f, random, model := newTableFixture(t), rand.New(rand.NewPCG(seed, 0)), map[Row]storedCounter{}
		writeRow := func(tx *Transaction) {
			row, value := drawRow(random), storedCounter(random.Uint32())
			_, exists := model[row]
			switch model[row] = value; {
			case random.IntN(3) == 0:
				tx.Delete(row)
				delete(model, row)
			case !exists && random.IntN(4) > 0:
				tx.Insert(row, &value)
			default:
				tx.Set(row, &value)
			}
		}
		for range 300 {
			f.runCommand(func(tx *Transaction) {
				before := maps.Clone(model)
				for range random.IntN(6) {
					writeRow(tx)
				}
				requireModel(t, model, &tx.Reader, drawRow(random))
				requireModel(t, before, f.newReader(), drawRow(random))
			})
			if random.IntN(40) == 0 {
				end := Row{Table: secondaryTable, Partition: random.Uint64N(3)}
				bounds := Span{
					(&Row{Table: end.Table}).appendBound(nil, shard.Namespace),
					end.appendBound(nil, shard.Namespace),
				}
				f.runCommand(func(tx *Transaction) { tx.deleteRows(bounds) })
				maps.DeleteFunc(model, func(row Row, _ storedCounter) bool {
					return row.Table == end.Table && row.Partition < end.Partition
				})
				f.writeCheckpoint()
			}
			if random.Uint64N(2<<seed) == 0 {
				f.writeCheckpoint()
				requireModel(t, model, NewStoredReader(f.db, &f.state.Descriptor), drawRow(random))
			}
		}
		left := NewStoredReader(f.db, &shard.Descriptor{Kind: shard.Namespace, End: "c"})
		require.Len(t, slices.Collect(left.ScanStoredSpans(left.GetKindSpan())), 4, "spans of the left neighbor")
	}
}

func TestShortLivedRowsNeverReachPebble(t *testing.T) {
	f := newTableFixture(t)
	transient := Row{Table: plainTable, Key: "d"}
	overwritten := Row{Table: plainTable, Key: "e"}
	f.runCommand(func(tx *Transaction) { tx.Insert(transient, new(storedCounter)) })
	for range 10 {
		f.runCommand(func(tx *Transaction) { tx.Set(overwritten, new(storedCounter)) })
	}
	f.runCommand(func(tx *Transaction) { tx.Delete(transient) })
	require.EqualValues(t, 1, f.writeCheckpoint())
}

func TestInsertOfAnExistingRowIsDetected(t *testing.T) {
	f, row := newTableFixture(t), Row{Table: plainTable, Key: "d"}
	f.runCommand(func(tx *Transaction) { tx.Insert(row, new(storedCounter)) })
	tx := NewTransaction(f.db, &Machine{}, f.state, f.table, nil)
	tx.verifiesInserts = true
	tx.Insert(row, new(storedCounter))
	require.ErrorContains(t, tx.Err(), "exists")
}

func TestBatchOfReadsSeesLaterCheckpoints(t *testing.T) {
	f, row := newTableFixture(t), Row{Table: plainTable, Key: "d"}
	reader := f.newReader()
	reader.RunBatch(func() {
		require.False(t, reader.Has(row))
		f.runCommand(func(tx *Transaction) { tx.Insert(row, new(storedCounter)) })
		require.True(t, reader.Has(row))
		f.writeCheckpoint()
		require.True(t, reader.Has(row))
	})
}

// Each command moves the only row to another key, and increments its value.
func TestReadersSeeWholeCommandsInOrder(t *testing.T) {
	f := newTableFixture(t)
	makeRow := func(value storedCounter) Row { return Row{Table: plainTable, Key: shard.Key(rune('c' + value*7%20))} }
	f.runCommand(func(tx *Transaction) { tx.Insert(makeRow(0), new(storedCounter)) })
	var applied atomic.Uint64
	var readers sync.WaitGroup
	const commandCount = 2000
	readers.Go(func() {
		for applied.Load() < commandCount {
			lowest, reader := storedCounter(applied.Load()), f.newReader()
			var values []storedCounter
			for _, data := range reader.Scan(Row{Table: plainTable}) {
				values = append(values, 0)
				reader.Decode(data, &values[len(values)-1])
			}
			if !assert.Len(t, values, 1) || !assert.GreaterOrEqual(t, values[0], lowest) {
				return
			}
		}
	})
	for value := storedCounter(1); value <= commandCount; value++ {
		f.runCommand(func(tx *Transaction) {
			tx.Delete(makeRow(value - 1))
			tx.Insert(makeRow(value), &value)
		})
		if applied.Store(uint64(value)); value%3 == 0 {
			f.writeCheckpoint()
		}
	}
	readers.Wait()
}
