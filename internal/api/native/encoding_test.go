package native_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

const acceptFrames = "X-Accept-Frames: true"

func TestContentEncoding(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	c := caller{t, urls[0], cluster.RootToken.FormatBearer()}
	text := strings.Repeat("compressible", 100_000)
	c.expectStatus(201, "PUT files/text", text)
	c.expectStatus(201, "PUT files/gzip", text, "X-Restore-Headers: content-encoding=br")

	encoded := c.expectStatus(200, "GET files/text", "", "Accept-Encoding: gzip, ZSTD;q=0.5", acceptFrames)
	require.Equal(t, `W/"`+hashText(text)+`"`, encoded.header.Get("Etag"))
	require.Equal(t, "zstd", encoded.header.Get("Content-Encoding"))
	require.Equal(t, "1200000", encoded.header.Get("X-Content-Size"))
	require.Equal(t, "Accept-Encoding, X-Accept-Frames", encoded.header.Get("Vary"))
	decoder, err := zstd.NewReader(strings.NewReader(encoded.body))
	require.NoError(t, err)
	defer decoder.Close()
	decoded, err := io.ReadAll(decoder)
	require.NoError(t, err)
	require.Equal(t, hashText(text), hashText(string(decoded)))

	c.expectStatus(304, "GET files/text", "", "If-None-Match: "+encoded.header.Get("Etag"))

	// aiohttp and httpx offer zstd by default, and decode only the first frame.
	stock := c.expectStatus(200, "GET files/text", "", "Accept-Encoding: gzip, deflate, br, zstd")
	require.Equal(t, len(text), len(stock.body))
	require.Equal(t, `"`+hashText(text)+`"`, stock.header.Get("Etag"))
	for accepted, isEncoded := range map[string]bool{
		"identity": false, "*": false, "zstd; q=0.0": false, "zstdx": false, "zstd;q=x1": false, "zstd;q=2": false,
		"zstd;q=0.1, identity": false, "zstd;q=0.5, *;q=0.6": false, "identity;q=0.2, zstd;Q=0.1": false,
		"zstd, identity": true, "*, identity;q=0.1, zstd;q=0.2": true, "zstd;q=0.001": true,
	} {
		body := c.expectStatus(200, "GET files/text", "", "Accept-Encoding: "+accepted, acceptFrames).body
		require.Equal(t, isEncoded, len(body) < len(text), accepted)
	}
	require.Len(t, c.expectStatus(200, "GET files/gzip", "", "Accept-Encoding: zstd", acceptFrames).body, len(text))
	require.Len(t, c.expectStatus(206, "GET files/text", "", "Accept-Encoding: zstd", acceptFrames,
		"Range: bytes=0-").body, len(text))
	head := c.expectStatus(200, "HEAD files/text", "", "Accept-Encoding: zstd", acceptFrames)
	require.Equal(t, "1200000", head.header.Get("Content-Length"))
}

func TestChecksumTrailer(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	correct, wrong := "X-Checksum-Sha256: "+hashText("abc")+"\r\n", "X-Checksum-Sha256: "+hashText("abd")+"\r\n"
	const declared = "Trailer: X-Checksum-Sha256\r\n"
	formatHashLast := func(prefix string) string {
		return declared + "X-Content-Size: 3\r\nX-Prefix-Sha256: " + hashText(prefix) + "\r\n"
	}
	for _, test := range []struct {
		headers, trailers string
		status            int
	}{
		{formatHashLast("1"), correct, 201},
		{formatHashLast("2"), wrong, 400},
		{formatHashLast("3"), "", 428},
		{declared, correct, 201},
		{declared, wrong, 400},
		{declared, "", 428},
		{"", "", 201},
		{"", wrong, 400},
		{"", correct + wrong, 400},
		{declared + correct, "", 201},
		{declared + correct, wrong, 400},
		{declared + wrong, correct, 400},
	} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(urls[0], "http://"))
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "PUT /v1/files/trailed HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n"+
			"Transfer-Encoding: chunked\r\n%s\r\n3\r\nabc\r\n0\r\n%s\r\n",
			cluster.RootToken.FormatBearer(), test.headers, test.trailers)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.Equal(t, test.status, response.StatusCode, "headers %q, trailers %q", test.headers, test.trailers)
		require.NoError(t, errors.Join(response.Body.Close(), connection.Close()))
	}
}
