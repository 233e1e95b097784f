package registry

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestPinsOfAKilledPushDoNotRefuseItsRepetition(t *testing.T) {
	for writeIndex, isInterrupted := 0, true; isInterrupted; writeIndex++ {
		runWithImage(t, func(t *testing.T, image testImage) {
			image = image.withLargeLayer(1)
			image.testClient = image.withVolume(image.getVolume())
			image.setQuota(150_000)
			crashing, interrupted := image.withInterruption(writeIndex, crashNode)
			crashing.pushManifest()
			isInterrupted = interrupted.err != nil
			require.Equal(t, 201, image.pushManifest(), "crash at write %d", writeIndex)
			require.NoError(t, image.sweepIntents())
			image.expireFiles("app")
			image.requireContent(formatBlobURL("app", image.layer), image.layer)
			require.Equal(t, 202, image.deleteManifest())
			require.Empty(t, image.listPermanentPaths())
		})
	}
}

// The refusal of a concurrent repetition frees the reservation before that request aborts the killed push.
func TestPinsOfAKilledPushWithoutAReservationDoNotRefuseItsRepetition(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		const commitIndex = 4
		image = image.withLargeLayer(1)
		image.testClient = image.withVolume(image.getVolume())
		image.setQuota(150_000)
		crashing, _ := image.withInterruption(commitIndex, crashNode)
		crashing.pushManifest()
		time.Sleep(maxReservationWait)
		r := repository{image.getVolume(), "app"}
		reservation := core.File{Path: r.getManifestPath(describeContent(image.manifest).Digest)}
		require.NoError(t, r.deleteIfCurrent(t.Context(), reservation))
		require.Equal(t, 201, image.pushManifest())
	})
}

func TestPushBeyondTheQuotaIsNotRepeatedAfterAShortWait(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image = image.withLargeLayer(1)
		image.testClient = image.withVolume(image.getVolume())
		image.setQuota(50_000)
		alone, single := image.withInterruption(-1, nil)
		require.Equal(t, 507, alone.pushManifest())

		r := repository{image.getVolume(), "app"}
		path := r.getManifestPath(describeContent(image.manifest).Digest)
		reservation, err := r.putPlaceholder(t.Context(), path, core.Precondition{})
		require.NoError(t, err)
		time.AfterFunc(time.Second, func() { assert.NoError(t, r.deleteIfCurrent(t.Context(), reservation)) })
		waiting, counted := image.withInterruption(-1, nil)
		require.Equal(t, 507, waiting.pushManifest())
		require.Less(t, counted.writeCount, 2*single.writeCount)
	})
}

func TestConcurrentPushesShareARefusalByTheQuota(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image = image.withLargeLayer(1)
		image.setQuota(50_000)
		alone, single := image.withInterruption(-1, nil)
		require.Equal(t, 507, alone.pushManifest())

		isReleased := make(chan struct{})
		paused, counted := image.withInterruption(0, func() error { <-isReleased; return nil })
		var pushes sync.WaitGroup
		var usageCount atomic.Int64
		for range 10 {
			pushes.Go(func() {
				response := paused.sendRequest("PUT", "/v2/app/manifests/latest", image.manifest)
				assert.Equal(t, 507, response.Code)
				if strings.Contains(response.Body.String(), " holds ") {
					usageCount.Add(1)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		close(isReleased)
		pushes.Wait()
		require.Less(t, counted.writeCount, 5*single.writeCount)
		require.Less(t, usageCount.Load(), int64(5), "only a request that made an attempt may see the usage")
	})
}
