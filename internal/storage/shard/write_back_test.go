package shard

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

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

const partitionedTable = 2 | Partitioned | WithID

// tableFixture is a replica without Raft for the keys from "c" to "w", between the rows of two other shards.
type tableFixture struct {
	*testing.T
	db      *pebble.DB
	replica *replica
}

func newTableFixture(t *testing.T) tableFixture {
	db, err := database.Open(database.Config{
		FS: vfs.NewMem(), Directory: "db", MemTableBytes: 256 << 10, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	for _, key := range []Key{"b", "w"} {
		for partition := range uint64(3) {
			for _, row := range []Row{
				{Table: counterTable, Key: key}, {Table: partitionedTable, Partition: partition, Key: key},
			} {
				require.NoError(t, db.Set(row.appendKey(nil, Namespace), codec.Encode(new(counter)), pebble.NoSync))
			}
		}
	}
	return tableFixture{t, db, &replica{state: state{Descriptor: Descriptor{Kind: Namespace, Start: "c", End: "w"}}}}
}

func (f tableFixture) runCommand(apply func(*Transaction)) {
	a := newApplication(f.db, f.replica)
	a.verifiesInserts = true
	apply(a.Transaction)
	a.publishChanges()
	require.NoError(f, a.err)
}

func (f tableFixture) newReader() *Reader {
	return &Reader{source: f.db, table: &f.replica.table, descriptor: &f.replica.state.Descriptor}
}

// writeCheckpoint returns the number of writes to Pebble.
func (f tableFixture) writeCheckpoint() (writeCount uint32) {
	write := newStoreWrite(f.db)
	f.replica.table.writeRows(write, newStoredReader(f.db, &f.replica.state.Descriptor))
	writeCount = write.batch.Count()
	require.NoError(f, f.replica.table.commitCheckpoint(write))
	return writeCount
}

func drawRow(random *rand.Rand) Row {
	key := Key(rune('c' + random.IntN(20)))
	if random.IntN(2) == 0 {
		return Row{Table: counterTable, Key: key}
	}
	return Row{Table: partitionedTable, Partition: random.Uint64N(3), Key: key, ID: [16]byte{byte(1 + random.IntN(2))}}
}

// requireModel compares a read and a scan, both from the row first, with model.
func requireModel(t *testing.T, model map[Row]counter, reader *Reader, first Row) {
	var value counter
	expected, exists := model[first]
	require.Equal(t, exists, reader.Get(first, &value), "row %v", first)
	require.Equal(t, expected, value, "row %v", first)

	compareRows := func(a, b Row) int {
		return slices.Compare(a.appendKey(nil, Namespace), b.appendKey(nil, Namespace))
	}
	var expectedRows, actualRows []Record[counter]
	for _, row := range slices.SortedFunc(maps.Keys(model), compareRows) {
		if row.Table == first.Table && compareRows(row, first) >= 0 {
			expectedRows = append(expectedRows, Record[counter]{row, model[row]})
		}
	}
	for row, data := range reader.Scan(first) {
		reader.Decode(data, &value)
		actualRows = append(actualRows, Record[counter]{row, value})
	}
	require.Equal(t, expectedRows, actualRows, "scan from %v", first)
	require.NoError(t, reader.err)
}

func TestWriteBackTableMatchesAMap(t *testing.T) {
	for seed := range uint64(8) {
		t.Logf("seed %d", seed)
		f, random, model := newTableFixture(t), rand.New(rand.NewPCG(seed, 0)), map[Row]counter{}
		writeRow := func(tx *Transaction) {
			row, value := drawRow(random), counter(random.Uint32())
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
				end := Row{Table: partitionedTable, Partition: random.Uint64N(3)}
				bounds := span{(&Row{Table: end.Table}).appendBound(nil, Namespace), end.appendBound(nil, Namespace)}
				f.runCommand(func(tx *Transaction) { tx.deleteRows(bounds) })
				maps.DeleteFunc(model, func(row Row, _ counter) bool {
					return row.Table == end.Table && row.Partition < end.Partition
				})
				f.writeCheckpoint()
			}
			if random.Uint64N(2<<seed) == 0 {
				f.writeCheckpoint()
				requireModel(t, model, newStoredReader(f.db, &f.replica.state.Descriptor), drawRow(random))
			}
		}
		left := newStoredReader(f.db, &Descriptor{Kind: Namespace, End: "c"})
		require.Len(t, slices.Collect(left.scanStoredSpans(left.getKindSpan())), 4, "spans of the left neighbor")
	}
}

func TestShortLivedRowsNeverReachPebble(t *testing.T) {
	f := newTableFixture(t)
	transient := Row{Table: counterTable, Key: "d"}
	overwritten := Row{Table: counterTable, Key: "e"}
	f.runCommand(func(tx *Transaction) { tx.Insert(transient, new(counter)) })
	for range 10 {
		f.runCommand(func(tx *Transaction) { tx.Set(overwritten, new(counter)) })
	}
	f.runCommand(func(tx *Transaction) { tx.Delete(transient) })
	require.EqualValues(t, 1, f.writeCheckpoint())
}

func TestInsertOfAnExistingRowIsDetected(t *testing.T) {
	f, row := newTableFixture(t), Row{Table: counterTable, Key: "d"}
	f.runCommand(func(tx *Transaction) { tx.Insert(row, new(counter)) })
	a := newApplication(f.db, f.replica)
	a.verifiesInserts = true
	a.Insert(row, new(counter))
	require.ErrorContains(t, a.err, "exists")
}

func TestBatchOfReadsSeesLaterCheckpoints(t *testing.T) {
	f, row := newTableFixture(t), Row{Table: counterTable, Key: "d"}
	reader := f.newReader()
	reader.runBatch(func() {
		require.False(t, reader.Has(row))
		f.runCommand(func(tx *Transaction) { tx.Insert(row, new(counter)) })
		require.True(t, reader.Has(row))
		f.writeCheckpoint()
		require.True(t, reader.Has(row))
	})
}

// Each command moves the only row to another key, and increments its value.
func TestReadersSeeWholeCommandsInOrder(t *testing.T) {
	f := newTableFixture(t)
	makeRow := func(value counter) Row { return Row{Table: counterTable, Key: Key(rune('c' + value*7%20))} }
	f.runCommand(func(tx *Transaction) { tx.Insert(makeRow(0), new(counter)) })
	var applied atomic.Uint64
	var readers sync.WaitGroup
	const commandCount = 2000
	readers.Go(func() {
		for applied.Load() < commandCount {
			lowest, reader := counter(applied.Load()), f.newReader()
			var values []counter
			for _, data := range reader.Scan(Row{Table: counterTable}) {
				values = append(values, 0)
				reader.Decode(data, &values[len(values)-1])
			}
			if !assert.Len(t, values, 1) || !assert.GreaterOrEqual(t, values[0], lowest) {
				return
			}
		}
	})
	for value := counter(1); value <= commandCount; value++ {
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
