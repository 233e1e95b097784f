package balance

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestChooseSplitKey(t *testing.T) {
	var random *rand.Rand
	// drawRecentPath saves to the current build of project, or reads one of the last 200. A period has 10 builds.
	drawRecentPath := func(project string, period int) string {
		build := 1000 + 10*period + random.IntN(10)
		if random.IntN(6) > 0 {
			build -= random.IntN(200)
		}
		return fmt.Sprintf("ci/%s/%06d/%d", project, build, random.Uint32())
	}
	drawProject := func(projects string, period int) string {
		return drawRecentPath(string(projects[random.IntN(len(projects))]), period)
	}
	// drawJobPath repeats each project 32 times, as the requests of one job do.
	var drawCount, jobProject int
	drawJobPath := func(period int) string {
		if drawCount++; drawCount%32 == 1 {
			jobProject = random.IntN(800)
		}
		if drawCount%4 == 0 { // The last projects have a steady load.
			return "ci/900/a"
		}
		return fmt.Sprintf("ci/%03d/%d/%d", jobProject, period, random.Uint32())
	}
	for name, test := range map[string]struct {
		kind     shard.Kind
		minShare float64
		drawKey  func(period int) string
		// expected is a regular expression.
		expected string
	}{
		"uniform": {
			drawKey: func(int) string { return fmt.Sprintf("cache/%02d", random.IntN(100)) }, expected: "^cache/[45].$",
		},
		"one key": {drawKey: func(int) string { return "cache/a" }, expected: "^$"},
		"one key with most of the load": {
			drawKey: func(int) string { return fmt.Sprintf("cache/%02d", min(random.IntN(100), 5)) }, expected: "^$",
		},
		"one key beside further load": {
			drawKey: func(int) string { return fmt.Sprintf("cache/%02d", min(random.IntN(100), 30)) }, expected: "^cache/(29|30)$",
		},
		"parts too quiet": {minShare: 0.4, drawKey: func(period int) string { return drawProject("abbb", period) }, expected: "^$"},
		"sequential writer": {
			drawKey: func(period int) string { return fmt.Sprintf("%d%03d", period, random.IntN(1000)) }, expected: "^$",
		},
		"increasing builds":               {drawKey: func(period int) string { return drawRecentPath("b", period) }, expected: "^$"},
		"increasing builds after others":  {drawKey: func(period int) string { return drawProject("abbb", period) }, expected: "^ci/b/$"},
		"increasing builds before others": {drawKey: func(period int) string { return drawProject("bbbc", period) }, expected: "^ci/c/$"},
		"many projects":                   {drawKey: func(period int) string { return drawProject("abcdef", period) }, expected: "^ci/d/$"},
		"jobs of many projects":           {drawKey: drawJobPath, expected: "^ci/.../$"},
		"not a fingerprint":               {kind: shard.Index, drawKey: func(int) string { return fmt.Sprint(random.Int()) }, expected: "^$"},
	} {
		descriptor := shard.Descriptor{Kind: max(test.kind, shard.Namespace)}
		for seed := range uint64(20) {
			random = rand.New(rand.NewPCG(seed, 0))
			var samples keySamples
			for period := range 2 {
				require.Empty(t, samples.chooseSplitKeys(&descriptor, 0, 2), name)
				keys := make([]shard.Key, 512)
				for index := range keys {
					keys[index] = shard.Key(test.drawKey(period))
				}
				samples.addKeys(keys)
			}
			keys := samples.chooseSplitKeys(&descriptor, test.minShare, 2)
			require.Regexp(t, test.expected, append(keys, "")[0], "%s, seed %d", name, seed)
		}
	}
}

// drawSamples returns two periods of keys.
func drawSamples(drawKey func(random *rand.Rand, period int) string) (samples keySamples) {
	random := rand.New(rand.NewPCG(1, 0))
	for period := range 2 {
		keys := make([]shard.Key, 512)
		for index := range keys {
			keys[index] = shard.Key(drawKey(random, period))
		}
		samples.addKeys(keys)
	}
	return samples
}

func TestSplitIntoSeveralPartsSeparatesProjectsOnly(t *testing.T) {
	samples := drawSamples(func(random *rand.Rand, period int) string {
		return fmt.Sprintf("ci/%c/%d%03d/a", "abcccccd"[random.IntN(8)], period, random.IntN(1000))
	})
	descriptor := &shard.Descriptor{Kind: shard.Namespace}
	require.Equal(t, []shard.Key{"ci/b/", "ci/c/", "ci/d/"}, samples.chooseSplitKeys(descriptor, 0, maxPartCount))
	require.Equal(t, []shard.Key{"ci/c/"}, samples.chooseSplitKeys(descriptor, 0.2, maxPartCount))

	samples = drawSamples(func(random *rand.Rand, _ int) string { return fmt.Sprintf("%03d", random.IntN(1000)) })
	keys := samples.chooseSplitKeys(descriptor, 0, maxPartCount)
	require.Len(t, keys, maxPartCount-1)
	for index, key := range keys {
		number, _ := strconv.Atoi(string(key))
		require.InDelta(t, 1000*(index+1)/maxPartCount, number, 60)
	}
}

func TestOnlyIncreasingNumbersAreStriped(t *testing.T) {
	for format, expectedEnd := range map[string]shard.Key{
		"ci/a/%d%03d/out.tar":       "ci/a/:",
		"ci/a/build-%d%03d/out.tar": "ci/a/build-:",
		"log%d%03d":                 "log:",
		"ci/a/%[2]d/%[1]d":          "", // The names do not increase.
		"\xfeaci/a/%d%03d/out.tar":  "",
		"\xffoci/%d%03d":            "",
	} {
		samples := drawSamples(func(random *rand.Rand, period int) string {
			if random.IntN(10) == 0 {
				return "ci/a/latest"
			}
			return fmt.Sprintf(format, period, random.IntN(1000))
		})
		growing, _ := samples.findGrowingRange()
		require.Equal(t, expectedEnd, growing.End, format)
	}
	sortedImport := drawSamples(func(random *rand.Rand, period int) string {
		return fmt.Sprintf("src/%c%c", 'a'+period, 'a'+random.IntN(26))
	})
	_, exists := sortedImport.findGrowingRange()
	require.False(t, exists)
}
