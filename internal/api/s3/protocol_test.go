package s3_test

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// sendHeaders sends request without its body, and returns the first response, even an interim one.
func (f *fixture) sendHeaders(request *http.Request) *http.Response {
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(f, err)
	f.Cleanup(func() { _ = connection.Close() })
	require.NoError(f, connection.SetDeadline(time.Now().Add(30*time.Second)))
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s HTTP/1.1\r\n", request.Method, request.URL.RequestURI())
	fmt.Fprintf(&text, "Host: %s\r\nContent-Length: %d\r\n", request.URL.Host, request.ContentLength)
	require.NoError(f, request.Header.Write(&text))
	_, err = io.WriteString(connection, text.String()+"\r\n")
	require.NoError(f, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(f, err)
	return response
}

func TestExpectGetsContinueOrClosedConnection(t *testing.T) {
	f := newFixture(t)
	duplicate := generateData(0, 100<<10)
	f.putObject("original", duplicate)
	unknown := auth.Token{ID: "unknown", Secret: "secret"}
	for _, token := range []auth.Token{f.token, f.cluster.CreateToken(auth.Read), unknown} {
		for _, body := range [][]byte{nil, []byte("small"), duplicate} {
			request := f.useToken(token).newSignedRequest(http.MethodPut, "/artifacts/key", string(body),
				"Expect", "100-continue", "X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(body)))
			response := f.sendHeaders(request)
			f.readAll(response.Body)
			isReset := response.StatusCode == http.StatusContinue || response.Close
			require.True(t, isReset, "%s for %d bytes keeps the connection", response.Status, len(body))
		}
	}
}

// slowMD5Volume takes 45 s to resolve an MD5.
type slowMD5Volume struct{ access.Volume }

func (v slowMD5Volume) ResolveMD5(ctx context.Context, file core.File) (core.File, core.MD5, error) {
	time.Sleep(45 * time.Second)
	return v.Volume.ResolveMD5(ctx, file)
}

type statusRecorder struct {
	http.ResponseWriter
	statuses []int
}

func (r *statusRecorder) WriteHeader(status int) { r.statuses = append(r.statuses, status) }

func TestSlowHeadSendsNoInterimResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		f := &fixture{T: t, cluster: cluster, token: cluster.RootToken}
		f.server = &httptest.Server{URL: "http://localhost"} // only names the host to sign
		f.putWithoutMD5([]byte("content"))
		recorder := &statusRecorder{ResponseWriter: httptest.NewRecorder()}
		handler := newHandler(cluster, slowMD5Volume{cluster.Nodes[0].Volume})
		handler.ServeHTTP(recorder, f.newSignedRequest(http.MethodHead, "/artifacts/key", ""))
		require.Equal(t, []int{http.StatusOK}, recorder.statuses)
	})
}

// shortDeadlineWriter shortens the read deadlines that a handler sets.
type shortDeadlineWriter struct{ http.ResponseWriter }

func (w shortDeadlineWriter) SetReadDeadline(time.Time) error {
	return http.NewResponseController(w.ResponseWriter).SetReadDeadline(time.Now().Add(50 * time.Millisecond))
}

func TestStalledUploadGetsRequestTimeout(t *testing.T) {
	f := newFixture(t)
	handler := f.server.Config.Handler
	f.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(shortDeadlineWriter{w}, r)
		// The server grants a new timeout for the rest of the body. The response must not wait for it.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(time.Minute))
	}))
	t.Cleanup(f.server.Close)
	for _, size := range []int{100, 2 << 20} {
		response := f.sendHeaders(f.newSignedRequest(http.MethodPut, "/artifacts/key", strings.Repeat("x", size)))
		require.Contains(t, string(f.readAll(response.Body)), "<Code>RequestTimeout</Code>")
	}
	f.requireAbsent("key")
}

func TestPresignedURLWithLiteralSemicolon(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", []byte("content"))
	const disposition = `attachment; filename="a;b"`
	input := &sdk.GetObjectInput{Bucket: new(bucket), Key: new("key"), ResponseContentDisposition: new(disposition)}
	presigned, err := sdk.NewPresignClient(f.client).PresignGetObject(t.Context(), input)
	require.NoError(t, err)
	response := f.sendHeaders(f.newRequest(http.MethodGet, strings.ReplaceAll(presigned.URL, "%3B", ";"), ""))
	require.Equal(t, "content", string(f.readAll(response.Body)))
	require.Equal(t, disposition, response.Header.Get("Content-Disposition"))
}

func TestFirstPartHasContentRange(t *testing.T) {
	f := newFixture(t)
	for content, expected := range map[string]*string{"content": new("bytes 0-6/7"), "": nil} {
		f.putObject("key", []byte(content))
		input := &sdk.GetObjectInput{Bucket: new(bucket), Key: new("key"), PartNumber: new(int32(1))}
		output, err := f.client.GetObject(t.Context(), input)
		require.NoError(t, err)
		require.Equal(t, content, string(f.readAll(output.Body)))
		require.Equal(t, expected, output.ContentRange)
		require.NotNil(t, output.ChecksumCRC32)
	}
}

func TestListBucketsOmitsRoutesOfOtherFrontEnds(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"v1", "v2", "-", "v3"} {
		status, _ := f.sendSigned(http.MethodPut, "/"+name+"/key", "") // The fixture has no gateway.
		require.Equal(t, http.StatusOK, status)
	}
	output, err := f.client.ListBuckets(t.Context(), &sdk.ListBucketsInput{})
	require.NoError(t, err)
	require.Len(t, output.Buckets, 1)
	require.Equal(t, "v3", *output.Buckets[0].Name)
}
