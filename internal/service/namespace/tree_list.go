package namespace

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Invariants:
//   - The use count of a ref equals the number of lists that own or borrow it, and are not dropped.
//   - A use count of zero is final. A list's row remains until it is dropped and all its counts are zero.

const (
	// maxChildCount includes a node's own bytes and its times. It keeps a position within one byte.
	maxChildCount  = tree.MaxFanout + 2
	maxLenderCount = 8
	// listIDLength is the number of random bytes of a list ID.
	listIDLength = 12
)

// NewListID returns a random ID for a child list.
func NewListID() core.RefID {
	id := core.NewID[core.RefID]()
	clear(id[listIDLength:])
	return id
}

// deriveRefID leaves the last byte zero, since the index derives further command IDs from that.
func deriveRefID(list core.RefID, position int) core.RefID {
	binary.BigEndian.PutUint32(list[listIDLength:], uint32(position+1)<<8)
	return list
}

// parseRefID undoes deriveRefID. The position of any other ID is that of no ref.
func parseRefID(id core.RefID) (list core.RefID, position int) {
	list, position = id, int(binary.BigEndian.Uint32(id[listIDLength:])>>8)-1
	if clear(list[listIDLength:]); deriveRefID(list, position) != id {
		return list, -1
	}
	return list, position
}

// insertList writes the list of item. It borrows the refs that it can, and owns the others.
func insertList(tx *fsm.Transaction, group shard.Key, hold core.RefID, item *StagedItem) {
	list := &ChildList{Node: item.Hold.Target.Fingerprint, Hold: hold, Epoch: tx.Epoch()}
	isMissing := make(map[Target]bool, len(item.Children))
	for _, child := range item.Children {
		isMissing[child] = true
	}
	for _, lender := range listCandidates(&tx.Reader, group, item.ReplacedNodes) {
		if len(list.Loans) == maxLenderCount {
			break
		}
		if loan := borrowRefs(tx, group, lender, isMissing); len(loan.Positions) > 0 {
			list.Loans = append(list.Loans, loan)
		}
	}
	for _, child := range item.Children {
		if isMissing[child] {
			child.newSummedRef(group, deriveRefID(item.List, len(list.Refs)), tx.Epoch()).RecordInsertion(tx)
			list.Refs = append(list.Refs, OwnRef{Target: child, UseCount: 1})
		}
	}
	tx.Insert(makeListRow(group, item.List), list)
	addListCount(tx, group, 1)
	tx.Set(makeNewestListRow(group, list.Node), &item.List)
}

// listCandidates returns the lists of nodes, each after its own lenders, which usually have more of its refs.
func listCandidates(reader *fsm.Reader, group shard.Key, nodes []core.Fingerprint) (candidates []core.RefID) {
	for _, node := range nodes {
		var id core.RefID
		if !reader.Get(makeNewestListRow(group, node), &id) {
			continue
		}
		list, _ := getList(reader, group, id)
		for _, loan := range list.Loans {
			candidates = append(candidates, loan.Lender)
		}
		candidates = append(candidates, id)
	}
	return candidates
}

// borrowRefs removes from isMissing what lender can lend. It takes no ref that the index may lack, because the
// borrower could be registered before that is delivered.
func borrowRefs(tx *fsm.Transaction, group shard.Key, lender core.RefID, isMissing map[Target]bool) Loan {
	loan := Loan{Lender: lender}
	list, exists := getList(&tx.Reader, group, lender)
	if !exists || TreeAcquisitions.Get(&tx.Reader, group, list.Hold) != nil {
		return loan
	}
	for position := range list.Refs {
		if ref := &list.Refs[position]; ref.UseCount > 0 && isMissing[ref.Target] {
			delete(isMissing, ref.Target)
			ref.UseCount++
			loan.Positions = append(loan.Positions, byte(position))
		}
	}
	if len(loan.Positions) > 0 {
		coverage.Mark("child list borrowed refs")
		tx.Set(makeListRow(group, lender), &list)
	}
	return loan
}

// applyDropList can be repeated at any time, because no list ID is used twice.
func applyDropList(tx *fsm.Transaction, group shard.Key, id *core.RefID) (codec.Empty, error) {
	list, exists := getList(&tx.Reader, group, *id)
	if !exists || list.IsDropped {
		return codec.Empty{}, nil
	}
	for _, loan := range list.Loans {
		lender, _ := getList(&tx.Reader, group, loan.Lender)
		for _, position := range loan.Positions {
			returnRef(tx, group, loan.Lender, &lender, int(position))
		}
		setList(tx, group, loan.Lender, &lender)
	}
	for position := range list.Refs {
		returnRef(tx, group, *id, &list, position)
	}
	list.IsDropped, list.Loans = true, nil
	setList(tx, group, *id, &list)
	var newest core.RefID
	if row := makeNewestListRow(group, list.Node); tx.Get(row, &newest) && newest == *id {
		tx.Delete(row)
	}
	return codec.Empty{}, nil
}

// returnRef ends one use of a ref of list. The caller writes list.
func returnRef(tx *fsm.Transaction, group shard.Key, id core.RefID, list *ChildList, position int) {
	ref := &list.Refs[position]
	if ref.UseCount--; ref.UseCount == 0 {
		queueTreeRelease(tx, group, deriveRefID(id, position), ref.Target)
	}
}

// serveListRefs returns core.ErrNotFound for a list that is dropped or gone.
func serveListRefs(_ context.Context, reader *fsm.Reader, group shard.Key, id *core.RefID) (refs ListRefs, _ error) {
	newDroppedError := func() error { return fmt.Errorf("%w: child list %s", core.ErrNotFound, *id) }
	list, exists := getList(reader, group, *id)
	if !exists || list.IsDropped {
		return refs, newDroppedError()
	}
	for position, ref := range list.Refs {
		refs.Own = append(refs.Own, UsedRef{ID: deriveRefID(*id, position), Target: ref.Target})
	}
	for _, loan := range list.Loans {
		lender, exists := getList(reader, group, loan.Lender)
		if !exists { // The list was dropped during this query.
			return ListRefs{}, newDroppedError()
		}
		for _, position := range loan.Positions {
			used := UsedRef{ID: deriveRefID(loan.Lender, int(position)), Target: lender.Refs[position].Target}
			refs.Borrowed = append(refs.Borrowed, used)
		}
	}
	refs.IsQueued = TreeAcquisitions.Get(reader, group, list.Hold) != nil
	return refs, nil
}

func getList(reader *fsm.Reader, group shard.Key, id core.RefID) (list ChildList, exists bool) {
	exists = reader.Get(makeListRow(group, id), &list)
	return list, exists
}

// setList removes a list that nothing uses.
func setList(tx *fsm.Transaction, group shard.Key, id core.RefID, list *ChildList) {
	if list.IsDropped && !slices.ContainsFunc(list.Refs, func(ref OwnRef) bool { return ref.UseCount > 0 }) {
		tx.Delete(makeListRow(group, id))
		addListCount(tx, group, -1)
	} else {
		tx.Set(makeListRow(group, id), list)
	}
}

func countLists(reader *fsm.Reader, group shard.Key) int64 {
	var count listCount
	reader.Get(fsm.Row{Table: listCountTable, Key: group}, &count)
	return count.Value
}

func addListCount(tx *fsm.Transaction, group shard.Key, delta int64) {
	row, count := fsm.Row{Table: listCountTable, Key: group}, listCount{countLists(&tx.Reader, group) + delta}
	if count.Value == 0 {
		tx.Delete(row)
	} else {
		tx.Set(row, &count)
	}
}

func makeListRow(group shard.Key, id core.RefID) fsm.Row {
	return fsm.Row{Table: listTable, Key: group, ID: id}
}

func makeNewestListRow(group shard.Key, node core.Fingerprint) fsm.Row {
	return fsm.Row{Table: newestListTable, Key: group, ID: [16]byte(node[:])}
}
