package fsm

import (
	"crypto/sha256"
	"encoding/binary"
	"reflect"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A page of ComputeChecksum ends at the first of these limits.
const (
	checksumPageRows  = 1024
	checksumPageBytes = 256 << 10
)

// RowTypes holds a zero value of the type of each table whose rows contain a slice or a pointer. Without its type, a
// checksum cannot tell a zero element at the end of a slice, or a pointer to a zero value, from an appended field.
type RowTypes map[Table]codec.Message

// ComputeChecksum hashes the canonical form of the rows of reader, and of the part of its state that all replicas
// share. It calls finishPage after each page of rows, and stops if that fails.
func (m *Machine) ComputeChecksum(
	reader *Reader, finishPage func() error,
) (checksum [sha256.Size]byte, rowCount int64, _ error) {
	encoders := [256]valueEncoder{expiringResultTable: appendResult}
	for table, value := range m.RowTypes {
		encoders[table] = newValueEncoder(reflect.TypeOf(value).Elem())
	}
	hash, page := sha256.New(), appendSharedState(nil, *reader.state)
	for key, value := range reader.ScanAll() {
		// Formats 1 and 2 recorded other results than a replay of their logs does. They last for two minutes.
		if Table(key[1]) == resultTable {
			continue
		}
		page = append(binary.AppendUvarint(page, uint64(len(key))), key...)
		if appendValue := encoders[key[1]]; appendValue != nil {
			page = appendValue(page, value)
		} else {
			page = appendCanonical(page, value, nil)
		}
		if rowCount++; rowCount%checksumPageRows == 0 || len(page) >= checksumPageBytes {
			hash.Write(page)
			page = page[:0]
			if err := finishPage(); err != nil {
				return checksum, 0, err
			}
		}
	}
	hash.Write(page)
	return [sha256.Size]byte(hash.Sum(nil)), rowCount, reader.Err()
}

// valueEncoder appends the canonical form of a row's value.
type valueEncoder func(output, value []byte) []byte

// newValueEncoder also decodes each value, because the canonical form ignores the types of trailing zero fields.
func newValueEncoder(valueType reflect.Type) valueEncoder {
	layout, decoded := newValueLayout(valueType), codec.AsMessage(reflect.New(valueType).Interface())
	return func(output, value []byte) []byte {
		if codec.Decode(value, decoded) != nil {
			return append(append(output, malformedMarker), value...)
		}
		return appendCanonical(output, value, layout)
	}
}

func appendSharedState(output []byte, state State) []byte {
	state.Self, state.Truncated = 0, shard.Position{}
	// These depend on the release with which the replica applied a split or a change of members.
	state.LostAtSplit, state.Descriptor.Origin = nil, shard.Position{}
	return appendCanonical(output, codec.Encode(&state), newValueLayout(reflect.TypeFor[State]()))
}

// appendResult is a valueEncoder. It omits the message of a rejection, which a release may reword.
func appendResult(output, value []byte) []byte {
	var result routing.Result
	if codec.Decode(value, &result) != nil {
		return append(append(output, malformedMarker), value...)
	}
	output = appendCanonical(output, result.Payload, payloadLayout)
	result.Payload, result.Failure.Message = nil, ""
	return appendCanonical(output, codec.Encode(&result), nil)
}

// CaptureReader returns a Reader of the shard as it is now, which later commands do not affect. The caller closes
// the snapshot. It performs no I/O.
func (t *Transaction) CaptureReader(db *pebble.DB) (*Reader, *pebble.Snapshot) {
	snapshot := db.NewSnapshot()
	return NewReader(snapshot, t.machine, new(*t.state), t.table.CloneRows(func() {})), snapshot
}

// AppliedPosition returns the position of the last log entry that the reader's state includes entirely.
func (r *Reader) AppliedPosition() shard.Position { return r.state.Applied }
