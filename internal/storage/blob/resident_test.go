package blob

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

const testSaving = 7

func (f *fixture) addResidentFragments(sizes ...int) (keys []Key) {
	for _, size := range sizes {
		writer := f.CreateResidentWriter()
		writer.SetFragmentSaving(testSaving)
		keys = append(keys, f.sealFragment(writer, size))
	}
	return keys
}

func TestResidentFragmentsSurviveReplayCompactionAndRescan(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deleted := f.addResidentFragments(testBlockSize, testBlockSize, testBlockSize)
		kept := append(f.addResidentFragments(1, testBlockSize, smallSize), f.addBlob(smallSize))
		requireKept := func() {
			require.ElementsMatch(t, kept, f.requireConsistent())
			require.EqualValues(t, 3*testSaving, f.GetUsage().SavedBytes)
			require.EqualValues(t, 1+testBlockSize+2*smallSize, f.GetUsage().ContentBytes)
			f.requireErasure()
		}
		f.restart(f.captureDisk())
		require.ElementsMatch(t, slices.Concat(deleted, kept), f.requireConsistent())
		segment := f.getRow(kept[0]).Extent
		require.NotZero(t, segment)
		require.NoError(t, f.Delete(deleted))
		f.requireErasure()
		require.NotEqual(t, segment, f.getRow(kept[0]).Extent)
		requireKept()
		f.restartWithCatalog(vfs.NewMem(), nil)
		requireKept()
	})
}

func TestDamagedResidentFragmentIsNotAdopted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addResidentFragments(smallSize, smallSize, smallSize)
		f.flipBit(keys[0], 0)
		f.flipBit(keys[1], smallSize+headerSize/2)
		report, err := f.Audit(t.Context(), true)
		require.NoError(t, err)
		require.EqualValues(t, 2, report.CorruptBlobs)
		f.restartWithCatalog(vfs.NewMem(), nil)
		require.NoError(t, f.WaitForAdoption(t.Context()))
		f.requireErasure()
		require.Equal(t, keys[2:], f.requireConsistent())
	})
}

func TestResidentWriterSealsOnlyFragments(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key, data := f.generateBlob(smallSize)
		writer := f.CreateResidentWriter()
		require.NoError(t, appendRawBlocks(writer, data))
		_, err := writer.Seal(key, smallSize)
		require.ErrorIs(t, err, core.ErrInvalid)
		require.NoError(t, writer.Close())
		require.Empty(t, f.requireConsistent())
	})
}
