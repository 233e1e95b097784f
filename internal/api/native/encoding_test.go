package native_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func TestContentEncodingAndTrailers(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	c := caller{t, urls[0], cluster.RootToken.FormatBearer()}
	text := strings.Repeat("compressible", 100_000)
	c.expectStatus(201, "PUT files/text", text)
	c.expectStatus(201, "PUT files/gzip", text, "X-Restore-Headers: content-encoding=br")

	encoded := c.expectStatus(200, "GET files/text", "", "Accept-Encoding: gzip, ZSTD;q=0.5")
	require.Equal(t, "zstd", encoded.header.Get("Content-Encoding"))
	require.Equal(t, "1200000", encoded.header.Get("X-Content-Size"))
	require.Equal(t, "Accept-Encoding", encoded.header.Get("Vary"))
	decoder, err := zstd.NewReader(strings.NewReader(encoded.body))
	require.NoError(t, err)
	defer decoder.Close()
	decoded, err := io.ReadAll(decoder)
	require.NoError(t, err)
	require.Equal(t, hashText(text), hashText(string(decoded)))

	for _, accepted := range []string{"identity", "*", "zstd; q=0.0", "zstdx"} {
		require.Len(t, c.expectStatus(200, "GET files/text", "", "Accept-Encoding: "+accepted).body, len(text))
	}
	require.Len(t, c.expectStatus(200, "GET files/gzip", "", "Accept-Encoding: zstd").body, len(text))
	require.Len(t, c.expectStatus(206, "GET files/text", "", "Accept-Encoding: zstd", "Range: bytes=0-").body, len(text))
	require.Equal(t, "1200000", c.expectStatus(200, "HEAD files/text", "", "Accept-Encoding: zstd").header.Get("Content-Length"))

	for trailer, status := range map[string]int{hashText("abc"): 201, hashText("abd"): 400, "": 428} {
		request, err := http.NewRequest(http.MethodPut, c.url+"/v1/files/trailed", io.NopCloser(strings.NewReader("abc")))
		require.NoError(t, err)
		request.Header = http.Header{
			"Authorization": {"Bearer " + c.token}, "X-Content-Size": {"3"}, "X-Prefix-Sha256": {hashText(trailer)},
		}
		request.Trailer = http.Header{"X-Checksum-Sha256": {trailer}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, status, response.StatusCode)
	}
}
