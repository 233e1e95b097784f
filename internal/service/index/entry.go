package index

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ToContent returns the entry as the data plane sees it.
func (e *Entry) ToContent(fingerprint core.Fingerprint) core.Content {
	return core.Content{Fingerprint: fingerprint, Size: e.Size, Replicas: e.Replicas, MD5: e.MD5, Encoding: e.Encoding}
}

// ListLocations returns the replicas and fragments of the entry. The caller must not modify them.
func (e *Entry) ListLocations() []core.Location {
	return e.ToContent(core.Fingerprint{}).ListLocations()
}

// EncodeKey returns the shard key of fingerprint.
func EncodeKey(fingerprint core.Fingerprint) shard.Key { return shard.Key(fingerprint[:]) }

// DecodeKey is the inverse of EncodeKey.
func DecodeKey(key shard.Key) (fingerprint core.Fingerprint) {
	copy(fingerprint[:], key)
	return fingerprint
}

func getEntry(reader *fsm.Reader, key shard.Key) (entry Entry, exists bool) {
	exists = reader.Get(fsm.Row{Table: entryTable, Key: key}, &entry)
	return entry, exists
}

// measureCounters counts entries as Items and their sizes as Bytes.
func (e *Entry) measureCounters() shard.Counters {
	return shard.Counters{Rows: 1 + e.RefCount, Items: 1, Bytes: e.Size}
}

func setEntry(tx *fsm.Transaction, key shard.Key, entry *Entry) {
	if tx.Version() >= core.Version2 { // other voters may have applied the command before their upgrade
		moveClassRow(tx, key, entry, encodeClass(entry.GetClass()))
	}
	tx.Set(fsm.Row{Table: entryTable, Key: key}, entry)
}

// lookUpEntry is getEntry with a LinkEpoch. While the entry has refs, that is the logged epoch, because
// the release of the last ref raises ReleaseEpoch to it. The node's own epoch would not do: the log may
// lag behind it.
func lookUpEntry(reader *fsm.Reader, key shard.Key) (Entry, bool) {
	entry, exists := getEntry(reader, key)
	entry.LinkEpoch, entry.Generation = reader.LoggedEpoch(), reader.Descriptor().Generation
	if entry.RefCount == 0 {
		entry.LinkEpoch = min(entry.LinkEpoch, entry.ReleaseEpoch)
	}
	return entry, exists
}

func serveLookup(_ context.Context, reader *fsm.Reader, key shard.Key, _ *codec.Empty) (Entry, error) {
	entry, exists := lookUpEntry(reader, key)
	if !exists {
		return entry, newMissingError(key)
	}
	return entry, nil
}

func newMissingError(key shard.Key) error {
	return fmt.Errorf("%w: SHA-256 %s", core.ErrContentMissing, DecodeKey(key))
}

func requestRepair(tx *fsm.Transaction, key shard.Key, requestID [16]byte) {
	tx.Set(fsm.Row{Table: repairTable, Key: key}, new(core.CommandID(requestID)))
}

func applyRequestRepair(tx *fsm.Transaction, key shard.Key, requestID *core.CommandID) (codec.Empty, error) {
	requestRepair(tx, key, *requestID)
	return codec.Empty{}, nil
}

// applyFinishRepair keeps a request that was made after the finished check began.
func applyFinishRepair(tx *fsm.Transaction, key shard.Key, requestID *core.CommandID) (codec.Empty, error) {
	var latest core.CommandID
	if row := (fsm.Row{Table: repairTable, Key: key}); tx.Get(row, &latest) && latest == *requestID {
		tx.Delete(row)
	}
	return codec.Empty{}, nil
}
