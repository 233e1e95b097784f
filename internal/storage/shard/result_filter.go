package shard

import (
	"encoding/binary"
	"slices"
)

// maxFilteredPartitions covers the epochs that new commands carry, and the expiries that they have.
const maxFilteredPartitions = 16

// resultFilter proves from memory that a command has no recorded result, which is true of all but
// repeats. It belongs to the replica's goroutine, and never changes the effect of a command.
type resultFilter struct {
	// partitions is in the order of first use.
	partitions []filteredPartition
}

type filteredPartition struct {
	table     Table
	partition uint64
	// hashes covers all rows of the partition. It is nil if there were any before its first use.
	hashes map[uint32]struct{}
}

// addRow notes that row may be written, and returns false if it certainly does not exist yet.
func (f *resultFilter) addRow(reader *Reader, row Row) (mayExist bool) {
	hashes := f.findHashes(reader, row)
	if hashes == nil {
		return true
	}
	// Command IDs are random, or differ from another one in their last byte.
	hash := binary.LittleEndian.Uint32(row.ID[:]) ^ binary.LittleEndian.Uint32(row.ID[len(row.ID)-4:])
	_, mayExist = hashes[hash]
	hashes[hash] = struct{}{}
	return mayExist
}

func (f *resultFilter) findHashes(reader *Reader, row Row) map[uint32]struct{} {
	for _, known := range slices.Backward(f.partitions) {
		if known.table == row.Table && known.partition == row.Partition {
			return known.hashes
		}
	}
	added := filteredPartition{table: row.Table, partition: row.Partition, hashes: map[uint32]struct{}{}}
	for range reader.scanSpans(reader.descriptor.getSpan(row.Table, row.Partition)) {
		added.hashes = nil
	}
	if len(f.partitions) == maxFilteredPartitions {
		f.partitions = slices.Delete(f.partitions, 0, 1)
	}
	f.partitions = append(f.partitions, added)
	return added.hashes
}
