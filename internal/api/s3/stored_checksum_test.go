package s3_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
)

func formatCRC32(data []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)))
}

func TestChecksumOfSkippedBodyIsVerifiedAndStored(t *testing.T) {
	f := newFixture(t)
	f.server.Client().Transport.(*http.Transport).ExpectContinueTimeout = time.Minute
	data := generateData(0, 100<<10)
	request := volume.PutRequest{Target: volume.Target{Path: "native"}, Body: bytes.NewReader(data), Size: 100 << 10}
	_, err := f.cluster.Nodes[1].Volume.Put(t.Context(), request)
	require.NoError(t, err)
	buildHeaders := func(checksum string) []string {
		return []string{
			"X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(data)), "Expect", "100-continue",
			"X-Amz-Checksum-Crc32", checksum,
		}
	}
	for range 2 {
		f.receivedBytes.Store(0)
		status, body := f.sendSigned(http.MethodPut, "/artifacts/right", string(data), buildHeaders(formatCRC32(data))...)
		require.Equal(t, http.StatusOK, status, body)
		require.Less(t, f.receivedBytes.Load(), int64(4096))
		require.Equal(t, new(formatCRC32(data)), f.requireObject("right", data).ChecksumCRC32)

		f.requireRefusal("BadDigest", http.MethodPut, "/artifacts/wrong", string(data), buildHeaders("AAAAAA==")...)
		f.requireAbsent("wrong")
	}
}

func TestDuplicateUploadWithFullObjectChecksumCompletes(t *testing.T) {
	f := newFixture(t)
	data := generateData(0, 100<<10)
	for _, key := range []string{"first", "second"} {
		upload := f.appendParts(f.createUpload(key, "CRC32", "FULL_OBJECT"), data)
		upload.MultipartUpload.Parts[0].ChecksumCRC32, upload.ChecksumCRC32 = nil, new(formatCRC32(data))
		require.NoError(t, f.completeUpload(upload))
		require.Equal(t, upload.ChecksumCRC32, f.requireObject(key, data).ChecksumCRC32)
	}
}

func TestCompletionVerifiesPartsThatHadNoChecksum(t *testing.T) {
	f := newFixture(t)
	upload := f.createUpload("key", "CRC32", "FULL_OBJECT")
	f.sendSigned(http.MethodPut, "/artifacts/key?partNumber=1&uploadId="+*upload.UploadId, string(uploadContent))
	completeAs := func(content []byte) error {
		upload.ChecksumCRC32 = new(formatCRC32(content))
		upload.MultipartUpload.Parts = []types.CompletedPart{
			{PartNumber: new(int32(1)), ETag: new(formatMD5ETag(uploadContent)), ChecksumCRC32: upload.ChecksumCRC32},
		}
		return f.completeUpload(upload)
	}
	f.requireCode("InvalidPart", completeAs([]byte("intended")))
	require.NoError(t, completeAs(uploadContent))
	require.Equal(t, upload.ChecksumCRC32, f.requireObject("key", uploadContent).ChecksumCRC32)
}
