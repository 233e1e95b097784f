package registry

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// expiredAge exceeds the age of setRule and applyRuleNow, also with the resolution of reads.
const expiredAge = 1200 * time.Millisecond

// applyRuleNow makes one pass at the present time. It calls beforeBatch, if not nil, before each batch of deletes.
func (i testImage) applyRuleNow(rule core.Policy, beforeBatch func(batchIndex int)) {
	rule.MaxAge = time.Second
	batchIndex := 0
	pass := retentionPass{
		repository: repository{i.getVolume(), i.name}, rule: &rule, now: computeExpiry(0),
		logger: slog.New(slog.DiscardHandler),
		confirmRule: func(context.Context) error {
			if beforeBatch != nil {
				beforeBatch(batchIndex)
			}
			batchIndex++
			return nil
		},
	}
	require.NoError(i.t, pass.applyRule(i.t.Context()))
}

// withLabel returns another image with the same config, and with subject if that is not nil.
func (i testImage) withLabel(label any, subject []byte) testImage {
	template := imagespec.Manifest{Annotations: map[string]string{"label": fmt.Sprint(label)}}
	if subject != nil {
		template.Subject = new(describeContent(subject))
	}
	i.manifest = encodeManifest(i.t, template, i.config)
	return i
}

func (i testImage) pushTag(tag string) {
	i.requireStatus(201, "PUT", "/v2/"+i.name+"/manifests/"+tag, i.manifest)
}

func (i testImage) isStored() bool {
	_, err := repository{i.getVolume(), i.name}.statManifest(i.t.Context(), digest.FromBytes(i.manifest))
	return err == nil
}

func (i testImage) formatReferrerTag(suffix string) string {
	return "sha256-" + digest.FromBytes(i.manifest).Encoded() + suffix
}

func TestWriterHeadRestartsTheAgeAndCreatesNothing(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		rule, untagged := core.Policy{KeepLastCount: 1}, image.withLabel("untagged", nil)
		image.setRule(rule)
		untagged.pushUntagged()
		for _, tag := range []string{"pulled", "pushed", "newest"} {
			image.withLabel(tag, nil).pushTag(tag)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(expiredAge)
		image.withToken(auth.Read).requireStatus(200, "HEAD", "/v2/app/manifests/pulled", nil)
		image.requireStatus(200, "HEAD", "/v2/app/manifests/pulled", nil, "X-Keep-Last-Read", "true")
		image.requireStatus(200, "HEAD", "/v2/app/manifests/pushed", nil)
		image.requireStatus(200, "HEAD", formatManifestURL("app", untagged.manifest), nil)
		image.applyRuleNow(rule, nil)
		require.Equal(t, []string{"newest", "pushed"}, image.listAllTags())
		require.True(t, untagged.isStored())

		time.Sleep(expiredAge)
		failing, _ := image.withInterruption(0, crashNode)
		failing.requireStatus(503, "HEAD", "/v2/app/manifests/pushed", nil)
		image.applyRuleNow(rule, nil)
		require.Equal(t, []string{"newest", "pushed"}, image.listAllTags())
		require.False(t, untagged.isStored())

		image.pushTag("next")
		time.Sleep(expiredAge)
		image.requireStatus(200, "HEAD", "/v2/app/manifests/next", nil) // It still counts.
		image.applyRuleNow(rule, nil)
		require.Equal(t, []string{"next"}, image.listAllTags())
	})
}

func TestPullDuringRetentionKeepsTag(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		rule := core.Policy{IsSinceRead: true}
		image.setRule(rule)
		image.pushTag("latest")
		time.Sleep(expiredAge)
		image.applyRuleNow(rule, func(int) {
			image.requireContent(formatManifestURL("app", image.manifest), image.manifest)
		})
		require.Equal(t, []string{"latest"}, image.listAllTags())

		time.Sleep(expiredAge)
		paused, _ := image.withInterruption(0, func() error {
			assert.Equal(t, 200, image.sendRequest("GET", "/v2/app/manifests/latest", nil).Code)
			return nil
		})
		require.NoError(t, paused.applyRule(rule))
		require.Equal(t, []string{"latest"}, image.listAllTags())
	})
}

func TestOnlyImagesDisplaceTheNewestUntaggedImage(t *testing.T) {
	for name, pushOther := range map[string]func(expired, kept testImage){
		"referrer":       func(expired, _ testImage) { expired.withLabel("report", expired.manifest).pushUntagged() },
		"referrer's tag": func(expired, _ testImage) { expired.attachReferrer(expired.manifest, ".sig") },
		"superseded signature": func(_, kept testImage) {
			kept.withLabel("first", nil).pushTag(kept.formatReferrerTag(".sig"))
			kept.withLabel("second", nil).pushTag(kept.formatReferrerTag(".sig"))
		},
		"copied signature": func(_, kept testImage) {
			layer := describeItem("application/vnd.dev.cosign.simplesigning.v1+json", kept.layer)
			kept.manifest = encodeManifest(kept.t,
				imagespec.Manifest{Layers: []imagespec.Descriptor{layer}}, kept.config)
			kept.pushUntagged()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithImage(t, func(t *testing.T, image testImage) {
				expired, kept := image.withLabel("expired", nil), image.withLabel("kept", nil)
				expired.pushUntagged()
				time.Sleep(time.Millisecond)
				kept.pushUntagged()
				time.Sleep(expiredAge)
				pushOther(expired, kept)
				for range 3 {
					image.applyRuleNow(core.Policy{IsUntaggedOnly: true, KeepLastCount: 1}, nil)
					time.Sleep(expiredAge / 2)
				}
				require.Equal(t, []bool{false, true}, []bool{expired.isStored(), kept.isStored()})
			})
		})
	}
}

func TestPushInProgressDisplacesNoUntaggedImage(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		kept, child := image.withLabel("kept", nil), image.withLabel("child of an index that follows", nil)
		kept.pushUntagged()
		time.Sleep(expiredAge)
		child.pushUntagged()
		image.applyRuleNow(core.Policy{IsUntaggedOnly: true, KeepLastCount: 1}, nil)
		require.True(t, kept.isStored())
	})
}

func TestReferrerTagMayHaveAnySuffix(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.pushTag("latest")
		time.Sleep(time.Millisecond)
		for _, suffix := range []string{".spdx.json", ".sbom-v2", ".SIG"} {
			image.attachReferrer(image.manifest, suffix)
		}
		require.NoError(t, image.applyRule(core.Policy{KeepLastCount: 1}))
		require.Len(t, image.listAllTags(), 4)
	})
}

func TestSignatureOfAnExpiredImageStaysForTheAge(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		rule := core.Policy{IsUntaggedOnly: true}
		image.pushUntagged()
		image.attachReferrer(image.manifest, ".sig")
		require.NoError(t, image.expireUntagged())
		image.pushBlob("app", image.config)
		url := image.attachReferrer(image.manifest, ".sig")
		image.applyRuleNow(rule, nil)
		image.requireStatus(200, "GET", url, nil)
		time.Sleep(expiredAge)
		image.applyRuleNow(rule, nil)
		require.Empty(t, image.listPermanentPaths())
	})
}

func TestImageThatReturnsDuringAPassKeepsItsReferrers(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		subject := image.withLabel("subject", nil)
		report := image.withLabel("report", subject.manifest)
		subject.pushUntagged()
		report.pushUntagged()
		url := image.attachReferrer(subject.manifest, ".sig")
		time.Sleep(expiredAge)
		image.applyRuleNow(core.Policy{}, func(batchIndex int) {
			if batchIndex == 1 {
				subject.pushUntagged()
			}
		})
		image.requireStatus(200, "GET", url, nil)
		require.True(t, report.isStored())
	})
}

func TestDeleteOfTheNewestTagDuringAPassKeepsTheNext(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.pushTag("v1")
		time.Sleep(time.Millisecond)
		image.pushTag("v2")
		time.Sleep(expiredAge)
		image.applyRuleNow(core.Policy{KeepLastCount: 1}, func(int) {
			image.sendRequest("DELETE", "/v2/app/manifests/v2", nil)
		})
		require.Equal(t, []string{"v1"}, image.listAllTags())
	})
}

func TestRetentionDeletesAnIndexWhoseSubjectIsItsChild(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		index := image.pushAsChild()
		subject := fmt.Sprintf(`{"subject":{"digest":%q},`, digest.FromBytes(image.manifest))
		index.manifest = append([]byte(subject), index.manifest[1:]...)
		index.pushUntagged()
		require.NoError(t, image.applyRule(core.Policy{}))
		require.Empty(t, image.listPermanentPaths())
	})
}

func TestRetentionKeepsChildOfLostFormat1Index(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		index := image.pushAsChild()
		index.storeAsFormat1Index()
		require.Equal(t, 201, index.pushManifest())
		index.deleteReplicas(index.manifest)
		require.NoError(t, image.expireUntagged())
		require.True(t, image.isStored())
	})
}

func TestSignatureOfFormat3DisplacesNoUntaggedImage(t *testing.T) {
	runWithImage(t, func(t *testing.T, signature testImage) {
		kept, r := signature.withLabel("kept", nil), repository{signature.getVolume(), "app"}
		kept.pushUntagged()
		time.Sleep(time.Millisecond)
		layer := describeItem("application/vnd.dev.cosign.simplesigning.v1+json", signature.layer)
		signature.manifest = encodeManifest(t, imagespec.Manifest{Layers: []imagespec.Descriptor{layer}}, kept.config)
		signature.pushUntagged()
		file, err := r.statManifest(t.Context(), digest.FromBytes(signature.manifest))
		require.NoError(t, err)
		unmarked := volume.Target{Path: file.Path, Attributes: file.Attributes}
		delete(unmarked.Attributes.Metadata, keyIsReferrer)
		require.NoError(t, r.linkContent(t.Context(), unmarked, file))

		require.NoError(t, kept.applyRule(core.Policy{IsUntaggedOnly: true, KeepLastCount: 1}))
		require.Equal(t, []bool{true, true}, []bool{kept.isStored(), signature.isStored()})
	})
}
