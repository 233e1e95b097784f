package blob

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCanceledDrainDoesNotSendTheNextToTheDataDirectory(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		_, onDiskA := f.addMovedBlobs()
		f.usedPercents.Store(diskB, 100)
		waitForDisks()
		id := f.getDisk(diskA).ID
		require.NoError(t, f.SetDiskDraining(id, true))
		f.AllowDrainToData(id)
		require.False(t, f.LacksMoveTarget(onDiskA[0]))
		require.NoError(t, f.SetDiskDraining(id, false))
		require.NoError(t, f.SetDiskDraining(id, true))
		require.True(t, f.LacksMoveTarget(onDiskA[0]), "other hosts must be offered the blob first")
	})
}
