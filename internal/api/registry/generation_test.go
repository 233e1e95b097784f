package registry

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// interruptedVolume pauses all writes before the one numbered writeIndex, to run interrupt. If that
// returns an error, the node has crashed and no further write applies.
type interruptedVolume struct {
	access.Volume
	writeIndex int
	interrupt  func() error

	mu         sync.Mutex
	writeCount int
	err        error
}

func (v *interruptedVolume) admitWrite() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.writeCount == v.writeIndex {
		v.err = v.interrupt()
	}
	v.writeCount++
	return v.err
}

func (v *interruptedVolume) Put(ctx context.Context, request volume.PutRequest) (volume.SaveResult, error) {
	if err := v.admitWrite(); err != nil {
		return volume.SaveResult{}, err
	}
	return v.Volume.Put(ctx, request)
}

func (v *interruptedVolume) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	if err := v.admitWrite(); err != nil {
		return volume.SaveResult{}, err
	}
	return v.Volume.Link(ctx, request)
}

func (v *interruptedVolume) Delete(ctx context.Context, request volume.DeleteRequest) error {
	if err := v.admitWrite(); err != nil {
		return err
	}
	return v.Volume.Delete(ctx, request)
}

func crashNode() error { return core.ErrOutcomeUnknown }

// testImage is a manifest with a subject, whose config and layer were pushed to its own repository.
type testImage struct {
	testClient
	name                    string
	manifest, config, layer []byte
}

func prepareImage(c testClient, name string) testImage {
	image := testImage{testClient: c, name: name, config: []byte("config " + name), layer: []byte("layer " + name)}
	image.manifest = encodeManifest(c.t, imagespec.Manifest{Subject: new(describeContent(nil))},
		image.config, image.layer)
	c.pushBlob(name, image.config)
	c.pushBlob(name, image.layer)
	return image
}

func (i testImage) withInterruption(writeIndex int, interrupt func() error) (testImage, *interruptedVolume) {
	interrupted := &interruptedVolume{Volume: i.getVolume(), writeIndex: writeIndex, interrupt: interrupt}
	i.testClient = i.withVolume(interrupted)
	return i, interrupted
}

func (i testImage) pushManifest() int {
	return i.sendRequest("PUT", "/v2/"+i.name+"/manifests/latest", i.manifest).Code
}

func (i testImage) deleteManifest() int {
	return i.sendRequest("DELETE", formatManifestURL(i.name, i.manifest), nil).Code
}

func (i testImage) deleteLayer() int {
	return i.sendRequest("DELETE", formatBlobURL(i.name, i.layer), nil).Code
}

func (i testImage) sweepIntents() error { return sweepIntents(i.t.Context(), i.getVolume(), 0) }

// verifyAndDelete checks that a visible manifest is complete after a sweep and after every expiry,
// and that nothing remains once it is deleted.
func (i testImage) verifyAndDelete() (wasVisible bool) {
	i.t.Helper()
	wasVisible = i.sendRequest("HEAD", formatManifestURL(i.name, i.manifest), nil).Code == http.StatusOK
	referrers, _ := i.listReferrers("/v2/" + i.name + "/referrers/" + describeContent(nil).Digest.String())
	require.Equal(i.t, wasVisible, len(referrers) == 1, i.name)
	require.NoError(i.t, i.sweepIntents())
	i.expireFiles(i.name)
	if wasVisible {
		i.requireContent(formatManifestURL(i.name, i.manifest), i.manifest)
		i.requireContent(formatBlobURL(i.name, i.config), i.config)
		i.requireContent(formatBlobURL(i.name, i.layer), i.layer)
		require.Equal(i.t, http.StatusAccepted, i.deleteManifest())
	}
	require.Empty(i.t, i.listPermanentPaths(), i.name)
	return wasVisible
}

// runAtEachWrite runs scenario with a new image for each write index, until one is not reached. It
// requires that scenario returned both outcomes.
func runAtEachWrite(t *testing.T, scenario func(image testImage, writeIndex int) (_ *interruptedVolume, outcome bool)) {
	c := startCluster(t)
	outcomes := map[bool]int{}
	for writeIndex := 0; ; writeIndex++ {
		interrupted, outcome := scenario(prepareImage(c, fmt.Sprint("write", writeIndex)), writeIndex)
		if interrupted.writeCount <= writeIndex {
			break
		}
		outcomes[outcome]++
	}
	require.Len(t, outcomes, 2)
}

func TestCrashDuringPush(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		crashing, interrupted := image.withInterruption(writeIndex, crashNode)
		isAcknowledged := crashing.pushManifest() == http.StatusCreated
		isVisible := image.verifyAndDelete()
		require.True(t, isVisible || !isAcknowledged)
		return interrupted, isVisible
	})
}

func TestCrashDuringDelete(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		require.Equal(t, http.StatusCreated, image.pushManifest())
		crashing, interrupted := image.withInterruption(writeIndex, crashNode)
		isAcknowledged := crashing.deleteManifest() == http.StatusAccepted
		isVisible := image.verifyAndDelete()
		require.False(t, isVisible && isAcknowledged)
		return interrupted, isVisible
	})
}

func TestLayerDeleteDuringPush(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		deleteLayer := sync.OnceValue(image.deleteLayer)
		paused, interrupted := image.withInterruption(writeIndex, func() error { deleteLayer(); return nil })
		statuses := [2]int{paused.pushManifest(), deleteLayer()}
		require.Contains(t, [][2]int{{201, 405}, {400, 202}}, statuses)
		require.Equal(t, statuses[0] == 201, image.verifyAndDelete())
		return interrupted, statuses[0] == 201
	})
}

func TestManifestDeleteDuringPush(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		deleteManifest := sync.OnceValue(image.deleteManifest)
		paused, interrupted := image.withInterruption(writeIndex, func() error { deleteManifest(); return nil })
		statuses := [2]int{paused.pushManifest(), deleteManifest()}
		if isDuringPush := interrupted.writeCount > writeIndex; isDuringPush {
			require.Contains(t, [][2]int{{201, 404}, {503, 202}}, statuses)
		} else {
			require.Equal(t, [2]int{201, 202}, statuses)
		}
		isVisible := deleteManifest() == http.StatusNotFound
		tags, _ := image.listTags("/v2/" + image.name + "/tags/list")
		require.Equal(t, isVisible, len(tags) == 1)
		require.Equal(t, isVisible, image.verifyAndDelete())
		return interrupted, isVisible
	})
}

func TestPushDuringManifestDelete(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		require.Equal(t, http.StatusCreated, image.pushManifest())
		isPushLast := false
		paused, interrupted := image.withInterruption(writeIndex, func() error {
			isPushLast = image.sendRequest("HEAD", formatManifestURL(image.name, image.manifest),
				nil).Code == http.StatusNotFound
			assert.Equal(t, http.StatusCreated, image.pushManifest())
			return nil
		})
		require.Equal(t, http.StatusAccepted, paused.deleteManifest())
		if isPushLast {
			image.requireContent("/v2/"+image.name+"/manifests/latest", image.manifest)
		}
		require.Equal(t, isPushLast, image.verifyAndDelete())
		return interrupted, isPushLast
	})
}

// A node pauses, a sweep settles its intent, and the node resumes for some writes and then crashes.
func TestSweepDuringPush(t *testing.T) {
	for _, resumedWriteCount := range []int{1, 3} {
		runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
			paused, interrupted := image.withInterruption(writeIndex, image.sweepIntents)
			crashing, _ := paused.withInterruption(writeIndex+resumedWriteCount, crashNode)
			isAcknowledged := crashing.pushManifest() == http.StatusCreated
			require.NoError(t, interrupted.err)
			isVisible := image.verifyAndDelete()
			require.True(t, isVisible || !isAcknowledged)
			return interrupted, isVisible
		})
	}
}

func TestSweepDuringDelete(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		require.Equal(t, http.StatusCreated, image.pushManifest())
		paused, interrupted := image.withInterruption(writeIndex, image.sweepIntents)
		crashing, _ := paused.withInterruption(writeIndex+1, crashNode)
		crashing.deleteManifest()
		require.NoError(t, interrupted.err)
		return interrupted, image.verifyAndDelete()
	})
}

func TestConcurrentPushesAndLayerDelete(t *testing.T) {
	c := startCluster(t)
	for round := range 20 {
		image := prepareImage(c, fmt.Sprint("round", round))
		var requests sync.WaitGroup
		var firstStatus, secondStatus, deleteStatus int
		startCompetingRequests := sync.OnceValue(func() error {
			requests.Go(func() { deleteStatus = image.deleteLayer() })
			requests.Go(func() { secondStatus = image.pushManifest() })
			return nil
		})
		first, _ := image.withInterruption(round%7, startCompetingRequests)
		firstStatus = first.pushManifest()
		requests.Wait()
		require.Subset(t, []int{201, 400}, []int{firstStatus, secondStatus})
		require.Contains(t, []int{202, 405}, deleteStatus)
		isAcknowledged := firstStatus == 201 || secondStatus == 201
		require.False(t, isAcknowledged && deleteStatus == 202)
		require.Equal(t, isAcknowledged, image.verifyAndDelete())
	}
}

func TestSweepKeepsRepositoriesNamedLikeItsPrefixes(t *testing.T) {
	c := startCluster(t)
	for _, name := range []string{"intents/app", "uploads/app"} {
		image := prepareImage(c, name)
		require.Equal(t, 201, image.pushManifest())
		intentsErr, uploadsErr := image.sweepIntents(), uploadLayout.Sweep(t.Context(), c.getVolume())
		c.requireContent(formatManifestURL(name, image.manifest), image.manifest)
		require.NoError(t, intentsErr)
		require.NoError(t, uploadsErr)
	}
}
