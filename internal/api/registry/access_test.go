package registry

import (
	"testing"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func TestWriterMayCheckButNotReadABlob(t *testing.T) {
	c := startCluster(t)
	image := prepareImage(c.withToken(auth.Write, "team/"), "team")
	require.Equal(t, 201, image.pushManifest())
	image.requireStatus(200, "HEAD", formatBlobURL("team", image.layer), nil)
	image.requireError(403, "DENIED", "GET", formatBlobURL("team", image.layer), nil)
}

func formatMountURL(name, sourceName string, content []byte) string {
	return "/v2/" + name + "/blobs/uploads/?mount=" + digest.FromBytes(content).String() + "&from=" + sourceName
}

func TestDigestGivesNoAccessWithoutLinkGrant(t *testing.T) {
	c := startCluster(t)
	secret, shared := []byte("secret"), []byte("shared")
	c.pushBlob("private", secret)
	c.pushBlob("team/base", shared)

	team := c.withToken(auth.Read|auth.Write|auth.Delete, "team/")
	for _, sourceName := range []string{"private", "team/base", ""} {
		team.requireStatus(202, "POST", formatMountURL("team/app", sourceName, secret), nil)
	}
	team.requireError(400, "DIGEST_INVALID", "PUT",
		team.startUpload("team/app")+"?digest="+digest.FromBytes(secret).String(), nil)
	team.requireError(400, "MANIFEST_BLOB_UNKNOWN", "PUT", "/v2/team/app/manifests/a",
		encodeManifest(t, imagespec.Manifest{}, secret))

	team.requireStatus(201, "POST", formatMountURL("team/app", "team/base", shared), nil)
	foreign := describeContent(secret)
	foreign.MediaType = "application/vnd.oci.image.layer.nondistributable.v1.tar"
	team.requireStatus(201, "PUT", "/v2/team/app/manifests/a",
		encodeManifest(t, imagespec.Manifest{Layers: []imagespec.Descriptor{foreign}}, shared))
	for _, method := range []string{"HEAD", "GET", "DELETE"} {
		team.requireStatus(404, method, formatBlobURL("team/app", secret), nil)
	}
}

func TestHeadLinksStoredContentUnlessDeleted(t *testing.T) {
	c := startCluster(t)
	content := []byte("layer")
	url := formatBlobURL("app", content)
	c.pushBlob("base", content)
	c.requireStatus(404, "GET", url, nil)
	c.withToken(auth.Read|auth.Link).requireStatus(404, "HEAD", url, nil)
	require.Equal(t, "5", c.requireStatus(200, "HEAD", url, nil).Header().Get("Content-Length"))
	c.requireContent(url, content)
	c.requireStatus(202, "DELETE", url, nil)
	c.requireStatus(404, "HEAD", url, nil)
	c.requireStatus(201, "POST", formatMountURL("app", "", content), nil)
	c.requireContent(url, content)
}
