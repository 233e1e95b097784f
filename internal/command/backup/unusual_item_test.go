package backup

import (
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
)

func TestRestoreKeepsWhitespaceAroundAMetadataValue(t *testing.T) {
	cluster := startCluster(t)
	_, err := cluster.remote.Put(t.Context(), "team/large", strings.NewReader(strings.Repeat("x", maxSmallSize+1)),
		&client.WriteOptions{Headers: map[string]string{"x-amz-meta-a": " x\t"}})
	require.NoError(t, err)
	options, _ := newOptions(directoryStore{t.TempDir()})
	summary := cluster.createBackup(options)
	cluster.deleteResources("/v1/files/team/large")
	for range 2 {
		cluster.restoreSummary(summary, options, RestoreMode{})
		require.Equal(t, map[string]string{"a": " x\t"}, cluster.readState().files[0].Metadata)
	}
}

func TestIndexWithAnAbsentForeignItemIsRestored(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		item := imagespec.Descriptor{
			MediaType: imagespec.MediaTypeImageLayer, Digest: digest.FromString("layer"), Size: 5,
			URLs: []string{"https://example.invalid/layer"},
		}
		primary.pushManifest(imagespec.MediaTypeImageIndex, map[string]any{"manifests": []any{item}}, "v1")
		standby.restoreSummary(primary.createBackup(options), options, RestoreMode{})
		require.Equal(t, primary.readState(), standby.readState())
	})
}
