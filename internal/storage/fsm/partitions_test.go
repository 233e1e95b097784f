package fsm

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// countingSource counts its iterators, and opens none while err is set.
type countingSource struct {
	pebble.Reader
	iteratorCount int
	err           error
}

func (s *countingSource) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if s.iteratorCount++; s.err != nil {
		return nil, s.err
	}
	return s.Reader.NewIter(options)
}

func (f tableFixture) setPartitionRow(partition uint64, key shard.Key, exists bool) {
	f.runCommand(func(tx *Transaction) {
		if row := (Row{Table: secondaryTable, Partition: partition, Key: key}); exists {
			tx.Set(row, new(storedCounter))
		} else {
			tx.Delete(row)
		}
	})
}

func TestListPartitionsSeeksOnlyAfterDeletions(t *testing.T) {
	f := newTableFixture(t)
	source := &countingSource{Reader: f.db}
	requireListing := func(expectedIteratorCount int, expected ...uint64) {
		t.Helper()
		reader := f.newReader()
		reader.source, source.iteratorCount = source, 0
		require.Equal(t, expected, reader.ListPartitions(secondaryTable))
		require.Equal(t, source.err, reader.Err())
		require.Equal(t, expectedIteratorCount, source.iteratorCount)
	}
	f.setPartitionRow(1, "d", true)
	f.setPartitionRow(1, "e", true)
	f.setPartitionRow(4, "p", true)
	requireListing(3, 1, 4)
	f.writeCheckpoint()
	requireListing(0, 1, 4)
	f.setPartitionRow(2, "d", true)
	requireListing(0, 1, 2, 4)
	f.setPartitionRow(1, "d", false)
	f.setPartitionRow(2, "d", false)
	requireListing(2, 1, 4)

	// A failed read must not remove a partition from later listings.
	f.setPartitionRow(1, "d", false)
	source.err = errors.New("read failed")
	requireListing(1, 4)
	source.err = nil
	requireListing(3, 1, 4)

	// The state of a new shard has a key whose second byte can equal the table.
	f.table.applyChanges([]rowChange{{key: MakeReplicaKey(StatePrefix, shard.ID(secondaryTable)<<56)}})
	requireListing(0, 1, 4)

	f.state.Descriptor.End = "k"
	f.state.Descriptor.Generation++
	requireListing(2, 1)
}

func TestListPartitionsMatchesAScanBesideOtherListings(t *testing.T) {
	f, random := newTableFixture(t), rand.New(rand.NewPCG(1, 0))
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	readers.Go(func() {
		for !isDone.Load() {
			f.newReader().ListPartitions(secondaryTable)
		}
	})
	for range 2000 {
		f.setPartitionRow(random.Uint64N(6), shard.Key(rune('d'+random.IntN(2))), random.IntN(2) == 0)
		switch random.IntN(40) {
		case 0:
			f.table.ClearCaches(f.state)
		case 1, 2, 3:
			f.writeCheckpoint()
		}
		var expected []uint64
		for row := range f.newReader().Scan(Row{Table: secondaryTable}) {
			expected = append(expected, row.Partition)
		}
		require.Equal(t, slices.Compact(expected), f.newReader().ListPartitions(secondaryTable))
	}
}
