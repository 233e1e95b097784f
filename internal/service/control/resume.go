package control

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

var resumeCommand = fsm.NewCommand[SuspensionVersion, codec.Empty](shard.Control, 25)

// GetSuspensionVersion returns a value that changes with each suspension and resumption of reclamation.
func (m *Mirror) GetSuspensionVersion() SuspensionVersion {
	lineage := m.view.Load().cursor.Lineage
	return SuspensionVersion{Lineage: lineage, Version: m.getRecord(reclaimSuspendedName).Version}
}

// ResumeReclamation ends the suspension that RecordLoss began. It fails with core.ErrPrecondition unless
// expected is the current result of Mirror.GetSuspensionVersion.
func (s *Service) ResumeReclamation(ctx context.Context, expected SuspensionVersion) error {
	return submitCommand(ctx, s, resumeCommand, &expected)
}

func applyResume(tx *fsm.Transaction, expected *SuspensionVersion) error {
	current := SuspensionVersion{Lineage: getLineage(&tx.Reader), Version: getRecord(tx, reclaimSuspendedName).Version}
	if current != *expected {
		return fmt.Errorf("%w: another recovery command ran meanwhile; run `dedupvol recover resume` again",
			core.ErrPrecondition)
	}
	putRecord(tx, record{Name: reclaimSuspendedName})
	return nil
}
