package namespace

import (
	"context"
	"encoding/hex"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// groupPrefix starts the key of each group.
const groupPrefix = core.HiddenPrefix + "tree/"

// NewGroup returns the key of a new group.
func NewGroup() core.Path { return formatGroup(core.NewID[core.RefID]()) }

func formatGroup(id core.RefID) core.Path { return groupPrefix + core.Path(hex.EncodeToString(id[:])) }

// IsGroup reports whether the refs of path belong to holds and child lists.
func IsGroup(path core.Path) bool { return path.HasPrefix(groupPrefix) }

func getRootTarget(file *core.File) Target {
	return Target{Fingerprint: file.Fingerprint, IsSubtree: true}
}

func (t Target) newSummedRef(key shard.Key, id core.RefID, epoch core.Epoch) refsum.Ref {
	return refsum.Ref{Fingerprint: t.Fingerprint, ID: id, Path: core.Path(key), Epoch: epoch, IsSubtree: t.IsSubtree}
}

func queueTreeAcquisition(tx *fsm.Transaction, key shard.Key, id core.RefID, acquisition *TreeAcquisition) {
	TreeAcquisitions.Enqueue(tx, key, id, acquisition)
	acquisition.Target.newSummedRef(key, id, acquisition.Epoch).RecordInsertion(tx)
}

func queueTreeRelease(tx *fsm.Transaction, key shard.Key, id core.RefID, target Target) {
	TreeReleases.Enqueue(tx, key, id, &TreeRelease{Target: target, Epoch: tx.LoggedEpoch()})
	target.newSummedRef(key, id, tx.LoggedEpoch()).RecordRemoval(tx)
}

// isTreeRefAcquired is isAcquired for TreeReleases. A list is dropped only after its own refs were acquired.
func isTreeRefAcquired(reader *fsm.Reader, row fsm.Row) bool {
	return TreeAcquisitions.Get(reader, row.Key, row.ID) == nil
}

// findGroupRef returns the ID of the acquisition that delivers the ref id of a hold or of a list.
func findGroupRef(reader *fsm.Reader, group shard.Key, id core.RefID) (acquisition core.RefID, exists bool) {
	if reader.Has(fsm.Row{Table: holdTable, Key: group, ID: id}) {
		return id, true
	}
	listID, position := parseRefID(id)
	list, _ := getList(reader, group, listID)
	return list.Hold, position >= 0 && position < len(list.Refs) && list.Refs[position].UseCount > 0
}

// serveTreeRef reads the ref first, so a missing acquisition was delivered and is not still to come.
func serveTreeRef(_ context.Context, reader *fsm.Reader, key shard.Key, id *core.RefID) (refState, error) {
	acquisition, exists := findGroupRef(reader, key, *id)
	if !IsGroup(core.Path(key)) {
		acquisition, exists = *id, hasRef(reader, key, *id)
	}
	return refState{IsAcquired: exists && TreeAcquisitions.Get(reader, key, acquisition) == nil}, nil
}

// scanHoldRefs is a refsum.Source of RefScanner.
func scanHoldRefs(reader *fsm.Reader, first refsum.Position) iter.Seq2[refsum.Position, refsum.Ref] {
	return func(yield func(refsum.Position, refsum.Ref) bool) {
		var hold Hold
		for row, value := range reader.Scan(fsm.Row{Table: holdTable, Key: first.Key, ID: first.ID}) {
			reader.Decode(value, &hold)
			if !yield(refsum.Position{Key: row.Key, ID: row.ID}, hold.Target.newSummedRef(row.Key, row.ID, 0)) {
				return
			}
		}
	}
}

// scanListRefs is a refsum.Source of RefScanner. The refs of a list share a position.
func scanListRefs(reader *fsm.Reader, first refsum.Position) iter.Seq2[refsum.Position, refsum.Ref] {
	return func(yield func(refsum.Position, refsum.Ref) bool) {
		for row, value := range reader.Scan(fsm.Row{Table: listTable, Key: first.Key, ID: first.ID}) {
			var list ChildList
			reader.Decode(value, &list)
			for _, ref := range list.ListLiveRefs(row.ID) {
				if !yield(refsum.Position{Key: row.Key, ID: row.ID}, ref.Target.newSummedRef(row.Key, ref.ID, 0)) {
					return
				}
			}
		}
	}
}

// ListLiveRefs returns the own refs with a positive use count. id is that of l.
func (l *ChildList) ListLiveRefs(id core.RefID) (refs []UsedRef) {
	for position, ref := range l.Refs {
		if ref.UseCount > 0 {
			refs = append(refs, UsedRef{ID: deriveRefID(id, position), Target: ref.Target})
		}
	}
	return refs
}

// ListUsedRefs returns the IDs of the refs that l owns or borrows, unless it is dropped. id is that of l.
func (l *ChildList) ListUsedRefs(id core.RefID) (refs []core.RefID) {
	if l.IsDropped {
		return nil
	}
	for position := range l.Refs {
		refs = append(refs, deriveRefID(id, position))
	}
	for _, loan := range l.Loans {
		for _, position := range loan.Positions {
			refs = append(refs, deriveRefID(loan.Lender, int(position)))
		}
	}
	return refs
}

// FindWrongUseCounts returns the refs whose use counts differ from the number of their users. lists are those of a group.
func FindWrongUseCounts(lists []fsm.Record[ChildList]) (wrong []core.RefID) {
	differences := map[core.RefID]int64{}
	for _, list := range lists {
		for position, ref := range list.Value.Refs {
			differences[deriveRefID(list.ID, position)] += ref.UseCount
		}
		for _, id := range list.Value.ListUsedRefs(list.ID) {
			differences[id]--
		}
	}
	for id, difference := range differences {
		if difference != 0 {
			wrong = append(wrong, id)
		}
	}
	return wrong
}
