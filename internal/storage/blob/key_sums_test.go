package blob

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// requireKeySums checks that SumKeys covers exactly keys.
func (f *fixture) requireKeySums(keys []Key) {
	expected := KeySums{}
	for _, key := range keys {
		expected.AddKey(key, 1)
	}
	sums, err := f.SumKeys(0, BucketCount/3)
	require.NoError(f.t, err)
	upperSums, err := f.SumKeys(BucketCount/3, BucketCount)
	require.NoError(f.t, err)
	sums.AddSums(upperSums, 1)
	require.Equal(f.t, expected, sums)
}

func TestKeySumsFollowTheCatalog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(12, smallSize)
		f.requireKeySums(keys)
		require.NoError(t, f.Confirm(keys[:8]))
		require.NoError(t, f.Confirm(keys[:2]))
		f.requireKeySums(keys)
		f.restart(f.memory)
		require.True(t, f.HasKeySums())
		require.NoError(t, f.Delete([]Key{keys[0], keys[11]}))
		f.requireKeySums(keys[1:11])
	})
}

func TestRecomputeKeySumsCompletesAnUpgradedCatalog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(12, smallSize)
		require.NoError(t, f.Confirm(keys[:8]))
		require.NoError(t, f.updateCatalog(func(tx *transaction) error {
			tx.state.HasKeySums = false
			tx.keySumDeltas.AddSums(f.keySums, -1)
			return nil
		}))
		f.restart(f.memory)
		require.NoError(t, f.Delete(keys[:1]))
		require.False(t, f.HasKeySums())
		require.NoError(t, f.RecomputeKeySums(t.Context()))
		require.True(t, f.HasKeySums())
		f.requireKeySums(keys[1:])
	})
}
