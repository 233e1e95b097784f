package trees_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

func TestRecordOfAReadEndsWithItsNode(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const maxAge = 10 * time.Minute
		f.setPolicy(control.RetentionPart, core.Policy{Prefix: "cache/", MaxAge: maxAge, IsSinceRead: true})
		f.mustSaveTree("cache/tree", "first")
		time.Sleep(maxAge / 2)
		listing, err := f.node.Volume.List(t.Context(), core.ListRequest{})
		require.NoError(t, err)
		f.StopNode(1)
		f.StopNode(2)
		result := make(chan error, 1)
		go func() { result <- f.node.Volume.RecordRead(t.Context(), listing.Files[0]) }()
		synctest.Wait()
		require.Empty(t, result)

		f.StopNode(0)
		synctest.Wait()
		require.Len(t, result, 1)
		require.ErrorIs(t, <-result, core.ErrUnavailable)
	}, withDefaultEpochs)
}
