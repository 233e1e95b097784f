package blob

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletionSurvivesAPowerCut(t *testing.T) {
	for _, size := range []int{smallSize, largeSize} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			keys := f.addBlobs(2, size)
			require.NoError(t, f.syncCatalog())
			require.NoError(t, f.Delete(keys[:1]))
			f.restart(f.captureDisk())
			require.Equal(t, keys[1:], f.requireConsistent())
		})
	}
}
