package namespace

import (
	"cmp"
	"maps"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// The times in the file of a link command tell the kind of write:
//
//   - A client's write has neither Modified nor Created.
//   - A renewal has the Modified of the link that it replaces. It raises only the last write.
//   - A restore has a Created, whose value is ignored, or IsFromTrash.

// setTimes completes the times of file, whose Path is not set yet. current is the link that it replaces, or nil.
func setTimes(tx *fsm.Transaction, path core.Path, file, current *core.File) {
	created := computeCreation(tx, path, file, current)
	// A client may have cached a later version than the one from the trash.
	if file.Modified == 0 || file.Modified > tx.Time() || file.IsFromTrash && !path.IsHidden() {
		setModified(tx, file)
	} else {
		file.LastWrite = tx.Time()
	}
	file.SetCreated(created)
}

// computeCreation returns the core.RetentionItem.Created of file.
func computeCreation(tx *fsm.Transaction, path core.Path, file, current *core.File) core.Timestamp {
	isClientWrite := file.Modified == 0
	switch {
	case file.Created != 0 || file.IsFromTrash:
		return 0
	case isClientWrite && (current == nil || path.IsHidden()): // Each push creates its tag or manifest anew.
		return tx.EarliestTime()
	case current == nil || current.GetCreated() > tx.Time():
		return 0
	}
	return current.GetCreated()
}

// setModified dates file by the ordering time, but starts its age no earlier than the leader's clock says.
func setModified(tx *fsm.Transaction, file *core.File) {
	if file.Modified = tx.Time(); file.Attributes.Expires == 0 && tx.OrderingTime() < tx.Time() {
		file.Modified, file.LastWrite = tx.OrderingTime(), tx.Time()
	}
}

// isRestoreOfCurrent reports whether file restores the user's file current, and so changes nothing that a client sees.
func isRestoreOfCurrent(tx *fsm.Transaction, current, file *core.File) bool {
	return tx.Version() >= core.Version5 && !current.Path.IsHidden() && file.Created != 0 && !file.IsFromTrash &&
		file.Modified == current.Modified && file.HasSameContent(current) &&
		file.Attributes.Expires == current.Attributes.Expires &&
		file.Attributes.ContentType == current.Attributes.ContentType &&
		maps.Equal(file.Attributes.Metadata, current.Attributes.Metadata)
}

// setVersion4Times is setTimes for the commands of core.Version4 and earlier.
func (r *linkRequest) setVersion4Times(tx *fsm.Transaction, path core.Path, current *core.File) {
	file, now := &r.File, tx.Time()
	switch {
	case file.Modified == 0 || file.Modified > now:
		setModified(tx, file)
	case file.IsFromTrash && !path.IsHidden():
		file.RankTime = file.Modified
		setModified(tx, file)
	case tx.Version() == core.Version4:
		file.LastWrite = now
	default:
		file.LastRead = now
	}
	if file.RankTime >= file.Modified {
		file.RankTime = 0
	}
	if tx.Version() == core.Version4 && current != nil && !current.Path.IsHidden() {
		file.Created = min(cmp.Or(file.Created, file.RankTime, file.Modified),
			cmp.Or(current.Created, current.RankTime, current.Modified))
	}
	if file.Created >= file.Modified {
		file.Created = 0
	}
}
