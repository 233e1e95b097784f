package s3_test

import (
	"net/http"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
)

func TestDirectoryMarkerOfABucketIsNoObject(t *testing.T) {
	f := newFixture(t)
	_, err := access.SaveMarker(t.Context(), f.cluster.Nodes[0].Volume, volume.Target{Path: bucket + "/"})
	require.NoError(t, err)
	f.putObject("key", nil)
	for _, delimiter := range []*string{nil, new("/")} {
		listed, err := f.client.ListObjectsV2(t.Context(), &sdk.ListObjectsV2Input{Bucket: new(bucket), Delimiter: delimiter})
		require.NoError(t, err)
		require.Len(t, listed.Contents, 1)
		require.Equal(t, "key", *listed.Contents[0].Key)
	}
	f.requireRefusal("BucketNotEmpty", http.MethodDelete, "/artifacts", "")
	for _, resource := range []string{"/artifacts/key", "/artifacts"} {
		status, body := f.sendSigned(http.MethodDelete, resource, "")
		require.Equal(t, http.StatusNoContent, status, body)
	}
	f.requireRefusal("NoSuchBucket", http.MethodGet, "/artifacts", "")
}
