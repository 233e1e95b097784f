package fsm

import (
	"encoding/binary"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Table names a set of rows: a number below 48, combined with the flags of its key layout.
type Table uint8

// The flags of a Table.
const (
	// Partitioned orders the rows by Row.Partition before Row.Key, for a secondary index or a queue.
	Partitioned Table = 0x80
	// WithID allows many rows for one key, distinguished by Row.ID.
	WithID Table = 0x40
)

// The tables that every shard has.
const (
	// resultTable is partitioned by the command's epoch.
	resultTable = 49 | Partitioned | WithID
	// expiringResultTable is partitioned by the period in which the command expires.
	expiringResultTable = 50 | Partitioned | WithID
)

// Row addresses one value. It belongs to the shard that covers Key, and follows Key in a split.
type Row struct {
	Table     Table
	Partition uint64
	Key       shard.Key
	ID        [16]byte
}

const rowIDSuffixLength = 1 + len(Row{}.ID)

// appendBound appends the Pebble key that precedes all rows with the table, partition and key of r.
func (r *Row) appendBound(buffer []byte, kind shard.Kind) []byte {
	buffer = append(buffer, byte(kind), byte(r.Table))
	if r.Table&Partitioned != 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, r.Partition)
	}
	return append(buffer, r.Key...)
}

// AppendKey appends the row's Pebble key. The NUL before the ID sorts the rows of one key before
// those of any longer key.
func (r *Row) AppendKey(buffer []byte, kind shard.Kind) []byte {
	buffer = r.appendBound(buffer, kind)
	if r.Table&WithID != 0 {
		buffer = append(append(buffer, 0), r.ID[:]...)
	}
	return buffer
}

// GetKeyPrefixes returns the prefixes that the Pebble key of a row shares with all rows of its table, and of its partition.
func GetKeyPrefixes(key []byte) (table, partition []byte) {
	if Table(key[1])&Partitioned != 0 {
		return key[:2], key[:2+8]
	}
	return key[:2], key[:2]
}

func parseRow(key []byte) Row {
	row, rest := Row{Table: Table(key[1])}, key[2:]
	if row.Table&Partitioned != 0 {
		row.Partition, rest = binary.BigEndian.Uint64(rest), rest[8:]
	}
	if row.Table&WithID != 0 {
		keyLength := len(rest) - rowIDSuffixLength
		row.ID, rest = [16]byte(rest[keyLength+1:]), rest[:keyLength]
	}
	row.Key = shard.Key(rest)
	return row
}

// Span is a range of Pebble keys.
type Span struct{ Lower, Upper []byte }

// GetSpan returns the shard's part of one partition of table.
func GetSpan(d *shard.Descriptor, table Table, partition uint64) Span {
	lower := Row{Table: table, Partition: partition, Key: d.Start}
	upper := Row{Table: table, Partition: partition, Key: d.End}
	switch {
	case d.End != "":
	case table&Partitioned != 0:
		upper.Partition++
	default:
		upper.Table++
	}
	return Span{lower.appendBound(nil, d.Kind), upper.appendBound(nil, d.Kind)}
}

// StatePrefix is the first byte of the key of a replica's state.
const StatePrefix = 's'

// MakeReplicaKey returns the Pebble key of a record that belongs to the local replica of shard id.
func MakeReplicaKey(prefix byte, id shard.ID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 17), prefix), uint64(id))
}
