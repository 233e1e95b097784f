package oci

import (
	"fmt"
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
	err := namespace.NewClient(first.Router).InstallProtections(t.Context(), first.Mirror.GetVersionedPolicies, policy.Prefix)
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
