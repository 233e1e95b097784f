package registry

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestChunkedUploadResumesOnAnyNode(t *testing.T) {
	c := startCluster(t)
	for index, algorithm := range []digest.Algorithm{digest.SHA256, digest.SHA512} {
		content := generateContent(byte(index), 3000)
		location := c.startUpload("app")
		c.requireStatus(202, "PATCH", location, content[:1000], "Content-Range", "0-999")
		c.requireError(416, "BLOB_UPLOAD_INVALID", "PATCH", location, content[:1000], "Content-Range", "0-999")
		c.requireError(416, "BLOB_UPLOAD_INVALID", "PATCH", location, content[2000:], "Content-Range", "2000-2999")
		c.requireError(400, "BLOB_UPLOAD_INVALID", "PATCH", location, content[1000:], "Content-Range", "1000-1999")

		truncated := httptest.NewRequest(http.MethodPatch, location,
			io.MultiReader(strings.NewReader("partial"), iotest.ErrReader(io.ErrUnexpectedEOF)))
		truncated.SetBasicAuth(c.token.ID, c.token.Secret)
		response := httptest.NewRecorder()
		c.ServeHTTP(response, truncated)
		require.Equal(t, 400, response.Code)

		require.Equal(t, "0-999", c.requireStatus(204, "GET", location, nil).Header().Get("Range"))
		c.requireStatus(202, "PATCH", location, content[1000:2000])
		response = c.requireStatus(201, "PUT", location+"?digest="+algorithm.FromBytes(content).String(),
			content[2000:], "Content-Range", "2000-2999")
		blobURL := response.Header().Get("Location")
		c.requireContent(blobURL, content)
		require.Equal(t, content[990:1010],
			c.requireStatus(206, "GET", blobURL, nil, "Range", "bytes=990-1009").Body.Bytes())
		c.requireStatus(416, "GET", blobURL, nil, "Range", "bytes=9-0")
		c.requireError(404, "BLOB_UPLOAD_UNKNOWN", "GET", location, nil)
	}
}

func TestWrongDigestIsRefused(t *testing.T) {
	c := startCluster(t)
	for _, algorithm := range []digest.Algorithm{digest.SHA256, digest.SHA512} {
		declared := algorithm.FromString("other content").String()
		for chunkCount := range 3 {
			location := c.startUpload("app")
			for range chunkCount {
				c.requireStatus(202, "PATCH", location, []byte("chunk"))
			}
			c.requireError(400, "DIGEST_INVALID", "PUT", location+"?digest="+declared, nil)
			c.requireError(404, "BLOB_UNKNOWN", "GET", "/v2/app/blobs/"+declared, nil)
		}
	}
	require.Empty(t, c.listPermanentPaths(), "abandoned uploads must expire")
}

func TestCanceledUploadLeavesNothing(t *testing.T) {
	c := startCluster(t)
	location := c.startUpload("app")
	c.requireStatus(202, "PATCH", location, []byte("chunk"))
	c.requireError(404, "BLOB_UPLOAD_UNKNOWN", "GET", strings.Replace(location, "/app/", "/other/", 1), nil)
	c.requireStatus(204, "DELETE", location, nil)
	c.requireError(404, "BLOB_UPLOAD_UNKNOWN", "PATCH", location, []byte("chunk"))
	listing, err := c.getVolume().List(t.Context(), core.ListRequest{Prefix: rootPrefix})
	require.NoError(t, err)
	require.Empty(t, listing.Files)
}

// writeOnlyVolume refuses the operations that reread stored bytes.
type writeOnlyVolume struct{ access.Volume }

func (writeOnlyVolume) Concatenate(context.Context, volume.Target, []core.File) (volume.SaveResult, error) {
	return volume.SaveResult{}, core.ErrUnavailable
}

func (writeOnlyVolume) Get(context.Context, core.Path, volume.RangeSelector) (core.File, io.ReadCloser, error) {
	return core.File{}, nil, core.ErrUnavailable
}

func TestSingleChunkIsNotReread(t *testing.T) {
	c := startCluster(t)
	writer, content := c.withVolume(writeOnlyVolume{c.getVolume()}), generateContent(1, 2<<20)
	location := writer.startUpload("app")
	writer.requireStatus(202, "PATCH", location, content)
	writer.requireStatus(201, "PUT", location+"?digest="+digest.FromBytes(content).String(), nil)
	c.requireContent(formatBlobURL("app", content), content)
	require.Empty(t, c.listPermanentPaths(), "a blob without a manifest must expire")
}

func FuzzParseChunkSize(f *testing.F) {
	f.Add("0-9", int64(10), int64(0))
	f.Add("bytes 5-9/10", core.UnknownSize, int64(5))
	f.Add("5-3", core.UnknownSize, int64(5))
	f.Add("0-9223372036854775807", core.UnknownSize, int64(0))
	f.Fuzz(func(t *testing.T, contentRange string, contentLength, offset int64) {
		size, err := parseChunkSize(contentRange, contentLength, offset)
		switch {
		case err != nil:
			require.Contains(t, []int{400, 416}, api.ClassifyError(err).Status)
		case contentLength != core.UnknownSize || contentRange == "":
			require.Equal(t, contentLength, size)
		default:
			require.Positive(t, size)
			require.Contains(t, contentRange, fmt.Sprint(offset+size-1))
		}
	})
}

func TestSweepDeletesFilesOfEndedSessions(t *testing.T) {
	c, content := startCluster(t), generateContent(1, 2000)
	countFiles := func() int {
		require.NoError(t, Sweep(t.Context(), c.handlers[0].volume))
		listing, err := c.getVolume().List(t.Context(), core.ListRequest{Prefix: uploadPrefix})
		require.NoError(t, err)
		return len(listing.Files)
	}
	location := c.startUpload("team/app")
	c.requireStatus(202, "PATCH", location, content[:1000])
	c.requireError(400, "DIGEST_INVALID", "PUT", location+"?digest="+digest.FromString("other").String(),
		content[1000:])
	require.Equal(t, 4, countFiles(), "the session, two chunks and their concatenation")
	c.withVolume(&interruptedVolume{Volume: c.getVolume(), writeIndex: 1, interrupt: crashNode}).requireStatus(503,
		"DELETE", location, nil)
	require.Zero(t, countFiles())
}

func TestSweepDeletesNothingForAMalformedPath(t *testing.T) {
	c, content := startCluster(t), generateContent(1, 100)
	c.pushBlob("app", content)
	_, err := access.SaveMarker(t.Context(), c.getVolume(), volume.Target{Path: uploadPrefix + "no-upload-id"})
	require.NoError(t, err)
	require.NoError(t, Sweep(t.Context(), c.handlers[0].volume))
	c.requireContent(formatBlobURL("app", content), content)
}
