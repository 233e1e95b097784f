package watermark_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestWatermarkIsForgottenWhenItsCollectorIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, shards := nodetest.Start(t, 3).Nodes[0], &routing.Map{}
		collector, _ := member.Router.Map().Lookup(shard.Namespace, "")
		shards.Update(collector)
		tracker := watermark.NewTracker(member.Router.WithMap(shards), watermark.MaxLag)
		epoch := member.Endpoint.Epochs().Now()
		require.NoError(t, tracker.WaitUntilAbove(t.Context(), epoch))

		collector.Generation += 1 << 16 // as after a merge
		shards.Update(collector)
		require.Greater(t, tracker.GetDueEpoch(), epoch)
		collector.Generation += 1 << 24 // as after a forced recovery
		shards.Update(collector)
		require.Less(t, tracker.GetDueEpoch(), epoch)
	})
}
