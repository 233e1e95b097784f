package s3_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

type readCountingVolume struct {
	api.Volume
	readCount atomic.Int64
}

func (v *readCountingVolume) Get(ctx context.Context, path core.Path, selectRange volume.RangeSelector) (core.File, io.ReadCloser, error) {
	v.readCount.Add(1)
	return v.Volume.Get(ctx, path, selectRange)
}

func TestMissingMD5IsComputedOnlyForRclone(t *testing.T) {
	f := newFixture(t)
	counting := &readCountingVolume{Volume: f.cluster.Nodes[1].Volume}
	server := httptest.NewServer(newHandler(f.cluster, counting))
	defer server.Close()
	presigned, err := sdk.NewPresignClient(f.newClient(server.URL, server.Client())).PresignHeadObject(t.Context(), &sdk.HeadObjectInput{Bucket: new(bucket), Key: new("key")})
	require.NoError(t, err)
	requireMD5 := func(userAgent, expected string, expectedReadCount int64) {
		t.Helper()
		response, err := server.Client().Do(f.newRequest(http.MethodHead, presigned.URL, "", "User-Agent", userAgent))
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.Equal(t, expected, response.Header.Get("X-Amz-Meta-Md5chksum"))
		require.Equal(t, expectedReadCount, counting.readCount.Swap(0))
	}
	const rclone = "rclone/v1.73.3"
	for seed, size := range []int{0, 100, 1 << 20, 1 << 20} {
		data := generateData(byte(seed), size)
		f.putObject("key", data)
		requireMD5("aws-cli/2", "", 0)
		requireMD5(rclone, encodeMD5(data), 1)
	}
	cached := generateData(2, 1<<20)
	f.putObject("key", cached)
	requireMD5(rclone, encodeMD5(cached), 0)

	input := newPutInput("key", []byte("declared"))
	input.ContentMD5 = new(encodeMD5([]byte("declared")))
	_, err = f.client.PutObject(t.Context(), input)
	require.NoError(t, err)
	requireMD5(rclone, "", 0)
}
