package fsck

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestComparisonsAreSpreadOverTheInterval(t *testing.T) {
	const shardCount, hourCount = 2400, 24
	random, start := rand.New(rand.NewPCG(1, 1)), time.Unix(1_800_000_123, 0)
	var countsByHour [hourCount]int
	for range shardCount {
		id, comparisonCount := shard.ID(random.Int64()), 0
		for hour := range countsByHour {
			previous := start.Add(time.Duration(hour) * time.Hour)
			if hasComparisonTime(id, hourCount*time.Hour, previous, previous.Add(time.Hour)) {
				countsByHour[hour]++
				comparisonCount++
			}
		}
		require.Equal(t, 1, comparisonCount, "shard %s", id)
	}
	for hour, count := range countsByHour {
		require.InDelta(t, shardCount/hourCount, count, 40, "hour %d", hour)
	}
}
