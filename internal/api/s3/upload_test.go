package s3_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// completion accumulates the parts of an upload.
type completion = sdk.CompleteMultipartUploadInput

func (f *fixture) createUpload(
	key string, algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType,
) *completion {
	f.Helper()
	output, err := f.client.CreateMultipartUpload(f.Context(), &sdk.CreateMultipartUploadInput{
		Bucket: new(bucket), Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: checksumType,
		Metadata: map[string]string{"build": "7"},
	})
	require.NoError(f, err)
	return &completion{
		Bucket: new(bucket), Key: &key, UploadId: output.UploadId, MultipartUpload: &types.CompletedMultipartUpload{},
	}
}

func (f *fixture) uploadPart(upload *completion, number int32, data []byte) (*sdk.UploadPartOutput, error) {
	return f.client.UploadPart(f.Context(), &sdk.UploadPartInput{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: &number,
		Body: bytes.NewReader(data),
	})
}

func (f *fixture) appendParts(upload *completion, parts ...[]byte) *completion {
	f.Helper()
	for _, data := range parts {
		number := int32(len(upload.MultipartUpload.Parts) + 1)
		output, err := f.uploadPart(upload, number, data)
		require.NoError(f, err)
		upload.MultipartUpload.Parts = append(upload.MultipartUpload.Parts, types.CompletedPart{
			PartNumber: &number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32,
		})
	}
	return upload
}

func (f *fixture) completeUpload(upload *completion) error {
	_, err := f.client.CompleteMultipartUpload(f.Context(), upload)
	return err
}

func (f *fixture) abortUpload(upload *completion) error {
	_, err := f.client.AbortMultipartUpload(f.Context(), &sdk.AbortMultipartUploadInput{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId,
	})
	return err
}

func (f *fixture) listHiddenFiles(prefix core.Path) []core.File {
	listing, err := f.cluster.Nodes[1].Volume.List(f.Context(),
		core.ListRequest{Prefix: core.HiddenPrefix + "s3/" + prefix})
	require.NoError(f, err)
	return listing.Files
}

func TestMultipartFingerprintIsIndependentOfParts(t *testing.T) {
	forEachProtocol(t, func(f *fixture) {
		data := generateData(0, partSize+1000)
		for offset, checksumType := range []types.ChecksumType{
			types.ChecksumTypeComposite, types.ChecksumTypeFullObject,
		} {
			upload := f.appendParts(f.createUpload("key", "CRC32", checksumType), data[:partSize+offset],
				data[partSize+offset:])
			upload.ChecksumCRC32 = new("AAAAAA==")
			f.requireCode("BadDigest", f.completeUpload(upload))
			upload.ChecksumCRC32 = nil
			require.NoError(f, f.completeUpload(upload))
			output := f.requireObject("key", data) // The SDK verifies a full-object checksum.
			require.Equal(f, formatMD5ETag(data), *output.ETag)
			file, err := f.cluster.Nodes[1].Volume.Stat(f.Context(), "artifacts/key")
			require.NoError(f, err)
			require.Equal(f, fmt.Sprintf("%x", sha256.Sum256(data)), file.Fingerprint.String())
			require.Zero(f, file.Attributes.Expires)
			require.Equal(f, checksumType, output.ChecksumType)
			require.Equal(f, map[string]string{"build": "7"}, output.Metadata)
		}
		require.Empty(f, f.listHiddenFiles("parts/"))
	})
}

func TestInvalidCompletionKeepsUploadOpen(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", []byte("original"))
	upload := f.appendParts(f.createUpload("key", "", ""), []byte("first"), []byte("second"))
	parts := upload.MultipartUpload.Parts
	upload.IfNoneMatch = new("*")
	for code, listed := range map[string][]types.CompletedPart{
		"EntityTooSmall":     parts,
		"InvalidPartOrder":   {parts[1], parts[0]},
		"InvalidPart":        {{PartNumber: parts[0].PartNumber, ETag: parts[1].ETag}},
		"MalformedXML":       {},
		"PreconditionFailed": parts[:1],
	} {
		upload.MultipartUpload.Parts = listed
		f.requireCode(code, f.completeUpload(upload))
	}
	f.requireObject("key", []byte("original"))
	upload.IfNoneMatch, upload.MultipartUpload.Parts = nil, parts[1:]
	require.NoError(t, f.completeUpload(upload))
	f.requireObject("key", []byte("second"))
}

func TestUploadPartCopy(t *testing.T) {
	f := newFixture(t)
	data := generateData(0, partSize)
	f.putObject("source", data)
	for _, algorithm := range []types.ChecksumAlgorithm{"", "CRC64NVME"} {
		upload := f.createUpload("key", algorithm, "")
		for index, sourceRange := range []*string{nil, new("bytes=10-19")} {
			number := int32(index + 1)
			output, err := f.client.UploadPartCopy(t.Context(), &sdk.UploadPartCopyInput{
				Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: &number,
				CopySource: new("artifacts/source"), CopySourceRange: sourceRange,
			})
			require.NoError(t, err)
			upload.MultipartUpload.Parts = append(upload.MultipartUpload.Parts,
				types.CompletedPart{PartNumber: &number, ETag: output.CopyPartResult.ETag})
		}
		for _, invalid := range []string{"bytes=0-", "bytes=-1", "0-1", "bytes=0-99999999"} {
			f.requireRefusal("InvalidArgument", http.MethodPut,
				"/artifacts/key?partNumber=3&uploadId="+*upload.UploadId, "",
				"X-Amz-Copy-Source", "artifacts/source", "X-Amz-Copy-Source-Range", invalid)
		}
		require.NoError(t, f.completeUpload(upload))
		require.Equal(t, algorithm != "",
			f.requireObject("key", slices.Concat(data, data[10:20])).ChecksumCRC64NVME != nil)
	}
}

func TestListUploadsAndParts(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.completeUpload(f.appendParts(f.createUpload("a-completed", "", ""), nil)))
	for _, key := range []string{"a", "a", "a b", "b/1", "b/2"} {
		f.createUpload(key, "", "")
	}
	upload := f.appendParts(f.createUpload("c", "", ""), []byte("1"), []byte("22"), []byte("333"))

	var names []string
	uploadsInput := &sdk.ListMultipartUploadsInput{Bucket: new(bucket), Delimiter: new("/"), MaxUploads: new(int32(1))}
	for paginator := sdk.NewListMultipartUploadsPaginator(f.client, uploadsInput); paginator.HasMorePages(); {
		page, err := paginator.NextPage(t.Context())
		require.NoError(t, err)
		if len(page.Uploads) > 0 {
			names = append(names, *page.Uploads[0].Key)
		} else {
			names = append(names, *page.CommonPrefixes[0].Prefix)
		}
	}
	require.Equal(t, []string{"a", "a", "a b", "b/", "c"}, names)

	var sizes []int64
	partsInput := &sdk.ListPartsInput{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, MaxParts: new(int32(2)),
	}
	for paginator := sdk.NewListPartsPaginator(f.client, partsInput); paginator.HasMorePages(); {
		page, err := paginator.NextPage(t.Context())
		require.NoError(t, err)
		for _, part := range page.Parts {
			sizes = append(sizes, *part.Size)
		}
	}
	require.Equal(t, []int64{1, 2, 3}, sizes)

	require.NoError(t, f.abortUpload(upload))
	require.Empty(t, f.listHiddenFiles("parts/"))
	f.requireCode("NoSuchUpload", f.completeUpload(upload))
}
