package registry

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"
)

// getPage decodes a response into page and returns the URL of the next page, if any.
func (c testClient) getPage(url string, page any) (nextURL string) {
	response := c.requireStatus(200, "GET", url, nil)
	require.NoError(c.t, json.Unmarshal(response.Body.Bytes(), page))
	nextURL, _, _ = strings.Cut(strings.TrimPrefix(response.Header().Get("Link"), "<"), ">")
	return nextURL
}

func (c testClient) listTags(url string) (tags []string, nextURL string) {
	var page struct{ Tags []string }
	nextURL = c.getPage(url, &page)
	return page.Tags, nextURL
}

func (c testClient) listReferrers(url string) (referrers []imagespec.Descriptor, nextURL string) {
	var page imagespec.Index
	nextURL = c.getPage(url, &page)
	return page.Manifests, nextURL
}

func TestLayerStaysWhileAnyManifestNeedsIt(t *testing.T) {
	c := startCluster(t)
	first := prepareImage(c, "app")
	second := encodeManifest(t, imagespec.Manifest{}, first.config, first.layer, first.layer)
	require.Equal(t, 201, first.pushManifest())
	c.expireFiles("app")
	c.requireStatus(201, "PUT", formatManifestURL("app", second), second)
	require.Equal(t, 202, first.deleteManifest())
	c.expireFiles("app")
	require.Equal(t, 405, first.deleteLayer())
	c.requireContent(formatBlobURL("app", first.layer), first.layer)

	// A HEAD leases the layer for the push that follows it.
	c.requireStatus(200, "HEAD", formatBlobURL("app", first.layer), nil)
	c.requireStatus(202, "DELETE", formatManifestURL("app", second), nil)
	c.requireContent(formatBlobURL("app", first.layer), first.layer)
	c.requireError(404, "BLOB_UNKNOWN", "GET", formatBlobURL("app", first.config), nil)
	require.Empty(t, c.listPermanentPaths())
}

func TestInvalidManifestIsRefused(t *testing.T) {
	c := startCluster(t)
	image := prepareImage(c, "app")
	c.pushBlob("other", []byte("other layer"))
	encodeLayers := func(layers ...imagespec.Descriptor) []byte {
		return encodeManifest(t, imagespec.Manifest{Layers: layers}, image.config)
	}
	const url = "/v2/app/manifests/latest"
	layer := describeContent(image.layer)
	c.requireError(400, "MANIFEST_BLOB_UNKNOWN", "PUT", url, encodeLayers(describeContent([]byte("other layer"))))
	c.requireError(400, "MANIFEST_BLOB_UNKNOWN", "PUT", url,
		fmt.Appendf(nil, `{"schemaVersion":2,"manifests":[{"digest":%q}]}`, digest.FromString("absent")),
		"Content-Type", imagespec.MediaTypeImageIndex)
	c.requireError(400, "MANIFEST_INVALID", "PUT", url,
		encodeLayers(layer, imagespec.Descriptor{Digest: layer.Digest, Size: 1}))
	c.requireError(400, "MANIFEST_INVALID", "PUT", url, encodeLayers(imagespec.Descriptor{Digest: "sha256:../x"}))
	c.requireError(400, "MANIFEST_INVALID", "PUT", url,
		encodeLayers(slices.Repeat([]imagespec.Descriptor{layer}, maxDescriptorCount+1)...))
	c.requireError(400, "MANIFEST_INVALID", "PUT", url, []byte(`{"schemaVersion":1}`))
	c.requireError(400, "MANIFEST_INVALID", "PUT", url, []byte("{"))
	c.requireError(400, "MANIFEST_INVALID", "PUT", "/v2/app/manifests/-tag", image.manifest)
	c.requireError(400, "DIGEST_INVALID", "PUT", formatManifestURL("app", nil), image.manifest)
	c.requireError(400, "NAME_INVALID", "PUT", "/v2/App/manifests/latest", image.manifest)
	c.requireError(413, "SIZE_INVALID", "PUT", url, make([]byte, MaxManifestSize+1))
	c.requireError(404, "MANIFEST_UNKNOWN", "GET", url, nil)
	require.Empty(t, c.listPermanentPaths())
}

func TestTags(t *testing.T) {
	c := startCluster(t)
	image := prepareImage(c, "app")
	require.Equal(t, 201, prepareImage(c, "app/tags").pushManifest())
	other := encodeManifest(t, imagespec.Manifest{}, image.config)
	c.requireStatus(201, "PUT", "/v2/app/manifests/d?tag=b&tag=a&tag=c", image.manifest)
	c.requireStatus(201, "PUT", "/v2/app/manifests/b", other)
	c.requireStatus(202, "DELETE", "/v2/app/manifests/c", nil)

	tags, nextURL := c.listTags("/v2/app/tags/list?n=2")
	require.Equal(t, []string{"a", "b"}, tags)
	tags, nextURL = c.listTags(nextURL)
	require.Equal(t, []string{"d"}, tags)
	require.Empty(t, nextURL)
	tags, nextURL = c.listTags("/v2/app/tags/list?n=0")
	require.Equal(t, []string{}, tags)
	require.Empty(t, nextURL)
	c.requireStatus(400, "GET", "/v2/app/tags/list?n=-1", nil)

	require.Equal(t, 202, image.deleteManifest())
	c.requireStatus(201, "PUT", formatManifestURL("app", image.manifest), image.manifest)
	tags, _ = c.listTags("/v2/app/tags/list")
	require.Equal(t, []string{"b"}, tags)
	c.requireContent("/v2/app/manifests/b", other)
}

func TestReferrersAreFilteredAndPaged(t *testing.T) {
	c := startCluster(t)
	image := prepareImage(c, "app")
	subject := describeContent(image.manifest)
	annotations := map[string]string{"note": strings.Repeat("x", MaxManifestSize*2/5)}
	for _, artifactType := range []string{"test/a", "test/b", "test/c"} {
		referrer := encodeManifest(t, imagespec.Manifest{
			Subject: &subject, ArtifactType: artifactType, Annotations: annotations,
		}, image.config)
		response := c.requireStatus(201, "PUT", formatManifestURL("app", referrer), referrer)
		require.Equal(t, subject.Digest.String(), response.Header().Get("OCI-Subject"))
	}
	url := "/v2/app/referrers/" + subject.Digest.String()
	firstPage, nextURL := c.listReferrers(url)
	secondPage, nextURL := c.listReferrers(nextURL)
	require.Len(t, firstPage, 2)
	require.Len(t, secondPage, 1)
	require.Empty(t, nextURL)
	require.ElementsMatch(t, []string{"test/a", "test/b", "test/c"},
		[]string{firstPage[0].ArtifactType, firstPage[1].ArtifactType, secondPage[0].ArtifactType})

	filtered, _ := c.listReferrers(url + "?artifactType=test/b")
	require.Len(t, filtered, 1)
	require.Equal(t, "test/b", filtered[0].ArtifactType)
}

func TestExcessDescriptorsAreRefusedBeforeDecoding(t *testing.T) {
	content := []byte(`{"schemaVersion":2,"layers":[{}` + strings.Repeat(",{}", 300_000) + `],"layers":[]}`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := parseManifest(content, "", imagespec.MediaTypeImageManifest)
	runtime.ReadMemStats(&after)
	require.ErrorContains(t, err, "300001 descriptors exceed the limit")
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(40*len(content)))
}

func FuzzParseManifest(f *testing.F) {
	f.Add(encodeManifest(f, imagespec.Manifest{Subject: new(describeContent(nil))}, []byte("config"), []byte("layer")))
	f.Add([]byte(`{"schemaVersion":2,"layers":[{"digest":"sha256:a/b"}]}`))
	f.Add(encodeIndex(f, describeContent(nil)))
	f.Fuzz(func(t *testing.T, content []byte) {
		m, err := parseManifest(content, digest.FromBytes(content), imagespec.MediaTypeImageManifest)
		if err != nil {
			require.ErrorIs(t, err, errManifestInvalid)
			return
		}
		for path := range (generation{repository: repository{name: "app"}, id: "ID", manifest: m}).mapOwnedPaths() {
			require.Regexp(t, `^app:(blobs|parents|referrers)(/sha\d+:[0-9a-f]{64,128})+/(pin-)?ID$`,
				string(path[len(rootPrefix):]))
		}
	})
}
