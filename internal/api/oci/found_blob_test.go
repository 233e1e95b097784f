package oci

import (
	"testing"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRetentionKeepsBlobThatPushFoundBeforeTheRule(t *testing.T) {
	runWithImage(t, func(_ *testing.T, image testImage) {
		time.Sleep(time.Millisecond)
		image.pushUntagged()
		time.Sleep(expiredAge)
		image.requireStatus(200, "HEAD", formatBlobURL("app", image.layer), nil)
		image.applyRuleNow(core.Policy{IsUntaggedOnly: true}, nil)
		image.requireStatus(404, "GET", formatBlobURL("app", image.config), nil)
		image.requireContent(formatBlobURL("app", image.layer), image.layer)
	})
}
