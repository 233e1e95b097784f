package registry

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// prepareImmutableImages returns count manifests whose blobs are in the immutable repository "app".
func prepareImmutableImages(t *testing.T, count int) (c testClient, manifests [][]byte) {
	c = startCluster(t)
	first, policy := c.cluster.Nodes[0], core.Policy{Prefix: "app/", IsImmutable: true}
	require.NoError(t, first.Control.UpdatePolicy(t.Context(), control.ProtectionParts, policy))
	err := namespace.NewClient(first.Router).InstallProtections(t.Context(),
		first.Mirror.GetVersionedPolicies, policy.Prefix)
	require.NoError(t, err)
	for index := range count {
		config := fmt.Append(nil, "config ", index)
		c.pushBlob("app", config)
		manifests = append(manifests, encodeManifest(t, imagespec.Manifest{}, config))
	}
	return c, manifests
}

func TestPushToImmutableTagStoresNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, manifests := prepareImmutableImages(t, 2)
		c.requireStatus(201, "PUT", "/v2/app/manifests/v1", manifests[0])
		expected := c.listPermanentPaths()
		for _, reference := range []string{"v1", "v2?tag=v1", "v1?tag=a&tag=z"} {
			c.requireError(409, "DENIED", "PUT", "/v2/app/manifests/"+reference, manifests[1])
			require.Equal(t, expected, c.listPermanentPaths(), reference)
		}
		c.requireStatus(201, "PUT", "/v2/app/manifests/v1?tag=v1", manifests[0])
		c.requireStatus(201, "PUT", "/v2/app/manifests/a?tag=v2&tag=a", manifests[1])
	})
}

func TestConcurrentPushesToImmutableTagStoreOneManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, manifests := prepareImmutableImages(t, 4)
		statuses := make([]int, len(manifests))
		var pushes sync.WaitGroup
		for index, manifest := range manifests {
			reference := []string{"a?tag=b", "b?tag=a"}[index%2]
			pushes.Go(func() { statuses[index] = c.sendRequest("PUT", "/v2/app/manifests/"+reference, manifest).Code })
		}
		pushes.Wait()
		require.ElementsMatch(t, []int{201, 409, 409, 409}, statuses)
		for index, manifest := range manifests {
			expected := map[int]int{201: 200, 409: 404}[statuses[index]]
			c.requireStatus(expected, "GET", formatManifestURL("app", manifest), nil)
		}
	})
}

func TestImmutableSignatureTagOnlyGainsLayers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := prepareImmutableImages(t, 1)
		payload := []byte("payload")
		c.pushBlob("app", payload)
		encodeSignatures := func(signatures ...string) []byte {
			m := imagespec.Manifest{MediaType: imagespec.MediaTypeImageManifest}
			m.SchemaVersion, m.Config = 2, describeContent([]byte("config 0"))
			for _, signature := range signatures {
				layer := describeContent(payload)
				layer.Annotations = map[string]string{"signature": signature}
				m.Layers = append(m.Layers, layer)
			}
			encoded, err := json.Marshal(m)
			require.NoError(t, err)
			return encoded
		}
		base := "/v2/app/manifests/sha256-" + strings.Repeat("a", 64)
		for _, url := range []string{base + ".sbom", base, "/v2/app/manifests/v1.sig"} {
			c.requireStatus(201, "PUT", url, encodeSignatures("a"))
			c.requireError(409, "DENIED", "PUT", url, encodeSignatures("a", "b"))
		}
		for _, url := range []string{base + ".sig", base + ".att"} {
			for _, signatures := range [][]string{{"a"}, {"a", "b"}, {"a", "b"}} {
				c.requireStatus(201, "PUT", url, encodeSignatures(signatures...))
			}
			for _, signatures := range [][]string{{}, {"a"}, {"a", "c"}, {"c", "b", "d"}} {
				c.requireError(409, "DENIED", "PUT", url, encodeSignatures(signatures...))
			}
			c.requireError(409, "DENIED", "DELETE", url, nil)
			c.requireContent(url, encodeSignatures("a", "b"))

			statuses := make([]int, 4)
			var pushes sync.WaitGroup
			for index := range statuses {
				manifest := encodeSignatures("a", "b", fmt.Sprint(index))
				pushes.Go(func() { statuses[index] = c.sendRequest("PUT", url, manifest).Code })
			}
			pushes.Wait()
			require.ElementsMatch(t, []int{201, 409, 409, 409}, statuses)
			c.requireContent(url, encodeSignatures("a", "b", fmt.Sprint(slices.Index(statuses, 201))))
		}
	})
}
