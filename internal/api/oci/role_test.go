package oci

import (
	"errors"
	"testing"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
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

func TestArtifactWithAnEnvelopeIsRanked(t *testing.T) {
	for _, mediaTypes := range [][]string{{imagespec.MediaTypeImageLayer, envelopeMediaType}, {envelopeMediaType}} {
		for _, push := range []func(testImage){testImage.pushAndUntag, testImage.pushUntagged} {
			runWithImage(t, func(t *testing.T, image testImage) {
				older, newer := image.withLayerTypes("1", mediaTypes...), image.withLayerTypes("2", mediaTypes...)
				require.Equal(t, []bool{false, true}, pushAndKeepLast(push, older, newer), mediaTypes)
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

// A push by digest leaves no keyIsReferrer, like disk format 3 and the restore of a backup.
func TestUnmarkedReferrersDisplaceNoImage(t *testing.T) {
	runWithImage(t, func(t *testing.T, report testImage) {
		isStored := pushAndKeepLast(testImage.pushUntagged,
			report.withLayerTypes("old SBOM", "text/spdx"), report.withLabel("old", nil), report.withLabel("kept", nil),
			report, report.newIndex(describeItem(imagespec.MediaTypeImageManifest, report.manifest)), report.newIndex(),
			report.withLayerTypes("SBOM", "text/spdx"), report.withLayerTypes("attestation", envelopeMediaType))
		require.Equal(t, []bool{false, false, true, false, false, false, false, true}, isStored)
	})
}

func TestUnmarkedReferrerWithAnImageLayerDisplacesNoImage(t *testing.T) {
	var violation error
	runWithImage(t, func(_ *testing.T, image testImage) {
		attachment := image.withLayerTypes("attachment", imagespec.MediaTypeImageLayer)
		kept := image.withLabel("kept", nil)
		kept.pushUntagged()
		time.Sleep(time.Millisecond)
		attachment.pushTag(kept.formatReferrerTag(".sbom"))
		kept.attachReferrer(kept.manifest, ".sbom")
		if pushAndKeepLast(testImage.removeReferrerMark, attachment); !kept.isStored() {
			violation = errors.New("a superseded referrer of disk format 3 displaced the only untagged image")
		}
	})
	knownbug.Expect(t, violation)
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
