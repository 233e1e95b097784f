package backup

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/admin"
	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/api/oci"
	"github.com/wutong-build/dedupvol/internal/api/s3"
	"github.com/wutong-build/dedupvol/internal/command/paging"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const testRepository = "team/app"

// testCluster serves all front ends on one of its nodes.
type testCluster struct {
	*nodetest.Cluster
	t       *testing.T
	url     string
	handler http.Handler
	remote  *client.Client
}

func newGateway(cluster *nodetest.Cluster) http.Handler {
	node, logger := cluster.Nodes[0], slog.New(slog.DiscardHandler)
	return gateway.New(gateway.Config{
		Native: native.NewHandler(access.NewGate(node.Volume, node.Mirror).WithTrees(node.Trees)),
		OCI: oci.NewHandler(oci.Config{
			Volume: node.Volume, Tokens: node.Mirror, Policies: node.Mirror, Logger: logger,
		}),
		S3: s3.NewHandler(s3.Config{Volume: node.Volume, Tokens: node.Mirror, Logger: logger}),
		Admin: admin.NewHandler(admin.Config{
			Operations: node, Control: node.Control, Mirror: node.Mirror, Router: node.Router,
			Volume: node.Volume, Trees: node.Trees, Logger: logger,
		}),
		CheckReady: node.CheckReady, Registry: prometheus.NewRegistry(), Logger: logger,
	})
}

func startCluster(t *testing.T) testCluster {
	cluster := nodetest.Start(t, 3)
	handler := newGateway(cluster)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	remote, err := client.New(client.Config{Endpoints: []string{server.URL}, Token: cluster.RootToken.FormatBearer()})
	require.NoError(t, err)
	t.Cleanup(remote.Close)
	return testCluster{Cluster: cluster, t: t, url: server.URL, handler: handler, remote: remote}
}

func (c testCluster) saveFile(path, text string) {
	_, err := c.remote.Put(c.t.Context(), path, strings.NewReader(text), nil)
	require.NoError(c.t, err)
}

// deleteBlobs makes the cluster lose the content text.
func (c testCluster) deleteBlobs(text string) {
	for _, node := range c.Nodes {
		infos, err := node.Blobs.Scan(blob.Key{}, 100)
		require.NoError(c.t, err)
		for _, info := range infos {
			if info.Key.Fingerprint.String() == describeBytes([]byte(text)).SHA256 {
				require.NoError(c.t, node.Blobs.Delete([]blob.Key{info.Key}))
			}
		}
	}
}

func (c testCluster) pushBlob(algorithm digest.Algorithm, text string) imagespec.Descriptor {
	blob := imagespec.Descriptor{
		MediaType: imagespec.MediaTypeImageLayer, Digest: algorithm.FromString(text), Size: int64(len(text)),
	}
	require.NoError(c.t, c.remote.PutBlob(c.t.Context(), testRepository, blob.Digest.String(), strings.NewReader(text)))
	return blob
}

func (c testCluster) pushManifest(mediaType string, fields map[string]any, tags ...string) imagespec.Descriptor {
	fields["schemaVersion"] = 2
	data, err := json.Marshal(fields)
	require.NoError(c.t, err)
	manifest := client.Manifest{Digest: digest.FromBytes(data).String(), MediaType: mediaType, Data: data}
	require.NoError(c.t, c.remote.PutManifest(c.t.Context(), testRepository, manifest, tags...))
	return imagespec.Descriptor{MediaType: mediaType, Digest: digest.FromBytes(data), Size: int64(len(data))}
}

func (c testCluster) pushImage(config string, tags ...string) imagespec.Descriptor {
	return c.pushManifest(imagespec.MediaTypeImageManifest,
		map[string]any{"config": c.pushBlob(digest.SHA256, config)}, tags...)
}

// clusterState is all that a restore must reproduce under the prefix "team/".
type clusterState struct {
	files        []client.File
	tagsByDigest map[string][]string
	policies     [][]policy
}

func (c testCluster) readState() clusterState {
	ctx, state := c.t.Context(), clusterState{tagsByDigest: map[string][]string{}}
	for entry, err := range c.remote.List(ctx, client.ListOptions{Prefix: "team/"}) {
		require.NoError(c.t, err)
		entry.Created = time.Time{} // A restored file has none.
		state.files = append(state.files, entry.File)
	}
	for images, err := range paging.WalkRepositories(ctx, c.remote, "team/") {
		require.NoError(c.t, err)
		for _, image := range images {
			state.tagsByDigest[image.Digest] = image.ListTagNames()
		}
	}
	for _, kind := range policyKinds {
		policies, err := kind.fetchPolicies(ctx, c.remote)
		require.NoError(c.t, err)
		state.policies = append(state.policies, kind.selectPolicies(policies, "team/"))
	}
	return state
}
