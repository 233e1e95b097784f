package control

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A mirror holds only committed records, and may be newer than every surviving control replica. A forced recovery
// therefore copies what the shard lacks from the mirror, or all records if no replica survives.

var restoreCommand = fsm.NewCommand[restoreRequest, codec.Empty](shard.Control, 26)

// listRestoreRequests returns the commands that advance a replica with descriptor and counters to the mirror.
func (m *Mirror) listRestoreRequests(
	descriptor *shard.Descriptor, counters shard.Counters,
) (requests []restoreRequest) {
	current := m.view.Load()
	since := cursor{Lineage: computeLineage(descriptor), Version: uint64(counters.Items)}
	isEmpty := since.Version == 0
	if isEmpty {
		since.Lineage = current.cursor.Lineage
	}
	for page := current.readChanges(since); len(page.Records) > 0; page = current.readChanges(since) {
		since = cursor{Lineage: page.Lineage, Version: page.Records[len(page.Records)-1].Version}
		if isEmpty {
			page.Lineage = computeLineage(descriptor)
		}
		requests = append(requests, restoreRequest{Page: page, IsFirst: len(requests) == 0})
	}
	return requests
}

func applyRestore(tx *fsm.Transaction, request *restoreRequest) error {
	switch lineage := getLineage(&tx.Reader); {
	case request.Page.Lineage < lineage:
		return nil
	case request.Page.Lineage > lineage && request.IsFirst: // The replica has missed an earlier forced recovery.
		for _, old := range slices.Collect(scanRecords(&tx.Reader, makeVersionRow(0))) {
			tx.Delete(makeNameRow(old.Name))
			tx.Delete(makeVersionRow(old.Version))
		}
		tx.Counters().Items = 0
	}
	for _, restored := range request.Page.Records {
		if version := int64(restored.Version); version > tx.Counters().Items {
			tx.Counters().Items = version - 1
			putRecord(tx, restored)
		}
	}
	return nil
}
