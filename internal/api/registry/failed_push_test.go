package registry

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// failingCommitVolume refuses the commit of a manifest after commitDelay, and then deletes its pins slowly.
type failingCommitVolume struct {
	access.Volume
	commitDelay time.Duration
}

func (v failingCommitVolume) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	if request.Size > 0 && request.Path.GetImageReference() != "" {
		time.Sleep(v.commitDelay)
		return volume.SaveResult{}, core.ErrUnavailable
	}
	return v.Volume.Link(ctx, request)
}

func (v failingCommitVolume) Delete(ctx context.Context, request volume.DeleteRequest) error {
	if strings.Contains(string(request.Path), "/pin-") {
		time.Sleep(oldPushAge / 2)
	}
	return v.Volume.Delete(ctx, request)
}

// requirePushAfterFailingPush starts a push 500 ms after one that fails. The quota has room for the pins of only one.
func (i testImage) requirePushAfterFailingPush(commitDelay time.Duration) {
	i.setQuota(150_000)
	i.testClient = i.withVolume(i.getVolume())
	failing := i
	failing.testClient = i.withVolume(failingCommitVolume{i.getVolume(), commitDelay})
	var pushes sync.WaitGroup
	pushes.Go(func() { assert.Equal(i.t, 503, failing.pushManifest()) })
	defer pushes.Wait()
	time.Sleep(500 * time.Millisecond)
	require.Equal(i.t, 201, i.pushManifest())
}

func TestPushThatAwaitsAReservationAlsoAwaitsThePinsOfTheFailedPush(t *testing.T) {
	runWithImage(t, func(_ *testing.T, image testImage) {
		image.withLargeLayer(1).requirePushAfterFailingPush(time.Second)
	})
}

// Both pushes spend maxReservationWait on the reservation of a dead node, so the second has none left for the pins.
func TestRefusedPushAwaitsThePinsOfAFailedPushBeforeItsNextAttempt(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image = image.withLargeLayer(1)
		r := repository{image.getVolume(), "app"}
		path := r.getManifestPath(describeContent(image.manifest).Digest)
		_, err := r.putPlaceholder(t.Context(), path, core.Precondition{})
		require.NoError(t, err)
		image.requirePushAfterFailingPush(0)
	})
}
