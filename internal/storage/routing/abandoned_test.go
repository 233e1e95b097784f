package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedSlowRoundTripsCauseALongTolerance(t *testing.T) {
	calls := []*Call{{}}
	recordContention(calls, time.Millisecond)
	recordContention(calls, 2*time.Second)
	require.LessOrEqual(t, calls[0].tolerance, 20*time.Millisecond)
	for range 4 {
		recordContention(calls, 2*time.Second)
	}
	require.Greater(t, calls[0].tolerance, 4*time.Second)
}
