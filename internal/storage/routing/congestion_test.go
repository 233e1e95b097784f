package routing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneOverloadedLeaderAmongManyIsNoCongestion(t *testing.T) {
	var router Router
	for _, overloadedCount := range []int{100, 0, 10, 11, 1} {
		for index := range 100 {
			router.congestion.recordAnswer(index < overloadedCount)
		}
		require.Equal(t, overloadedCount > 10, router.SampleCongestion(), overloadedCount)
	}
	require.False(t, router.SampleCongestion())
}
