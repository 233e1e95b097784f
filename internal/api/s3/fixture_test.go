package s3_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/s3"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const (
	bucket   = "artifacts"
	partSize = 5 << 20
)

var specialKeys = []string{
	"a b/c d", "a+b", "100%", "%2F", "a//b", "/leading", "trailing/", "a/../b", "./dot", "日本語/é",
	"a?b#c", `<a>&"b'`, "a=b;c,d:e@f$g!h*(i)", `back\slash`, "tab\tnewline\n",
}

// fixture is an S3 endpoint in front of a real cluster, and a client for it.
type fixture struct {
	*testing.T
	cluster *nodetest.Cluster
	server  *httptest.Server
	token   auth.Token
	client  *sdk.Client
	// receivedBytes counts what the server read from its connections.
	receivedBytes *atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	return startEndpoint(t, "HTTP")
}

// forEachProtocol runs test against a new cluster for each protocol: clients choose their payload
// mode by it.
func forEachProtocol(t *testing.T, test func(f *fixture)) {
	for _, protocol := range []string{"HTTP", "HTTPS", "HTTP2"} {
		t.Run(protocol, func(t *testing.T) { test(startEndpoint(t, protocol)) })
	}
}

func newHandler(cluster *nodetest.Cluster, volume access.Volume) http.Handler {
	return s3.NewHandler(s3.Config{
		Volume: volume, Tokens: cluster.Nodes[0].Mirror, Logger: slog.New(slog.DiscardHandler),
	})
}

func startEndpoint(t *testing.T, protocol string) *fixture {
	return startEndpointOfCluster(t, protocol, 3)
}

func startEndpointOfCluster(t *testing.T, protocol string, nodeCount int) *fixture {
	cluster := nodetest.Start(t, nodeCount)
	handler := newHandler(cluster, cluster.Nodes[0].Volume)
	f := &fixture{
		T: t, cluster: cluster, server: httptest.NewUnstartedServer(handler), receivedBytes: new(atomic.Int64),
	}
	f.server.Listener = countingListener{f.server.Listener, f.receivedBytes}
	if protocol == "HTTP" {
		f.server.Start()
	} else {
		f.server.EnableHTTP2 = protocol == "HTTP2"
		f.server.StartTLS()
	}
	t.Cleanup(f.server.Close)
	return f.useToken(cluster.RootToken)
}

// useToken returns a fixture whose requests are signed with token and never retried.
func (f fixture) useToken(token auth.Token) *fixture {
	f.token = token
	f.client = f.newClient(f.server.URL, f.server.Client())
	return &f
}

func (f *fixture) newClient(endpoint string, httpClient sdk.HTTPClient) *sdk.Client {
	return sdk.New(sdk.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", HTTPClient: httpClient,
		Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return f.getCredentials(), nil
		}),
		// These are the defaults of config.LoadDefaultConfig.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

func (f *fixture) getCredentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: f.token.GetKeyID(), SecretAccessKey: f.token.Secret}
}

func newPutInput(key string, data []byte) *sdk.PutObjectInput {
	return &sdk.PutObjectInput{Bucket: new(bucket), Key: &key, Body: bytes.NewReader(data)}
}

func (f *fixture) putObject(key string, data []byte) *sdk.PutObjectOutput {
	f.Helper()
	output, err := f.client.PutObject(f.Context(), newPutInput(key, data))
	require.NoError(f, err, "key %q", key)
	return output
}

func (f *fixture) requireObject(key string, expected []byte) *sdk.GetObjectOutput {
	f.Helper()
	output, err := f.client.GetObject(f.Context(), &sdk.GetObjectInput{Bucket: new(bucket), Key: &key})
	require.NoError(f, err, "key %q", key)
	require.True(f, bytes.Equal(expected, f.readAll(output.Body)), "content of key %q", key)
	return output
}

func (f *fixture) requireAbsent(key string) {
	f.Helper()
	_, err := f.cluster.Nodes[1].Volume.Stat(f.Context(), core.Path(bucket+"/"+key))
	require.ErrorIs(f, err, core.ErrNotFound)
}

func (f *fixture) requireCode(expected string, err error) {
	f.Helper()
	var apiError smithy.APIError
	require.ErrorAs(f, err, &apiError)
	require.Equal(f, expected, apiError.ErrorCode(), apiError.ErrorMessage())
}

func (f *fixture) readAll(body io.ReadCloser) []byte {
	f.Helper()
	defer body.Close()
	data, err := io.ReadAll(body)
	require.NoError(f, err)
	return data
}

// newRequest returns an unsigned request. headers alternates names and values.
func (f *fixture) newRequest(method, url, body string, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(f.Context(), method, url, bytes.NewReader([]byte(body)))
	require.NoError(f, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return request
}

// sendSigned sends a request that no SDK would build.
func (f *fixture) sendSigned(method, resource, body string, headers ...string) (status int, responseBody string) {
	f.Helper()
	return f.sendRequest(f.newSignedRequest(method, resource, body, headers...))
}

func (f *fixture) newSignedRequest(method, resource, body string, headers ...string) *http.Request {
	return f.signRequestAt(time.Now(), method, resource, body, headers...)
}

func (f *fixture) signRequestAt(signedAt time.Time, method, resource, body string, headers ...string) *http.Request {
	request := f.newRequest(method, f.server.URL+resource, body,
		append([]string{"X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD"}, headers...)...)
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	require.NoError(f, signer.SignHTTP(f.Context(), f.getCredentials(), request,
		request.Header.Get("X-Amz-Content-Sha256"), "s3", "any-region", signedAt))
	return request
}

func (f *fixture) sendRequest(request *http.Request) (status int, responseBody string) {
	f.Helper()
	response, err := f.server.Client().Do(request)
	require.NoError(f, err)
	return response.StatusCode, string(f.readAll(response.Body))
}

func (f *fixture) requireRefusal(code, method, resource, body string, headers ...string) {
	f.Helper()
	status, responseBody := f.sendSigned(method, resource, body, headers...)
	require.Contains(f, responseBody, "<Code>"+code+"</Code>", "%s %s %q", method, resource, headers)
	require.GreaterOrEqual(f, status, http.StatusBadRequest)
}

func generateData(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

type countingListener struct {
	net.Listener
	byteCount *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return countingConnection{connection, l.byteCount}, err
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}
