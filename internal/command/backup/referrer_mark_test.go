package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/command/paging"
)

func TestRestoreKeepsTheReferrerMarksOfUntaggedManifests(t *testing.T) {
	source, destination := startCluster(t), startCluster(t)
	referrerTag := "sha256-" + strings.Repeat("0", 64) + ".sbom"
	expected := map[string]string{
		source.pushImage("pushed by digest").Digest.String():      "untagged",
		source.pushImage("image", "latest").Digest.String():       "false",
		source.pushImage("referrer", referrerTag).Digest.String(): "true",
	}
	source.deleteResources("/v2/team/app/manifests/latest", "/v2/team/app/manifests/"+referrerTag)
	options, _ := newOptions(directoryStore{t.TempDir()})
	source.createBackup(options)
	require.NoError(t, destination.restoreLatest(options, RestoreMode{}))

	actual := map[string]string{}
	for images, err := range paging.WalkRepositories(t.Context(), destination.remote, "team/") {
		require.NoError(t, err)
		for _, image := range images {
			actual[image.Digest] = image.ReferrerMark
		}
	}
	require.Equal(t, expected, actual)
}
