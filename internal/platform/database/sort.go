package database

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// minSortedCount is the size of the smallest batch that CommitSorted sorts.
const minSortedCount = 16

type batchRecord struct {
	key, value []byte
	index      int
	isDelete   bool
}

// CommitSorted commits the effect of batch: the last write of each key, in key order. The memtable starts
// each insertion from the previous one, so that order spares it most of its search. The caller closes batch.
func CommitSorted(db *pebble.DB, batch *pebble.Batch, options *pebble.WriteOptions) error {
	if batch.Count() < minSortedCount {
		return batch.Commit(options)
	}
	records, reader := make([]batchRecord, batch.Count()), batch.Reader()
	for index := range records {
		kind, key, value, _, err := reader.Next()
		if err != nil || kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindDelete {
			return batch.Commit(options) // the position of a range deletion matters
		}
		records[index] = batchRecord{key: key, value: value, index: index, isDelete: kind == pebble.InternalKeyKindDelete}
	}
	slices.SortFunc(records, func(a, b batchRecord) int { return cmp.Or(bytes.Compare(a.key, b.key), b.index-a.index) })
	records = slices.CompactFunc(records, func(a, b batchRecord) bool { return bytes.Equal(a.key, b.key) })

	sorted := db.NewBatchWithSize(batch.Len())
	defer sorted.Close()
	for _, record := range records { // Set and Delete fail only on an indexed batch
		if record.isDelete {
			_ = sorted.Delete(record.key, nil)
		} else {
			_ = sorted.Set(record.key, record.value, nil)
		}
	}
	return sorted.Commit(options)
}
