package workload

import (
	"bytes"
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

// OpenUploads begins an S3 multipart upload and a registry upload. complete finishes both, requires
// their bytes and deletes them. Both calls need a healthy cluster.
func (w *Workload) OpenUploads() (complete func()) {
	t, ctx := w.t, w.t.Context()
	operation := NewPut(Prefix+"open-upload", Content{Seed: 2, Size: s3PartSize + 5000})
	operation.Value.Tag = "open"
	upload, err := w.s3.uploadParts(ctx, operation)
	require.NoError(t, err)
	pushed := &image{repositoryURL: "/v2/" + operation.Path, layer: Content{Seed: 3, Size: 3 << 20}}
	location, err := w.registry.beginUpload(ctx, pushed, pushed.layer)
	require.NoError(t, err)

	return func() {
		endpoint := chooseEndpoint(w.config.Endpoints)
		require.NoError(t, w.s3.completeUpload(ctx, operation, upload).err)
		require.NoError(t, endpoint.VerifyFile(ctx, operation.Path, operation.Content.Generate()))
		require.NoError(t, endpoint.DeleteFile(ctx, operation.Path))

		require.NoError(t, w.registry.completeUpload(ctx, location, pushed.layer))
		response, err := w.registry.sendRequest(ctx, http.MethodGet, pushed.formatBlobURL(pushed.layer), nil)
		require.NoError(t, err)
		require.Equal(t, pushed.layer.Hash(), testcluster.HashContent(response.Body))
		require.NoError(t, w.registry.deleteImage(ctx, pushed))
	}
}

// checkUploadIsKnown fails the test if response, from S3 or the registry, denies the open upload at target.
func (w *Workload) checkUploadIsKnown(target string, response testcluster.Response) {
	if isUnknownUpload(response) {
		w.t.Errorf("the acknowledged upload %s is lost: status %d, body %s", target, response.Status, response.Body)
	}
}

// isUnknownUpload ignores the status, because a slow S3 completion reports its error after status 200.
func isUnknownUpload(response testcluster.Response) bool {
	return bytes.Contains(response.Body, []byte("<Code>NoSuchUpload</Code>")) ||
		bytes.Contains(response.Body, []byte(`"BLOB_UPLOAD_UNKNOWN"`))
}
