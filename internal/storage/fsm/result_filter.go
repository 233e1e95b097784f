package fsm

import (
	"encoding/binary"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// MaxFilteredPartitions covers the epochs that new commands carry, and the expiries that they have.
	MaxFilteredPartitions = 16
	// MaxLoadedResults bounds the scan at the first use of a partition to about a millisecond.
	MaxLoadedResults = 4096
)

// resultFilter proves from memory that a command has no result, which is true of all but
// repeats. It belongs to the replica's goroutine, and never changes the effect of a command.
type resultFilter struct {
	// partitions is in the order of first use.
	partitions []filteredPartition
	// forgottenEpoch is at least the epoch of every command that has applied, has no recorded result, and is missing
	// from partitions.
	forgottenEpoch core.Epoch
}

type filteredPartition struct {
	table     Table
	partition uint64
	// hashes covers all rows of the partition. It is nil if they exceeded maxLoadedResults at its first use.
	hashes map[uint32]struct{}
}

// addRow notes that row may be written, and returns false if it certainly does not exist yet.
func (f *resultFilter) addRow(reader *Reader, row Row) (mayExist bool) {
	hashes := f.findHashes(reader, row)
	if hashes == nil {
		return true
	}
	hash := hashCommandID(row.ID)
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
	added := filteredPartition{table: row.Table, partition: row.Partition, hashes: loadHashes(reader, row)}
	if len(f.partitions) == MaxFilteredPartitions {
		if evicted := f.partitions[0]; evicted.table == resultTable {
			f.forgottenEpoch = max(f.forgottenEpoch, core.Epoch(evicted.partition))
		}
		f.partitions = slices.Delete(f.partitions, 0, 1)
	}
	f.partitions = append(f.partitions, added)
	return added.hashes
}

// loadHashes returns the value of filteredPartition.hashes for the partition of row.
func loadHashes(reader *Reader, row Row) map[uint32]struct{} {
	hashes := map[uint32]struct{}{}
	for key := range reader.scanRaw(GetSpan(reader.descriptor, row.Table, row.Partition)) {
		if len(hashes) == MaxLoadedResults {
			return nil
		}
		hashes[hashCommandID(parseRow(key).ID)] = struct{}{}
	}
	return hashes
}

// hashCommandID relies on IDs that are random, or differ from another one in their last byte.
func hashCommandID(id [16]byte) uint32 {
	return binary.LittleEndian.Uint32(id[:]) ^ binary.LittleEndian.Uint32(id[len(id)-4:])
}
