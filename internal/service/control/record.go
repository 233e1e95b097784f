package control

import (
	"encoding/binary"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// recordTable maps a name to its record, and versionTable maps a version to the same record.
	recordTable fsm.Table = iota + 1
	versionTable
)

// The names of records, or their prefixes.
const (
	memberPrefix         = "member/"
	shardPrefix          = "shard/"
	tokenPrefix          = "token/"
	policyPrefix         = "rule/"
	initializedName      = "setting/initialized"
	reclaimSuspendedName = "setting/reclaim-suspended"
)

// maxPageBytes keeps one page of changes well below rpc.MaxFrameSize.
const maxPageBytes = 2 << 20

func formatMemberName(id core.NodeID) string { return memberPrefix + id.String() }

func formatShardName(kind shard.Kind, start shard.Key) string {
	return shardPrefix + kind.String() + "/" + string(start)
}

func (r *record) isTombstone() bool {
	return *r == record{Name: r.Name, Version: r.Version, RuleName: r.RuleName}
}

// isEvicted reports whether r describes a member that must never return.
func (r *record) isEvicted() bool { return r.Departure > replaced }

func makeNameRow(name string) fsm.Row { return fsm.Row{Table: recordTable, Key: shard.Key(name)} }

func makeVersionRow(version uint64) fsm.Row {
	return fsm.Row{Table: versionTable, Key: shard.Key(binary.BigEndian.AppendUint64(nil, version))}
}

// getRecord returns a tombstone with version zero for a name that was never written.
func getRecord(tx *fsm.Transaction, name string) record {
	stored := record{Name: name}
	tx.Get(makeNameRow(name), &stored)
	return stored
}

// putRecord stores updated under the next version. The shard's Items counter is the last version.
func putRecord(tx *fsm.Transaction, updated record) {
	tx.Delete(makeVersionRow(getRecord(tx, updated.Name).Version))
	tx.Counters().Items++
	updated.Version = uint64(tx.Counters().Items)
	tx.Set(makeNameRow(updated.Name), &updated)
	tx.Set(makeVersionRow(updated.Version), &updated)
}

// scanRecords yields the records of first.Table from first onward.
func scanRecords(reader *fsm.Reader, first fsm.Row) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for _, value := range reader.Scan(first) {
			stored := new(record)
			if reader.Decode(value, stored); !yield(stored) {
				return
			}
		}
	}
}

func getLineage(reader *fsm.Reader) uint64 { return computeLineage(reader.Descriptor()) }

// computeLineage grows with each forced recovery of the shard, which adds at least 1<<16 to its generation.
func computeLineage(descriptor *shard.Descriptor) uint64 { return descriptor.Generation >> 16 }

// readChanges returns the first page of the control shard's records after since.
func readChanges(reader *fsm.Reader, since cursor) changes {
	return buildPage(getLineage(reader), since, func(firstVersion uint64) iter.Seq[*record] {
		return scanRecords(reader, makeVersionRow(firstVersion))
	})
}

// buildPage returns the first page after since from a source that has the given lineage.
func buildPage(lineage uint64, since cursor, scan func(firstVersion uint64) iter.Seq[*record]) changes {
	page, byteCount := changes{Lineage: lineage}, 0
	if lineage < since.Lineage {
		return page
	}
	if lineage > since.Lineage {
		since.Version = 0
	}
	for next := range scan(since.Version + 1) {
		if page.HasMore = byteCount > maxPageBytes; page.HasMore {
			break
		}
		page.Records = append(page.Records, *next)
		byteCount += next.Msgsize()
	}
	return page
}
