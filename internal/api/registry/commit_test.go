package registry

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"
)

func runWithDroppedCommits(t *testing.T, test func(t *testing.T, c, dropping testClient)) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		test(t, c, c.withVolume(c.cluster.NewCommitDroppingVolume()))
	})
}

func TestUploadResumesAfterAChunkWithoutCommit(t *testing.T) {
	for _, remainder := range []string{"", "second chunk"} {
		runWithDroppedCommits(t, func(t *testing.T, c, dropping testClient) {
			location, chunk := c.startUpload("app"), generateContent(1, 1000)
			dropping.requireStatus(503, "PATCH", location, chunk)
			require.Equal(t, "0-999", c.requireStatus(204, "GET", location, nil).Header().Get("Range"))
			content := slices.Concat(chunk, []byte(remainder))
			c.requireStatus(201, "PUT", location+"?digest="+digest.FromBytes(content).String(), []byte(remainder))
			c.requireContent(formatBlobURL("app", content), content)
		})
	}
}

func TestBlobWithoutCommitIsNotLost(t *testing.T) {
	runWithDroppedCommits(t, func(t *testing.T, c, dropping testClient) {
		pushBlob := func(content []byte) []byte {
			url := c.startUpload("app") + "?digest=" + digest.FromBytes(content).String()
			dropping.requireStatus(503, "PUT", url, content)
			return content
		}
		c.requireStatus(200, "HEAD", formatBlobURL("app", pushBlob([]byte("layer"))), nil)
		manifest := encodeManifest(t, imagespec.Manifest{}, pushBlob([]byte("config")))
		url := formatManifestURL("app", manifest)
		c.requireStatus(201, "PUT", url, manifest, "Content-Type", imagespec.MediaTypeImageManifest)
	})
}
