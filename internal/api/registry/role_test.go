package registry

import (
	"testing"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

const envelopeMediaType = "application/vnd.dsse.envelope.v1+json"

// withLayerTypes returns another image, which lists the layer once for each of mediaTypes.
func (i testImage) withLayerTypes(label string, mediaTypes ...string) testImage {
	template := imagespec.Manifest{Annotations: map[string]string{"label": label}}
	for _, mediaType := range mediaTypes {
		template.Layers = append(template.Layers, describeItem(mediaType, i.layer))
	}
	i.manifest = encodeManifest(i.t, template, i.config)
	return i
}

// pushAndKeepLast calls push for each image, applies "--untagged --keep-last 1", and reports which remain.
func pushAndKeepLast(push func(testImage), images ...testImage) (isStored []bool) {
	for _, image := range images {
		push(image)
		time.Sleep(time.Millisecond)
	}
	require.NoError(images[0].t, images[0].applyRule(core.Policy{IsUntaggedOnly: true, KeepLastCount: 1}))
	for _, image := range images {
		isStored = append(isStored, image.isStored())
	}
	return isStored
}

func (i testImage) pushAndUntag() {
	i.pushTag("latest")
	i.requireStatus(202, "DELETE", "/v2/"+i.name+"/manifests/latest", nil)
}

func TestArtifactWithAnEnvelopeCountsUnlessItMayBeAReferrer(t *testing.T) {
	for _, mediaTypes := range [][]string{{imagespec.MediaTypeImageLayer, envelopeMediaType}, {envelopeMediaType}} {
		for index, push := range []func(testImage){testImage.pushAndUntag, testImage.pushUntagged} {
			runWithImage(t, func(t *testing.T, image testImage) {
				older, newer := image.withLayerTypes("1", mediaTypes...), image.withLayerTypes("2", mediaTypes...)
				isUncertain := len(mediaTypes) == 1 && index == 1 // It has only documents, and never had a tag.
				require.Equal(t, []bool{isUncertain, true}, pushAndKeepLast(push, older, newer), mediaTypes)
			})
		}
	}
}

func TestLastTagOverridesTheLayerTypes(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		const mediaType = "application/vnd.dev.cosign.simplesigning.v1+json"
		older, newer := image.withLayerTypes("1", mediaType), image.withLayerTypes("2", mediaType)
		require.Equal(t, []bool{false, true}, pushAndKeepLast(testImage.pushAndUntag, older, newer))
	})
}

// After a push by digest, only the content shows a manifest's role.
func TestUnmarkedReferrersDisplaceNoImage(t *testing.T) {
	runWithImage(t, func(t *testing.T, report testImage) {
		isStored := pushAndKeepLast(testImage.pushUntagged,
			report.withLayerTypes("old SBOM", "text/spdx"), report.withLabel("old", nil), report.withLabel("kept", nil),
			report, report.newIndex(describeItem(imagespec.MediaTypeImageManifest, report.manifest)), report.newIndex(),
			report.withLayerTypes("SBOM", "text/spdx"), report.withLayerTypes("attestation", envelopeMediaType))
		require.Equal(t, []bool{false, false, true, true, true, true, true, true}, isStored)
	})
}

func TestUnmarkedReferrerWithAnImageLayerDisplacesNoImage(t *testing.T) {
	for _, isImageUnmarked := range []bool{false, true} {
		runWithImage(t, func(t *testing.T, image testImage) {
			attachment := image.withLayerTypes("attachment", imagespec.MediaTypeImageLayer)
			kept := image.withLabel("kept", nil)
			if kept.pushUntagged(); isImageUnmarked {
				kept.removeReferrerMark()
			}
			time.Sleep(time.Millisecond)
			attachment.pushTag(kept.formatReferrerTag(".sbom"))
			kept.attachReferrer(kept.manifest, ".sbom")
			pushAndKeepLast(testImage.removeReferrerMark, attachment)
			require.True(t, kept.isStored())

			require.Equal(t, []bool{true}, pushAndKeepLast(testImage.pushUntagged, image.withLabel("newer", nil)))
			require.Equal(t, []bool{false, false}, []bool{kept.isStored(), attachment.isStored()})
		})
	}
}

func TestInterruptedPushOfAReferrerDisplacesNoImage(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		kept := image.withLabel("kept", nil)
		kept.pushUntagged()
		crashing, interrupted := image.withInterruption(writeIndex, crashNode)
		url := "/v2/" + image.name + "/manifests/" + kept.formatReferrerTag(".sbom")
		crashing.sendRequest("PUT", url, image.manifest)
		wasStored := image.isStored()
		require.NoError(t, kept.applyRule(core.Policy{IsUntaggedOnly: true, KeepLastCount: 1}))
		require.True(t, kept.isStored())
		return interrupted, wasStored
	})
}

func TestRestoredManifestStaysUnlessItIsMarkedAsAReferrer(t *testing.T) {
	for mark, expected := range map[string][]bool{
		"": {true, true}, "false": {true, true}, "untagged": {true, true}, "true": {false, false},
	} {
		runWithImage(t, func(t *testing.T, image testImage) {
			restore := func(restored testImage) {
				image.requireStatus(201, "PUT", formatManifestURL("app", restored.manifest), restored.manifest,
					wire.ModifiedHeader, time.Now().Format(time.RFC3339Nano), wire.ReferrerMarkHeader, mark)
			}
			require.Equal(t, expected, pushAndKeepLast(restore, image.withLabel(1, nil), image.withLabel(2, nil)), mark)
			image.requireStatus(400, "PUT", "/v2/app/manifests/v1", image.manifest, wire.ReferrerMarkHeader, "yes")
		})
	}
}

// removeReferrerMark rewrites the manifest as disk format 3 stored it.
func (i testImage) removeReferrerMark() {
	r := repository{i.getVolume(), i.name}
	file, err := r.statManifest(i.t.Context(), describeContent(i.manifest).Digest)
	require.NoError(i.t, err)
	target := newRewriteTarget(file)
	delete(target.Attributes.Metadata, keyIsReferrer)
	require.NoError(i.t, r.linkContent(i.t.Context(), target, file))
}
