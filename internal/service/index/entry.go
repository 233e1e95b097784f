package index

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// MinReplicaCount is the number of hosts that hold any acknowledged content.
	MinReplicaCount = 2
	// sharedRefCount is the number of refs from which content has one more replica.
	sharedRefCount = 100
)

// CountRequiredReplicas returns the number of replicas that the entry should have in a cluster with
// hostCount usable hosts.
func (e *Entry) CountRequiredReplicas(hostCount int) int {
	if e.RefCount >= sharedRefCount && hostCount > MinReplicaCount {
		return MinReplicaCount + 1
	}
	return MinReplicaCount
}

// ToContent returns the entry as the data plane sees it.
func (e *Entry) ToContent(fingerprint core.Fingerprint) core.Content {
	return core.Content{Fingerprint: fingerprint, Size: e.Size, Replicas: e.Replicas, MD5: e.MD5}
}

// EncodeKey returns the shard key of fingerprint.
func EncodeKey(fingerprint core.Fingerprint) shard.Key { return shard.Key(fingerprint[:]) }

// DecodeKey is the inverse of EncodeKey.
func DecodeKey(key shard.Key) (fingerprint core.Fingerprint) {
	copy(fingerprint[:], key)
	return fingerprint
}

func getEntry(reader *shard.Reader, key shard.Key) (entry Entry, exists bool) {
	exists = reader.Get(shard.Row{Table: entryTable, Key: key}, &entry)
	return entry, exists
}

// measureCounters counts entries as Items and their sizes as Bytes.
func (e *Entry) measureCounters() shard.Counters {
	return shard.Counters{Rows: 1 + e.RefCount, Items: 1, Bytes: e.Size}
}

func setEntry(tx *shard.Transaction, key shard.Key, entry *Entry) {
	tx.Set(shard.Row{Table: entryTable, Key: key}, entry)
}

// lookUpEntry is getEntry with a LinkEpoch. While the entry has refs, that is the logged epoch, because
// the release of the last ref raises ReleaseEpoch to it. The node's own epoch would not do: the log may
// lag behind it.
func lookUpEntry(reader *shard.Reader, key shard.Key) (Entry, bool) {
	entry, exists := getEntry(reader, key)
	entry.LinkEpoch = reader.LoggedEpoch()
	if entry.RefCount == 0 {
		entry.LinkEpoch = min(entry.LinkEpoch, entry.ReleaseEpoch)
	}
	return entry, exists
}

func serveLookup(_ context.Context, reader *shard.Reader, key shard.Key, _ *codec.Empty) (Entry, error) {
	entry, exists := lookUpEntry(reader, key)
	if !exists {
		return entry, newMissingError(key)
	}
	return entry, nil
}

func newMissingError(key shard.Key) error {
	return fmt.Errorf("%w: SHA-256 %s", core.ErrContentMissing, DecodeKey(key))
}

// applySetReplicas implements safety rule 9: the replicas that the caller verified are all still
// listed, so no other command has queued their deletion.
func applySetReplicas(tx *shard.Transaction, key shard.Key, request *setReplicasRequest) (codec.Empty, error) {
	entry, exists := getEntry(&tx.Reader, key)
	if !exists || !slices.Equal(entry.Replicas, request.Expected) {
		coverage.Mark("replica list changed under a repair")
		return codec.Empty{}, fmt.Errorf("%w: the replicas of %s have changed", core.ErrPrecondition, DecodeKey(key))
	}
	isListed := func(location core.Location) bool { return slices.Contains(entry.Replicas, location) }
	added := slices.DeleteFunc(slices.Clone(request.Replicas), isListed)
	if len(omitRetiredNodes(tx, added)) < len(added) {
		return codec.Empty{}, fmt.Errorf("%w: the removal of the node of a new replica has begun", core.ErrFenced)
	}
	relistReplicas(tx, key, entry.Replicas, request.Replicas)
	entry.Replicas = request.Replicas
	setEntry(tx, key, &entry)
	if len(entry.Replicas) != MinReplicaCount || entry.RefCount >= sharedRefCount {
		requestRepair(tx, key, entry.Replicas[len(entry.Replicas)-1].Blob)
	}
	return codec.Empty{}, nil
}

// relistReplicas updates nodeTable and queues the deletion of the blobs that are no longer listed.
func relistReplicas(tx *shard.Transaction, key shard.Key, before, after []core.Location) {
	makeRow := func(location core.Location) shard.Row {
		return shard.Row{Table: nodeTable, Partition: uint64(location.Node), Key: key, ID: location.Blob}
	}
	for _, location := range before {
		if !slices.Contains(after, location) {
			tx.Delete(makeRow(location))
			Deletions.Enqueue(tx, key, location.Blob, &location.Node)
		}
	}
	for _, location := range after {
		if !slices.Contains(before, location) {
			tx.Set(makeRow(location), &codec.Empty{})
		}
	}
}

func requestRepair(tx *shard.Transaction, key shard.Key, requestID [16]byte) {
	tx.Set(shard.Row{Table: repairTable, Key: key}, new(core.CommandID(requestID)))
}

func applyRequestRepair(tx *shard.Transaction, key shard.Key, requestID *core.CommandID) (codec.Empty, error) {
	requestRepair(tx, key, *requestID)
	return codec.Empty{}, nil
}

// applyFinishRepair keeps a request that was made after the finished check began.
func applyFinishRepair(tx *shard.Transaction, key shard.Key, requestID *core.CommandID) (codec.Empty, error) {
	var latest core.CommandID
	if row := (shard.Row{Table: repairTable, Key: key}); tx.Get(row, &latest) && latest == *requestID {
		tx.Delete(row)
	}
	return codec.Empty{}, nil
}
