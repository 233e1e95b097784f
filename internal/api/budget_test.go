package api

import (
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

func TestReadBodyReservesWhatItAllocates(t *testing.T) {
	limit := BodyLimit{MaxSize: 100_000, ErrTooLarge: core.ErrTooLarge, MemoryFactor: 3}
	controller := admission.New(admission.Limits{MemoryBytes: 1 << 20})
	for _, size := range []int64{0, 1, initialBufferSize, initialBufferSize + 1, limit.MaxSize, limit.MaxSize + 1} {
		body := strings.Repeat("0123456", int(size))[:size]
		for _, declaredSize := range []int64{size, size / 2, core.UnknownSize} {
			ctx, request := controller.StartRequest(t.Context(), nil, 0)
			data, err := ReadBody(ctx, iotest.HalfReader(strings.NewReader(body)), declaredSize, limit)
			if size > limit.MaxSize {
				require.ErrorIs(t, err, core.ErrTooLarge)
			} else {
				require.NoError(t, err)
				require.Equal(t, body, string(data))
				require.EqualValues(t, cap(data)+2*len(data), controller.GetUsage().ReservedBytes)
			}
			request.Finish()
			require.Zero(t, controller.GetUsage().ReservedBytes)
		}
	}
}
