package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestOnlyRepeatedConversionFailuresOutlastOtherSuccesses(t *testing.T) {
	failures := newConversionFailures()
	interrupted, stuck, other := core.Fingerprint{1}, core.Fingerprint{2}, core.Fingerprint{3}
	failures.recordFailure(interrupted)
	failures.recordFailure(stuck)
	require.True(t, failures.isUnresolved())
	failures.recordSuccess(other)
	require.False(t, failures.isUnresolved())

	failures.recordFailure(stuck)
	failures.recordSuccess(other)
	require.True(t, failures.isUnresolved())
	failures.recordSuccess(stuck)
	require.False(t, failures.isUnresolved())
}
