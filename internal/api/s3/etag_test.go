package s3_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

func formatMD5ETag(data []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(data)) }

// putWithoutMD5 saves the object "key" as the other front ends do.
func (f *fixture) putWithoutMD5(data []byte) {
	target := volume.Target{Path: core.Path(bucket + "/key")}
	request := volume.PutRequest{Target: target, Body: bytes.NewReader(data), Size: int64(len(data))}
	_, err := f.cluster.Nodes[1].Volume.Put(f.Context(), request)
	require.NoError(f, err)
}

func (f *fixture) headObject(key string, mode types.ChecksumMode) *sdk.HeadObjectOutput {
	f.Helper()
	input := &sdk.HeadObjectInput{Bucket: new(bucket), Key: &key, ChecksumMode: mode}
	output, err := f.client.HeadObject(f.Context(), input)
	require.NoError(f, err)
	return output
}

func (f *fixture) requireETag(expected, key string, data []byte) {
	f.Helper()
	require.Equal(f, expected, *f.headObject(key, "").ETag)
	require.Equal(f, expected, *f.requireObject(key, data).ETag)
	listing, err := f.client.ListObjectsV2(f.Context(), &sdk.ListObjectsV2Input{Bucket: new(bucket), Prefix: &key})
	require.NoError(f, err)
	require.Equal(f, expected, *listing.Contents[0].ETag)
}

func TestETagOfUploadIsMD5(t *testing.T) {
	forEachProtocol(t, func(f *fixture) {
		for _, size := range []int{0, 100, 2<<20 + 1} {
			data := generateData(0, size)
			for _, key := range []string{"new", "duplicate"} {
				require.Equal(f, formatMD5ETag(data), *f.putObject(key, data).ETag)
				f.requireETag(formatMD5ETag(data), key, data)
				require.Empty(f, f.headObject(key, "").Metadata)
			}
			input := &sdk.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new("artifacts/new")}
			copied, err := f.client.CopyObject(f.Context(), input)
			require.NoError(f, err)
			require.Equal(f, formatMD5ETag(data), *copied.CopyObjectResult.ETag)
		}
	})
}

func TestETagOfMultipartUpload(t *testing.T) {
	f := newFixture(t)
	data := generateData(0, partSize+1)
	parts := [][]byte{data[:partSize], data[partSize:]}
	first, second := md5.Sum(parts[0]), md5.Sum(parts[1])
	combined := fmt.Sprintf(`"%x-2"`, md5.Sum(slices.Concat(first[:], second[:])))
	for expected, hasContentMD5 := range map[string]bool{formatMD5ETag(data): false, combined: true} {
		upload := f.createUpload("key", "", "")
		for index, part := range parts {
			input := &sdk.UploadPartInput{
				Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId,
				PartNumber: new(int32(index + 1)), Body: bytes.NewReader(part),
			}
			if hasContentMD5 {
				input.ContentMD5 = new(encodeMD5(part))
			}
			output, err := f.client.UploadPart(t.Context(), input)
			require.NoError(t, err)
			require.Equal(t, formatMD5ETag(part), *output.ETag)
			// An upload that began in the first release lists its parts by SHA-256.
			etag := []string{*output.ETag, fmt.Sprintf(`"%x"`, sha256.Sum256(part))}[index]
			listed := types.CompletedPart{PartNumber: input.PartNumber, ETag: &etag}
			upload.MultipartUpload.Parts = append(upload.MultipartUpload.Parts, listed)
		}
		output, err := f.client.CompleteMultipartUpload(t.Context(), upload)
		require.NoError(t, err)
		require.Equal(t, expected, *output.ETag)
		f.requireETag(expected, "key", data)
		require.Equal(t, hasContentMD5, f.headObject("key", "").Metadata["md5chksum"] == encodeMD5(data))
	}
}

func TestFileWithoutMD5HasStableETagAndComputedMD5(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int{100, 2 << 20} {
		data := generateData(0, size)
		f.putWithoutMD5(data)
		require.Empty(t, f.headObject("key", types.ChecksumModeEnabled).Metadata)
		for range 2 {
			require.Equal(t, encodeMD5(data), f.headObject("key", "").Metadata["md5chksum"])
			f.requireETag(fmt.Sprintf(`"%x-1"`, sha256.Sum256(data)), "key", data)
		}
		require.Equal(t, formatMD5ETag(data), *f.putObject("duplicate", data).ETag)
	}
	f.putWithoutMD5(nil)
	f.requireETag(formatMD5ETag(nil), "key", nil)
}

// A token without the link grant must not learn that content was stored before.
func TestETagDoesNotRevealEarlierSave(t *testing.T) {
	f := newFixture(t)
	data := []byte("guessable")
	expected := fmt.Sprintf(`"%x-1"`, sha256.Sum256(data))
	f.putObject("earlier", data)
	f.putWithoutMD5(data)
	f.requireETag(expected, "key", data)
	f.sendSigned(http.MethodPut, "/artifacts/copy", "", "X-Amz-Copy-Source", "artifacts/key")
	f.requireETag(expected, "copy", data)
}

func TestMD5MetadataOfOtherContentIsCorrected(t *testing.T) {
	f := newFixture(t)
	data := []byte("edited")
	for stored, expected := range map[string]string{encodeMD5([]byte("origin")): encodeMD5(data), "text": "text"} {
		input := newPutInput("key", data)
		input.Metadata = map[string]string{"md5chksum": stored}
		_, err := f.client.PutObject(t.Context(), input)
		require.NoError(t, err)
		require.Equal(t, expected, f.headObject("key", "").Metadata["md5chksum"])
	}
}

func TestClientThatHashesWhileSendingIsNotSkipped(t *testing.T) {
	f := newFixture(t)
	f.server.Client().Transport.(*http.Transport).ExpectContinueTimeout = time.Minute
	data := generateData(0, 100<<10)
	f.putObject("key", data)
	for _, userAgent := range []string{"", "Hadoop 3.3.6, aws-sdk-java/1.12.367", "aws-sdk-dotnet-coreclr/3.7"} {
		f.receivedBytes.Store(0)
		status, _ := f.sendSigned(http.MethodPut, "/artifacts/key", string(data), "User-Agent", userAgent,
			"X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(data)), "Expect", "100-continue")
		require.Equal(t, http.StatusOK, status)
		require.Greater(t, f.receivedBytes.Load(), int64(len(data)), "User-Agent %q", userAgent)
	}
}
