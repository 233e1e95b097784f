package registry

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// attachReferrer pushes a new manifest under the referrer tag of subject, and returns that tag's URL.
func (i testImage) attachReferrer(subject []byte, suffix string) (url string) {
	url = "/v2/" + i.name + "/manifests/sha256-" + digest.FromBytes(subject).Encoded() + suffix
	annotated := imagespec.Manifest{Annotations: map[string]string{"tag": url}}
	i.requireStatus(201, "PUT", url, encodeManifest(i.t, annotated, i.config))
	return url
}

func TestUntaggedRuleDeletesReferrerTagsWithTheirSubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for _, name := range []string{"complete", "interrupted"} {
			image := prepareImage(c, name)
			image.pushUntagged()
			image.attachReferrer(image.manifest, ".sig")
			image.attachReferrer(image.manifest, "")
			if name == "interrupted" {
				image.interruptPassAfterFirstRound()
				image.requireStatus(404, "GET", formatManifestURL(name, image.manifest), nil)
			}
			require.NoError(t, image.expireUntagged())
			require.Empty(t, c.listPermanentPaths(), name)
		}
	})
}

func (i testImage) interruptPassAfterFirstRound() {
	roundCount := 0
	pass := retentionPass{
		repository: repository{i.getVolume(), i.name}, rule: &core.Policy{MaxAge: time.Second, IsUntaggedOnly: true},
		now: computeExpiry(time.Hour), logger: slog.New(slog.DiscardHandler),
		confirmRule: func(context.Context) error {
			if roundCount++; roundCount > 1 {
				return core.ErrUnavailable
			}
			return nil
		},
	}
	require.ErrorIs(i.t, pass.applyRule(i.t.Context()), core.ErrUnavailable)
}

func TestUntaggedRuleKeepsOtherReferrerTags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image := prepareImage(startCluster(t), "app")
		ownDigestURL := "/v2/app/manifests/sha256-" + digest.FromBytes(image.manifest).Encoded()
		image.requireStatus(201, "PUT", ownDigestURL, image.manifest)
		urls := []string{
			ownDigestURL, image.attachReferrer(image.manifest, ".sig"),
			image.attachReferrer([]byte("a manifest of another repository"), ".sig"),
		}
		require.NoError(t, image.expireUntagged())
		for _, url := range urls {
			image.requireStatus(200, "GET", url, nil)
		}
		require.NoError(t, image.applyRule(core.Policy{}))
		require.Empty(t, image.listPermanentPaths())
	})
}
