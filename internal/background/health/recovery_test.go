package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelapseOfDiskOrNetworkDoublesTheRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tested verdict
		countSamplesUntil := func(isSlow bool, own time.Duration) (count int) {
			for ; tested.isSlow != isSlow; count++ {
				tested.addSample(own, time.Millisecond)
			}
			return count
		}
		measureRecovery := func() int {
			require.Equal(t, slowScore, countSamplesUntil(true, time.Second))
			tested.addSample(time.Second, time.Millisecond)
			return countSamplesUntil(false, time.Millisecond)
		}
		for _, expected := range []int{10, 20, 40, 80, 160, 320, 640, 640} {
			require.Equal(t, expected, measureRecovery())
			time.Sleep(relapseWindow - time.Second)
		}
		time.Sleep(time.Second)
		require.Equal(t, minRecoverySampleCount, measureRecovery())
	})
}
