package shard

import "encoding/binary"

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
	Key       Key
	ID        [16]byte
}

const rowIDSuffixLength = 1 + len(Row{}.ID)

// appendBound appends the Pebble key that precedes all rows with the table, partition and key of r.
func (r *Row) appendBound(buffer []byte, kind Kind) []byte {
	buffer = append(buffer, byte(kind), byte(r.Table))
	if r.Table&Partitioned != 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, r.Partition)
	}
	return append(buffer, r.Key...)
}

// appendKey appends the row's Pebble key. The NUL before the ID sorts the rows of one key before
// those of any longer key.
func (r *Row) appendKey(buffer []byte, kind Kind) []byte {
	buffer = r.appendBound(buffer, kind)
	if r.Table&WithID != 0 {
		buffer = append(append(buffer, 0), r.ID[:]...)
	}
	return buffer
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
	row.Key = Key(rest)
	return row
}

// span is a range of Pebble keys.
type span struct{ lower, upper []byte }

// getSpan returns the shard's part of one partition of table.
func (d *Descriptor) getSpan(table Table, partition uint64) span {
	lower := Row{Table: table, Partition: partition, Key: d.Start}
	upper := Row{Table: table, Partition: partition, Key: d.End}
	switch {
	case d.End != "":
	case table&Partitioned != 0:
		upper.Partition++
	default:
		upper.Table++
	}
	return span{lower.appendBound(nil, d.Kind), upper.appendBound(nil, d.Kind)}
}

// The first bytes of the keys that belong to one replica and are followed by its shard's ID.
const (
	hardStatePrefix = 'h'
	logPrefix       = 'l'
	statePrefix     = 's'
	tombstonePrefix = 't'
)

// incarnationPrefix is followed by a node's ID.
const incarnationPrefix = 'i'

// remnantPrefix is followed by a kind and a first key.
const remnantPrefix = 'r'

func makeReplicaKey(prefix byte, id ID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 17), prefix), uint64(id))
}

func makeLogKey(id ID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(makeReplicaKey(logPrefix, id), index)
}
