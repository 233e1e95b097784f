package registry

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// listCatalog follows the Link headers from url.
func (c testClient) listCatalog(url string) (names []string) {
	for url != "" {
		response := c.requireStatus(200, "GET", url, nil)
		var page struct{ Repositories []string }
		require.NoError(c.t, json.Unmarshal(response.Body.Bytes(), &page))
		names = append(names, page.Repositories...)
		url, _, _ = strings.Cut(strings.TrimPrefix(response.Header().Get("Link"), "<"), ">")
	}
	return names
}

func TestCatalog(t *testing.T) {
	c := startCluster(t)
	// The paths of "a" and "a-1" sort after a full listing of longer names.
	names := []string{"a", "a-1", "a/b", "ab", "team", "team-b/app", "team/app"}
	for index := range core.MaxListLimit + 10 {
		names = append(names, fmt.Sprint("a-1.", index))
	}
	require.NoError(t, runParallel(names, func(_ int, name string) error {
		target := volume.Target{Path: repository{name: name}.getManifestPath("sha256:0")}
		_, err := access.SaveMarker(t.Context(), c.getVolume(), target)
		return err
	}))
	c.pushBlob("team/no-manifest", []byte("blob"))
	slices.Sort(names)

	require.Equal(t, names, c.listCatalog("/v2/_catalog"))
	require.Equal(t, names[2:], c.listCatalog("/v2/_catalog?n=400&last=a-1"))
	require.Empty(t, c.listCatalog("/v2/_catalog?n=0"))
	scoped := c.withToken(auth.Read, "team/", "a/", "a/b", "ab:")
	require.Equal(t, []string{"a", "a/b", "team", "team/app"}, scoped.listCatalog("/v2/_catalog?n=1"))
	c.withToken(auth.Write).requireError(403, "DENIED", "GET", "/v2/_catalog", nil)
	c.requireStatus(400, "GET", "/v2/_catalog?n=-1", nil)
}

func TestImagePages(t *testing.T) {
	c := startCluster(t)
	for _, name := range []string{"a", "b"} {
		image := prepareImage(c, name)
		index := image.pushAsChild()
		require.Equal(t, 201, index.pushManifest())
		image.newIndex(describeItem(imagespec.MediaTypeImageIndex, index.manifest)).pushUntagged()
	}
	listAll := func(query ImageQuery) (images []schema.Image) {
		for {
			page, err := ListImages(t.Context(), c.getVolume(), query)
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Images), query.Limit)
			if images, query.After = append(images, page.Images...), page.Next; page.Next == "" {
				return images
			}
		}
	}
	expected := listAll(ImageQuery{Prefixes: []core.Path{""}, Limit: 100})
	require.Len(t, expected, 6)
	for limit := 1; limit <= 3; limit++ {
		require.Equal(t, expected, listAll(ImageQuery{Prefixes: []core.Path{""}, Limit: limit}))
	}
	require.Equal(t, expected[3:], listAll(ImageQuery{Prefixes: []core.Path{"b/"}, After: "a@", Limit: 100}))
}
