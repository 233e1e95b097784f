package acceptance_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// balancedClient sends each request once, through a TCP load balancer: it keeps its connections, and opens each new one
// to a node whose last /-/ready succeeded.
type balancedClient struct {
	testcluster.Endpoint
	transport http.Transport
	readyURLs atomic.Pointer[[]string]
}

func (c *balancedClient) pollReadiness(ctx context.Context, endpoints []testcluster.Endpoint) {
	var readyURLs []string
	for _, endpoint := range endpoints {
		if _, err := endpoint.Call(ctx, http.MethodGet, "/-/ready", nil); err == nil {
			readyURLs = append(readyURLs, endpoint.URL)
		}
	}
	c.readyURLs.Store(&readyURLs)
}

func (c *balancedClient) dialReadyNode(ctx context.Context, network, _ string) (net.Conn, error) {
	urls := *c.readyURLs.Load()
	if len(urls) == 0 {
		return nil, errors.New("no node is ready")
	}
	return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(urls[rand.N(len(urls))], "http://"))
}

// pacedReader sleeps for delay before each MiB.
type pacedReader struct {
	io.Reader
	delay     time.Duration
	byteCount int
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.byteCount%(1<<20) == 0 {
		time.Sleep(r.delay)
	}
	count, err := r.Reader.Read(buffer[:min(len(buffer), 1<<20-r.byteCount%(1<<20))])
	r.byteCount += count
	return count, err
}

func (c *balancedClient) sendRequest(method, target string, body []byte, delay time.Duration) ([]byte, error) {
	request := c.NewRequest(context.Background(), method, target, nil, "X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	if body != nil { // Without GetBody, net/http cannot repeat the request.
		request.Body = io.NopCloser(&pacedReader{Reader: bytes.NewReader(body), delay: delay})
		request.ContentLength = int64(len(body))
	}
	if !strings.HasPrefix(target, "/v2/") {
		accessKey, secretKey := auth.SplitBearer(c.Token)
		request = signer.SignV4(*request, accessKey, secretKey, "", "us-east-1")
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, target, err)
	}
	defer response.Body.Close()
	received, err := io.ReadAll(&pacedReader{Reader: response.Body, delay: delay})
	return received, errors.Join(err, testcluster.Checkf(response.StatusCode < http.StatusMultipleChoices,
		"%s %s: %s: %.300s", method, target, response.Status, received))
}

// saveAndRead transfers new content through S3 or the registry.
func (c *balancedClient) saveAndRead(name string, usesS3 bool, size int, delay time.Duration) error {
	content := testcluster.GenerateContent(name, size)
	method, saveTarget, readTarget := http.MethodPut, "/bucket/"+name, "/bucket/"+name
	if digest := "sha256:" + testcluster.HashContent(content).String(); !usesS3 {
		method, saveTarget, readTarget = http.MethodPost, "/v2/app/blobs/uploads/?digest="+digest, "/v2/app/blobs/"+digest
	}
	if _, err := c.sendRequest(method, saveTarget, content, delay); err != nil {
		return err
	}
	received, err := c.sendRequest(http.MethodGet, readTarget, nil, delay)
	return errors.Join(err, testcluster.Checkf(bytes.Equal(content, received), "%s has other bytes", readTarget))
}

func TestRollingRestartBehindALoadBalancerFailsNoRequest(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{ServeFlags: []string{"--shutdown-delay=2s", "--dead-timeout=1h"}})
	endpoints := cluster.ListEndpoints()
	client := &balancedClient{Endpoint: testcluster.Endpoint{URL: "http://balancer", Token: endpoints[0].Token}}
	client.transport.DialContext, client.transport.MaxIdleConnsPerHost = client.dialReadyNode, 64
	defer client.transport.CloseIdleConnections()
	client.pollReadiness(t.Context(), endpoints)
	go func() {
		for core.Sleep(t.Context(), 200*time.Millisecond) {
			client.pollReadiness(t.Context(), endpoints)
		}
	}()

	var workers errgroup.Group
	var isFinished atomic.Bool
	defer isFinished.Store(true)
	for worker := range 12 {
		size, delay := 4000, time.Duration(0)
		if worker < 4 { // These transfers outlast --shutdown-delay.
			size, delay = 6<<20, 500*time.Millisecond
		}
		workers.Go(func() (err error) {
			for round := 0; err == nil && !isFinished.Load(); round++ {
				err = client.saveAndRead(fmt.Sprint(worker, "-", round), worker%2 == 0, size, delay)
			}
			return err
		})
	}
	for _, node := range cluster.Nodes {
		cluster.RetryCommand("node", "ok-to-stop", node.Host)
		node.Stop()
		node.Start()
		node.WaitUntilReady()
	}
	isFinished.Store(true)
	require.NoError(t, workers.Wait())
}
