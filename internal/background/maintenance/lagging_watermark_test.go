package maintenance

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/service/watermark"
)

func TestLaggingWatermarkHidesNoOtherFailure(t *testing.T) {
	lagging := fmt.Errorf("raise the watermark: %w", watermark.ErrLagging)
	require.True(t, isOnlyLagging(errors.Join(nil, errors.Join(lagging, nil))))
	require.False(t, isOnlyLagging(errors.Join(nil, errors.Join(lagging, errSuspended))))
	require.False(t, isOnlyLagging(errUnresolved))
}
