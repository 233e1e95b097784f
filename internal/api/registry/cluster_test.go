package registry

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// NewHTTPHandler is oci.NewHandler. That package imports this one, so only an external test file can name it.
var NewHTTPHandler func(access.Volume, auth.TokenSource, PolicySource, *slog.Logger) http.Handler

const (
	digestHeader  = "Docker-Content-Digest"
	versionHeader = "Docker-Distribution-API-Version"
)

type testHandler struct {
	http.Handler
	volume access.Volume
}

// testClient sends each request to the next node of a cluster.
type testClient struct {
	t            *testing.T
	cluster      *nodetest.Cluster
	handlers     []*testHandler
	token        *auth.Token
	requestCount *atomic.Int64
}

func startCluster(t *testing.T) testClient {
	c := testClient{t: t, cluster: nodetest.Start(t, 3), requestCount: &atomic.Int64{}}
	for _, node := range c.cluster.Nodes {
		c.handlers = append(c.handlers, c.withVolume(node.Volume).handlers...)
	}
	return c.withToken(auth.AllGrants)
}

func (c testClient) withVolume(volume access.Volume) testClient {
	return c.withLogger(volume, slog.New(slog.DiscardHandler))
}

func (c testClient) withLogger(volume access.Volume, logger *slog.Logger) testClient {
	mirror := c.cluster.Nodes[0].Mirror
	c.handlers = []*testHandler{{NewHTTPHandler(volume, mirror, mirror, logger), volume}}
	return c
}

func (c testClient) withToken(grants auth.Grant, prefixes ...core.Path) testClient {
	c.token = new(c.cluster.CreateToken(grants, prefixes...))
	return c
}

func (c testClient) getVolume() access.Volume { return c.handlers[0].volume }

func (c testClient) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.handlers[int(c.requestCount.Add(1))%len(c.handlers)].ServeHTTP(w, r)
}

// sendRequest takes headers as alternating names and values.
func (c testClient) sendRequest(method, url string, body []byte, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(c.t.Context(), method, url, bytes.NewReader(body))
	request.SetBasicAuth(c.token.GetKeyID(), c.token.Secret)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response := httptest.NewRecorder()
	c.ServeHTTP(response, request)
	return response
}

func (c testClient) requireStatus(
	status int, method, url string, body []byte, headers ...string,
) *httptest.ResponseRecorder {
	c.t.Helper()
	response := c.sendRequest(method, url, body, headers...)
	require.Equal(c.t, status, response.Code, "%s %s: %.300s", method, url, response.Body)
	return response
}

func (c testClient) requireError(status int, code, method, url string, body []byte, headers ...string) {
	c.t.Helper()
	require.Contains(c.t, c.requireStatus(status, method, url, body, headers...).Body.String(), `"code":"`+code+`"`)
}

func (c testClient) requireContent(url string, expected []byte) {
	c.t.Helper()
	require.Equal(c.t, digest.FromBytes(expected), digest.FromBytes(c.requireStatus(200, "GET", url, nil).Body.Bytes()))
}

func (c testClient) startUpload(name string) (location string) {
	c.t.Helper()
	return c.requireStatus(202, "POST", "/v2/"+name+"/blobs/uploads/", nil).Header().Get("Location")
}

func (c testClient) pushBlob(name string, content []byte) {
	c.t.Helper()
	c.requireStatus(201, "POST", "/v2/"+name+"/blobs/uploads/?digest="+digest.FromBytes(content).String(), content)
}

// listPermanentPaths returns the registry's paths that do not expire.
func (c testClient) listPermanentPaths() (paths []core.Path) {
	for file, err := range walkFiles(c.t.Context(), c.getVolume(), core.ListRequest{Prefix: rootPrefix}) {
		require.NoError(c.t, err)
		if file.Attributes.Expires == 0 {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

// expireFiles deletes the expiring files of a repository, as the namespace would after a day.
func (c testClient) expireFiles(name string) {
	r := repository{c.getVolume(), name}
	for file, err := range walkFiles(c.t.Context(), r.volume, core.ListRequest{Prefix: r.joinPath()}) {
		require.NoError(c.t, err)
		if file.Attributes.Expires != 0 {
			require.NoError(c.t, r.deleteIfCurrent(c.t.Context(), file))
		}
	}
}

func formatBlobURL(name string, content []byte) string {
	return "/v2/" + name + "/blobs/" + digest.FromBytes(content).String()
}

func formatManifestURL(name string, content []byte) string {
	return "/v2/" + name + "/manifests/" + digest.FromBytes(content).String()
}

func generateContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func describeContent(content []byte) imagespec.Descriptor {
	return imagespec.Descriptor{
		MediaType: "application/octet-stream", Digest: digest.FromBytes(content), Size: int64(len(content)),
	}
}

// encodeManifest completes m with a config and layers.
func encodeManifest(t testing.TB, m imagespec.Manifest, config []byte, layers ...[]byte) []byte {
	m.SchemaVersion, m.MediaType, m.Config = 2, imagespec.MediaTypeImageManifest, describeContent(config)
	for _, layer := range layers {
		m.Layers = append(m.Layers, describeContent(layer))
	}
	encoded, err := json.Marshal(m)
	require.NoError(t, err)
	return encoded
}
