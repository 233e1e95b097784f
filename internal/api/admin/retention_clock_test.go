package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/node"
)

func TestRetentionPreviewUsesTheClocksOfTheVoters(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveFile("ci/old", "123")
		time.Sleep(time.Minute)
		f.saveFile("ci/new", "123")
		preview := fetchJSON[schema.RulePreview](f, "GET /v1/retention/preview?prefix=ci/&max_age=30s")
		require.Equal(t, []string{"ci/old"}, preview.Examples)
	}, func(config *node.Config) { // By time.Now, which the front end has, both files are from the future.
		config.Clock = func() time.Time { return time.Now().Add(time.Hour) }
	})
}
