package registry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestTagFromAClockThatRanAheadDisplacesNoLaterOne(t *testing.T) {
	now := core.NewTimestamp(time.Now())
	node := &manifestNode{file: core.File{Path: "manifest", Modified: now.Add(-time.Hour)}}
	ages := map[string]time.Duration{"future": -24 * time.Hour, "newer": time.Hour, "older": 2 * time.Hour}
	for name, age := range ages {
		file := core.File{Path: core.Path(name), Modified: now.Add(-age)}
		node.tags = append(node.tags, &tagNode{name: name, file: file, manifest: node})
	}
	plan := planRetention(inventory{"": node}, &core.Policy{MaxAge: time.Minute, KeepLastCount: 1}, now)
	require.Len(t, plan.tags, 1)
	require.Equal(t, "older", plan.tags[0].name)
}

// slowTagVolume lists the tags as a shard would whose clocks are behind by lag.
type slowTagVolume struct {
	access.Volume
	lag time.Duration
}

func (v slowTagVolume) List(ctx context.Context, request core.ListRequest) (core.Listing, error) {
	listing, err := v.Volume.List(ctx, request)
	for index, file := range listing.Files {
		if file.Path.IsTag() {
			clock := *file.Clock
			clock.Latest, file.Modified, file.Clock = clock.Latest.Add(-v.lag), file.Modified.Add(-v.lag), &clock
			listing.Files[index] = file
		}
	}
	return listing, err
}

func TestTagAgesByTheClockOfItsOwnShard(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.pushTag("v1")
		r, rule := repository{slowTagVolume{image.getVolume(), time.Hour}, image.name}, core.Policy{MaxAge: time.Minute}
		for _, expectedCount := range []int{0, 1} {
			now := core.NewTimestamp(time.Now())
			pass := retentionPass{repository: r, rule: &rule, now: now, leaderClock: shard.NewTimeSample(now)}
			require.NoError(t, pass.planDeletes(t.Context()))
			require.Len(t, pass.plan.tags, expectedCount)
			time.Sleep(rule.MaxAge + time.Second)
		}
	})
}
