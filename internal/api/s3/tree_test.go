package s3_test

import (
	"crypto/sha256"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

func TestTreeIsListedAndDeletedButNotRead(t *testing.T) {
	f := newFixture(t)
	ctx, coordinator, content := t.Context(), f.cluster.Nodes[0].Trees, []byte("12345")
	builder := tree.NewBuilder(tree.NodeSet{}.Add)
	require.NoError(t, builder.Add(tree.Entry{Type: tree.Directory}))
	require.NoError(t, builder.Add(tree.Entry{Path: "a", Type: tree.File, Size: 5, Fingerprint: sha256.Sum256(content)}))
	root, err := builder.Finish(nil)
	require.NoError(t, err)
	lease, err := coordinator.OpenLease(ctx, trees.LeaseRequest{Path: bucket + "/tree"})
	require.NoError(t, err)
	_, err = lease.Stage(ctx, trees.StageRequest{Nodes: []*tree.Node{root}, Files: [][]byte{content}})
	require.NoError(t, err)
	_, err = coordinator.Publish(ctx, trees.PublishRequest{
		Target: volume.Target{Path: lease.Path}, Lease: lease.ID, Root: tree.Content{Fingerprint: root.Fingerprint, Size: root.NodeSize},
	})
	require.NoError(t, err)

	listing, err := f.client.ListObjectsV2(ctx, &sdk.ListObjectsV2Input{Bucket: new(bucket)})
	require.NoError(t, err)
	require.EqualValues(t, 5, *listing.Contents[0].Size)
	head, err := f.client.HeadObject(ctx, &sdk.HeadObjectInput{Bucket: new(bucket), Key: new("tree")})
	require.NoError(t, err)
	require.Equal(t, []any{int64(5), "application/vnd.dedupvol.tree"}, []any{*head.ContentLength, *head.ContentType})
	_, err = f.client.GetObject(ctx, &sdk.GetObjectInput{Bucket: new(bucket), Key: new("tree")})
	require.ErrorContains(t, err, "InvalidObjectState")
	_, err = f.client.CopyObject(ctx, &sdk.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/tree")})
	require.ErrorContains(t, err, "InvalidObjectState")
	upload, err := f.client.CreateMultipartUpload(ctx, &sdk.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("copy")})
	require.NoError(t, err)
	_, err = f.client.UploadPartCopy(ctx, &sdk.UploadPartCopyInput{
		Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/tree"), UploadId: upload.UploadId, PartNumber: new(int32(1)),
	})
	require.ErrorContains(t, err, "InvalidObjectState")
	_, err = f.client.DeleteObject(ctx, &sdk.DeleteObjectInput{Bucket: new(bucket), Key: new("tree")})
	require.NoError(t, err)
	_, err = coordinator.ResolveTree(ctx, lease.Path)
	require.ErrorIs(t, err, core.ErrNotFound)
}
