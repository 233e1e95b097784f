package api

import (
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestReadBodyReservesWhatItAllocates(t *testing.T) {
	limit := BodyLimit{MaxSize: 100_000, ErrTooLarge: core.ErrTooLarge, MemoryFactor: 3}
	memory := Reservation{Budget: &BodyBudget{}}
	for _, size := range []int64{0, 1, initialBufferSize, initialBufferSize + 1, limit.MaxSize, limit.MaxSize + 1} {
		body := strings.Repeat("0123456", int(size))[:size]
		for _, declaredSize := range []int64{size, size / 2, core.UnknownSize} {
			data, err := memory.ReadBody(iotest.HalfReader(strings.NewReader(body)), declaredSize, limit)
			if size > limit.MaxSize {
				require.ErrorIs(t, err, core.ErrTooLarge)
			} else {
				require.NoError(t, err)
				require.Equal(t, body, string(data))
				require.EqualValues(t, cap(data)+2*len(data), memory.Budget.reservedBytes)
			}
			memory.Release()
			require.Zero(t, memory.Budget.reservedBytes)
			require.Empty(t, memory.Budget.bytesByTokenID)
		}
	}
}
