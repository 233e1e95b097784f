package registry

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const stormLayerSize = 8 << 20

// slowTransport delivers request bodies at 1 MB/s of simulated time, and counts layer uploads.
type slowTransport struct {
	handler     http.Handler
	uploadCount atomic.Int64
}

type slowBody struct{ io.ReadCloser }

func (b slowBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), 64<<10)])
	time.Sleep(time.Duration(count) * time.Microsecond)
	return count, err
}

func (s *slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	received, recorder := request.Clone(request.Context()), httptest.NewRecorder()
	if received.Body = http.NoBody; request.Body != nil {
		received.Body = slowBody{request.Body}
	}
	if request.ContentLength == stormLayerSize {
		s.uploadCount.Add(1)
	}
	s.handler.ServeHTTP(recorder, received)
	response := recorder.Result()
	response.Request = request
	return response, nil
}

// startBalancedCluster lets the initial leader transfers finish in simulated time, because a claim
// is lost when its index leader changes.
func startBalancedCluster(t *testing.T) testClient {
	c := startCluster(t)
	time.Sleep(time.Minute)
	return c
}

// The upload takes four claim timeouts, and reaches another node than its HEAD.
func TestPushStormUploadsLayerOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startBalancedCluster(t)
		layer, transport := generateContent(1, stormLayerSize), &slowTransport{handler: c}
		image := buildImage(t, layer)
		var pushes errgroup.Group
		for index := range 200 {
			tag := parseTag(t, "registry.invalid/app%d:build%d", index%2, index)
			pushes.Go(func() error {
				return remote.Write(tag, image, c.withBasicAuth(), remote.WithTransport(transport))
			})
		}
		require.NoError(t, pushes.Wait())
		require.EqualValues(t, 1, transport.uploadCount.Load())
		for _, name := range []string{"app0", "app1"} {
			c.expireFiles(name)
			c.requireContent(formatBlobURL(name, layer), layer)
			tags, _ := c.listTags("/v2/" + name + "/tags/list")
			require.Len(t, tags, 100)
		}
		require.Len(t, c.listPermanentPaths(), 200+2*3, "the tags, and a manifest with two pins per repository")
	})
}

func TestProbeDelaysPushByAtMostOneClaimTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startBalancedCluster(t)
		measurePush := func(content []byte, headers ...string) time.Duration {
			start := time.Now()
			c.requireStatus(404, "HEAD", formatBlobURL("app", content), nil, headers...)
			c.requireStatus(201, "PUT", c.startUpload("app")+"?digest="+digest.FromBytes(content).String(), content)
			return time.Since(start).Round(time.Second)
		}
		content := []byte("probed with a read-only token")
		c.withToken(auth.Read).requireStatus(404, "HEAD", formatBlobURL("app", content), nil)
		require.Zero(t, measurePush(content))

		content = []byte("probed with all grants")
		c.requireStatus(404, "HEAD", formatBlobURL("app", content), nil)
		require.Equal(t, 2*time.Second, measurePush(content))

		content = []byte("probed twice by containers/image")
		c.requireStatus(404, "HEAD", formatBlobURL("app", content), nil, versionHeader, "registry/2.0")
		require.Zero(t, measurePush(content, versionHeader, "registry/2.0"))
	})
}
