package s3_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHTTP10UploadWithoutLengthIsRefused(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", []byte("original"))
	request, response := f.newSignedRequest(http.MethodPut, "/artifacts/key", ""), httptest.NewRecorder()
	// net/http gives a chunked HTTP/1.0 request an empty body.
	received := httptest.NewRequest(request.Method, request.URL.String(), nil)
	received.Header, received.Proto, received.ProtoMinor = request.Header, "HTTP/1.0", 0
	f.server.Config.Handler.ServeHTTP(response, received)
	require.Contains(t, response.Body.String(), "requires Content-Length")
	f.requireObject("key", []byte("original"))
}
