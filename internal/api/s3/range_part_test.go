package s3_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func (f *fixture) countEmptyParts() int {
	return len(slices.DeleteFunc(f.listHiddenFiles("parts/"), func(file core.File) bool { return file.Size > 0 }))
}

// uploadRangeParts repeats an upload until all its parts are ranges. On a slow machine, a part may be stored after a timeout.
func (f *fixture) uploadRangeParts(
	key string, algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType, parts ...[]byte,
) (upload *completion) {
	f.cluster.WaitUntil(func() error {
		if upload != nil {
			require.NoError(f, f.abortUpload(upload))
		}
		upload = f.appendParts(f.createUpload(key, algorithm, checksumType), parts...)
		if count := f.countEmptyParts(); count != len(parts) {
			return fmt.Errorf("%d parts are ranges, expected %d", count, len(parts))
		}
		return nil
	})
	return upload
}

func TestPartsOfAnEarlierObjectAreNotStoredAgain(t *testing.T) {
	for _, protocol := range []string{"HTTP", "HTTPS"} { // The SDK declares the SHA-256 only over HTTP.
		t.Run(protocol, func(t *testing.T) {
			f := startEndpointOfCluster(t, protocol, 8)
			first, second := generateData(1, partSize), generateData(2, partSize)
			require.NoError(f, f.completeUpload(f.appendParts(f.createUpload("original", "", ""), first, second)))

			upload := f.uploadRangeParts("swapped", "CRC32", types.ChecksumTypeFullObject, second, first)
			listed, err := f.client.ListParts(f.Context(), &sdk.ListPartsInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId})
			require.NoError(f, err)
			require.Len(f, listed.Parts, 2)
			for index, data := range [][]byte{second, first} {
				require.Equal(f, formatMD5ETag(data), *upload.MultipartUpload.Parts[index].ETag)
				require.Equal(f, formatMD5ETag(data), *listed.Parts[index].ETag)
				require.EqualValues(f, partSize, *listed.Parts[index].Size)
			}
			upload.MultipartUpload.Parts[0].ETag = new(fmt.Sprintf("%x", sha256.Sum256(second)))
			upload.MpuObjectSize = new(int64(2 * partSize))
			require.NoError(f, f.completeUpload(upload))
			swapped := slices.Concat(second, first)
			require.Equal(f, formatMD5ETag(swapped), *f.requireObject("swapped", swapped).ETag) // The SDK verifies the CRC32.

			// The node must read the parts to verify a checksum that they were uploaded without.
			upload = f.appendParts(f.createUpload("checked", "", ""), first, second)
			upload.ChecksumSHA256 = new(encodeSHA256(slices.Concat(new(sha256.Sum256(first))[:], new(sha256.Sum256(second))[:])) + "-2")
			require.NoError(f, f.completeUpload(upload))
			require.Empty(f, f.listHiddenFiles("parts/"))

			writer := f.useToken(f.cluster.CreateToken(auth.Write, ""))
			writer.appendParts(writer.createUpload("without-link", "", ""), first)
			require.Zero(f, f.countEmptyParts())
		})
	}
}

func TestFailedChecksumOfAPartDoesNotRevealTheHashOfItsSource(t *testing.T) {
	f := startEndpointOfCluster(t, "HTTP", 8)
	first, second := generateData(1, partSize), generateData(2, partSize)
	require.NoError(f, f.completeUpload(f.appendParts(f.createUpload("original", "", ""), first, second)))
	upload := f.uploadRangeParts("copy", "", "", first)
	for _, file := range f.listHiddenFiles("parts/") {
		if file.Size > 0 { // the source link
			require.NoError(f, f.cluster.Nodes[0].Volume.Delete(f.Context(), volume.DeleteRequest{Path: file.Path}))
		}
	}
	upload.ChecksumSHA1 = new("AAAAAAAAAAAAAAAAAAAAAAAAAAA=-1")
	err := f.completeUpload(upload)
	require.ErrorContains(f, err, "source of")
	require.NotContains(f, err.Error(), fmt.Sprintf("%x", sha256.Sum256(slices.Concat(first, second))))
}
