package registry

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

func (i testImage) setProtection(policy core.Policy) {
	first := i.cluster.Nodes[0]
	policy.Prefix = core.Path(i.name)
	require.NoError(i.t, first.Control.UpdatePolicy(i.t.Context(), control.ProtectionParts, policy))
	require.NoError(i.t, first.Mirror.Refresh(i.t.Context()))
	require.NoError(i.t, namespace.NewClient(first.Router).InstallProtections(i.t.Context(),
		first.Mirror.GetVersionedPolicies, policy.Prefix))
}

func (i testImage) setQuota(byteCount int64) {
	first, quota := i.cluster.Nodes[0], core.Policy{Prefix: core.Path(i.name), QuotaBytes: byteCount}
	require.NoError(i.t, first.Control.UpdatePolicy(i.t.Context(), control.QuotaPart, quota))
	require.NoError(i.t, first.Mirror.Refresh(i.t.Context()))
}

// withLargeLayer returns another image, whose only blob has 100 kB and is uploaded.
func (i testImage) withLargeLayer(seed byte) testImage {
	i.layer = generateContent(seed, 100_000)
	i.manifest = encodeManifest(i.t, imagespec.Manifest{}, i.layer)
	i.pushBlob(i.name, i.layer)
	return i
}

func (i testImage) restoreTag(tag string, precondition core.Precondition) error {
	tagPath := repository{name: i.name}.joinPath("tags", tag)
	trashed, err := i.getVolume().StatTrashed(i.t.Context(), tagPath, core.RefID{})
	if err != nil {
		return err
	}
	target := volume.Target{Path: trashed.Path, Attributes: trashed.Attributes, Precondition: precondition}
	return RestoreImage(i.t.Context(), i.getVolume(), i.cluster.Nodes[0].Mirror.ListPolicies(), trashed, target)
}

func (i testImage) sumTrashedBytes() (byteCount int64) {
	page, _, err := i.getVolume().ListTrash(i.t.Context(), core.Path(i.name), namespace.TrashCursor{})
	require.NoError(i.t, err)
	for _, trashed := range page {
		byteCount += trashed.File.Size
	}
	return byteCount
}

// runWithMovedTag calls test after the tag "latest" has moved from previous to current, under a trash.
func runWithMovedTag(t *testing.T, test func(t *testing.T, previous, current testImage)) {
	runWithImage(t, func(t *testing.T, previous testImage) {
		previous.setProtection(core.Policy{TrashAge: time.Hour})
		current := previous.withLabel("current", nil)
		previous.pushTag("latest")
		current.pushTag("latest")
		test(t, previous, current)
	})
}

func TestTagRestoreRestartsTheAgeOfTheDisplacedImage(t *testing.T) {
	runWithMovedTag(t, func(t *testing.T, previous, current testImage) {
		time.Sleep(expiredAge)
		require.NoError(t, previous.restoreTag("latest", core.Precondition{}))
		previous.applyRuleNow(core.Policy{}, nil)
		previous.requireContent("/v2/app/manifests/latest", previous.manifest)
		require.True(t, current.isStored())
	})
}

func TestTagFromTheTrashDisplacesNoNewerTag(t *testing.T) {
	runWithMovedTag(t, func(t *testing.T, previous, _ testImage) {
		previous.requireStatus(202, "DELETE", "/v2/app/manifests/latest", nil)
		time.Sleep(time.Millisecond)
		previous.pushTag("newer")
		time.Sleep(time.Millisecond)
		require.NoError(t, previous.restoreTag("latest", core.Precondition{}))
		require.NoError(t, previous.applyRule(core.Policy{KeepLastCount: 1}))
		require.Equal(t, []string{"latest", "newer"}, previous.listAllTags())
	})
}

func TestRefusedTagRestoreStoresNoManifest(t *testing.T) {
	runWithMovedTag(t, func(t *testing.T, previous, _ testImage) {
		require.Equal(t, 202, previous.deleteManifest())
		require.ErrorIs(t, previous.restoreTag("latest", core.Precondition{MustNotExist: true}), core.ErrPrecondition)
		require.False(t, previous.isStored())
	})
}

func TestRestoreOfImmutableTagStoresNoManifest(t *testing.T) {
	runWithMovedTag(t, func(t *testing.T, previous, _ testImage) {
		require.Equal(t, 202, previous.deleteManifest())
		previous.setProtection(core.Policy{IsImmutable: true})
		require.ErrorIs(t, previous.restoreTag("latest", core.Precondition{}), core.ErrImmutable)
		require.False(t, previous.isStored())
	})
}

func TestConcurrentRestoresCountAnImageOnceInTheQuota(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.setProtection(core.Policy{TrashAge: time.Hour})
		image = image.withLargeLayer(1)
		image.pushTag("first?tag=second")
		require.Equal(t, 202, image.deleteManifest())
		image.setQuota(150_000)

		var second sync.WaitGroup
		var secondErr error
		paused := image
		paused.testClient = image.withVolume(&commitPausingVolume{image.getVolume(), sync.OnceFunc(func() {
			second.Go(func() { secondErr = image.restoreTag("second", core.Precondition{}) })
			time.Sleep(2 * time.Second)
		})})
		firstErr := paused.restoreTag("first", core.Precondition{})
		second.Wait()
		require.NoError(t, errors.Join(firstErr, secondErr))
	})
}

func TestRestoreTakesTheLayersOutOfTheTrash(t *testing.T) {
	runWithMovedTag(t, func(t *testing.T, previous, _ testImage) {
		require.Equal(t, 202, previous.deleteManifest())
		previous.expireFiles("app")
		require.NoError(t, previous.restoreTag("latest", core.Precondition{}))
		require.Zero(t, previous.sumTrashedBytes())
		previous.expireFiles("app")
		previous.requireContent(formatBlobURL("app", previous.layer), previous.layer)
	})
}

func TestRefusedPushAddsNothingToTheTrash(t *testing.T) {
	runWithMovedTag(t, func(t *testing.T, image, _ testImage) {
		image.manifest = encodeManifest(t, imagespec.Manifest{}, image.config, image.layer, []byte("absent"))
		require.Equal(t, 400, image.pushManifest())
		require.Zero(t, image.sumTrashedBytes())
	})
}

// commitPausingVolume calls pause before the commit of a manifest.
type commitPausingVolume struct {
	access.Volume
	pause func()
}

func (v *commitPausingVolume) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	if request.Size > 0 && request.Path.GetImageReference() != "" {
		v.pause()
	}
	return v.Volume.Link(ctx, request)
}

func TestRestoreOfAnIndexBeyondTheQuotaStoresNoChild(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.setProtection(core.Policy{TrashAge: time.Hour})
		first, second := image.withLargeLayer(1), image.withLargeLayer(2)
		index := image.newIndex(describeItem(imagespec.MediaTypeImageManifest, first.manifest),
			describeItem(imagespec.MediaTypeImageManifest, second.manifest))
		first.pushUntagged()
		second.pushUntagged()
		index.pushTag("latest")
		for _, deleted := range []testImage{index, first, second} {
			require.Equal(t, 202, deleted.deleteManifest())
		}
		image.setQuota(150_000)
		require.ErrorIs(t, index.restoreTag("latest", core.Precondition{}), core.ErrQuotaExceeded)
		require.Empty(t, image.listPermanentPaths())
		image.setQuota(250_000)
		require.NoError(t, index.restoreTag("latest", core.Precondition{}))
	})
}
