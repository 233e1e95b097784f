package s3_test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func encodeMD5(data []byte) string {
	digest := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(digest[:])
}

func encodeSHA256(data []byte) string {
	digest := sha256.Sum256(data)
	return base64.StdEncoding.EncodeToString(digest[:])
}

func TestSpecialKeys(t *testing.T) {
	forEachProtocol(t, func(f *fixture) {
		var identifiers []types.ObjectIdentifier
		for _, key := range specialKeys {
			f.putObject(key, []byte(key))
			f.requireObject(key, []byte(key))
			_, err := f.client.CopyObject(f.Context(), &sdk.CopyObjectInput{
				Bucket: new(bucket), Key: new("copy"), CopySource: new(url.PathEscape(bucket + "/" + key)),
			})
			require.NoError(f, err)
			f.requireObject("copy", []byte(key))
			identifiers = append(identifiers, types.ObjectIdentifier{Key: &key})
		}
		require.ElementsMatch(f, append([]string{"copy"}, specialKeys...),
			f.listKeys(sdk.ListObjectsV2Input{MaxKeys: new(int32(4))}))
		deleted, err := f.client.DeleteObjects(f.Context(), &sdk.DeleteObjectsInput{
			Bucket: new(bucket), Delete: &types.Delete{Objects: identifiers},
		})
		require.NoError(f, err)
		require.Len(f, deleted.Deleted, len(specialKeys))
		require.Equal(f, []string{"copy"}, f.listKeys(sdk.ListObjectsV2Input{}))
	})
}

func TestChecksumAlgorithms(t *testing.T) {
	forEachProtocol(t, func(f *fixture) {
		for seed, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
			for _, size := range []int{0, 100, 2<<20 + 1} {
				data := generateData(byte(seed), size)
				input := newPutInput("key", data)
				input.ChecksumAlgorithm = algorithm
				_, err := f.client.PutObject(f.Context(), input)
				require.NoError(f, err, "%s of %d bytes", algorithm, size)
				output := f.requireObject("key", data) // The SDK verifies the returned checksum.
				require.NotNil(f, []*string{
					output.ChecksumCRC32, output.ChecksumCRC32C, output.ChecksumCRC64NVME, output.ChecksumSHA1,
					output.ChecksumSHA256,
				}[seed])
				require.Equal(f, formatMD5ETag(data), *output.ETag)
				require.Nil(f, output.ContentEncoding)
			}
		}
	})
}

func TestInvalidUploadChangesNothing(t *testing.T) {
	f := newFixture(t)
	original := []byte("original")
	f.putObject("key", original)
	for _, test := range [][3]string{
		{"BadDigest", "Content-MD5", encodeMD5(original)},
		{"InvalidDigest", "Content-MD5", "short"},
		{"BadDigest", "X-Amz-Checksum-Crc32", "BAAAAA=="},
		{"BadDigest", "X-Amz-Checksum-Crc32c", "BAAAAA=="},
		{"BadDigest", "X-Amz-Checksum-Crc64nvme", "BAAAAAAAAAA="},
		{"BadDigest", "X-Amz-Checksum-Sha1", strings.Repeat("A", 27) + "="},
		{"BadDigest", "X-Amz-Checksum-Sha256", strings.Repeat("A", 43) + "="},
		{"BadDigest", "X-Amz-Checksum-Sha256", encodeSHA256(original)},
		{"XAmzContentSHA256Mismatch", "X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(original))},
		{"InvalidArgument", "X-Amz-Content-Sha256", "STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD"},
		{"IncompleteBody", "X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
		{"InvalidRequest", "X-Amz-Decoded-Content-Length", "3"},
		{"MetadataTooLarge", "X-Amz-Meta-Large", strings.Repeat("x", 8000)},
		{"NotImplemented", "X-Amz-Checksum-Xxhash64", "BAAAAAAAAAA="},
		{"NotImplemented", "X-Amz-Server-Side-Encryption", "AES256"},
		{"NotImplemented", "X-Amz-Acl", "public-read"},
		{"PreconditionFailed", "If-None-Match", "*"},
		{"PreconditionFailed", "If-Match", `"other"`},
	} {
		for _, body := range []string{"", "replacement"} {
			f.requireRefusal(test[0], http.MethodPut, "/artifacts/key", body, test[1], test[2])
		}
	}
	f.requireRefusal("BadDigest", http.MethodPut, "/artifacts/key", string(generateData(0, 2<<20)),
		"Content-MD5", encodeMD5(original))
	chunked := []string{
		"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Trailer", "x-amz-checksum-crc32",
		"X-Amz-Decoded-Content-Length",
	}
	f.requireRefusal("BadDigest", http.MethodPut,
		"/artifacts/key", "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", append(chunked, "3")...)
	for _, wrongSize := range []string{"0", "2", "4"} {
		f.requireRefusal("IncompleteBody", http.MethodPut,
			"/artifacts/key", "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n", append(chunked, wrongSize)...)
	}
	for _, query := range []string{"acl", "tagging", "retention", "partNumber=1"} {
		f.requireRefusal("NotImplemented", http.MethodPut, "/artifacts/key?"+query, "<Document/>")
		f.requireRefusal("NotImplemented", http.MethodDelete, "/artifacts/key?"+query, "")
	}
	f.requireRefusal("KeyTooLongError", http.MethodPut, "/artifacts/"+strings.Repeat("k", 1024), "")
	f.requireRefusal("InvalidURI", http.MethodPut, "/%FFs3/bucket/hidden/", "")
	f.requireObject("key", original)
}

// The volume checks the size of the attributes before the body, and so before a trailer is known.
func TestTrailerKeepsAttributesWithinLimit(t *testing.T) {
	f := newFixture(t)
	const name = "X-Amz-Meta-Large"
	checksum, largest := encodeSHA256([]byte("abc")), strings.Repeat("x", 7<<10-len(name))
	// The base64 decoder skips carriage returns.
	body := "3\r\nabc\r\n0\r\nx-amz-checksum-sha256:" + checksum[:4] + strings.Repeat("\r", 3000) +
		checksum[4:] + "\r\n"
	headers := []string{
		"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Trailer", "x-amz-checksum-sha256",
		"X-Amz-Checksum-Crc32", "NSRBwg==", "Content-MD5", encodeMD5([]byte("abc")), name, largest,
	}
	f.requireRefusal("MetadataTooLarge", http.MethodPut, "/artifacts/key", body, append(headers, name, largest+"x")...)
	f.requireRefusal("InvalidRequest", http.MethodPut, "/artifacts/key", body+"x-amz-meta-late:1\r\n", headers...)
	f.requireRefusal("NotImplemented", http.MethodPut,
		"/artifacts/key", "0\r\nx-amz-meta-late:1\r\n", append(headers, "X-Amz-Trailer", "x-amz-meta-late")...)
	status, response := f.sendSigned(http.MethodPut, "/artifacts/key", body, headers...)
	require.Equal(t, http.StatusOK, status, response)

	file, err := f.cluster.Nodes[1].Volume.Stat(t.Context(), "artifacts/key")
	require.NoError(t, err)
	require.Len(t, file.Attributes.Metadata, 4)
	size := len(file.Attributes.ContentType)
	for key, value := range file.Attributes.Metadata {
		size += len(key) + len(value)
	}
	require.LessOrEqual(t, size, core.MaxAttributesSize)
}

func TestMetadataRangesAndCopies(t *testing.T) {
	f := newFixture(t)
	data := []byte("0123456789")
	input := newPutInput("source", data)
	input.ContentType = new("text/plain")
	input.CacheControl = new("no-cache")
	input.Metadata = map[string]string{"commit": "a  b"}
	_, err := f.client.PutObject(t.Context(), input)
	require.NoError(t, err)

	partial, err := f.client.GetObject(t.Context(), &sdk.GetObjectInput{
		Bucket: new(bucket), Key: new("source"), Range: new("bytes=2-4"), ResponseContentType: new("a/b"),
	})
	require.NoError(t, err)
	require.Equal(t, "234", string(f.readAll(partial.Body)))
	require.Equal(t, "a/b", *partial.ContentType)
	require.Nil(t, partial.ChecksumCRC32)
	_, err = f.client.GetObject(t.Context(), &sdk.GetObjectInput{
		Bucket: new(bucket), Key: new("source"), IfNoneMatch: partial.ETag,
	})
	f.requireCode("NotModified", err)
	notModified, _ := errors.AsType[*smithyhttp.ResponseError](err)
	require.NotContains(t, notModified.Response.Header, "X-Amz-Checksum-Crc32")
	f.requireRefusal("InvalidRange", http.MethodGet, "/artifacts/source", "", "Range", "bytes=10-")

	copyInput := &sdk.CopyObjectInput{
		Bucket: new(bucket), Key: new("copy"), CopySource: new("artifacts/source"),
		Metadata: map[string]string{"new": "1"},
	}
	_, err = f.client.CopyObject(t.Context(), copyInput)
	require.NoError(t, err)
	output := f.requireObject("copy", data)
	require.Equal(t, []any{input.Metadata, input.ContentType, input.CacheControl},
		[]any{output.Metadata, output.ContentType, output.CacheControl})

	copyInput.MetadataDirective = types.MetadataDirectiveReplace
	_, err = f.client.CopyObject(t.Context(), copyInput)
	require.NoError(t, err)
	output = f.requireObject("copy", data)
	require.Equal(t, copyInput.Metadata, output.Metadata)
	require.Nil(t, output.CacheControl)
	require.NotNil(t, output.ChecksumCRC32)
}

func TestConditionsAcceptEveryETagForm(t *testing.T) {
	f := newFixture(t)
	hashed, unhashed := []byte("saved with an MD5"), []byte("saved without an MD5")
	putHashed := func() { f.putObject("key", hashed) }
	putUnhashed := func() { f.putWithoutMD5(unhashed) }
	for etag, putFile := range map[string]func(){
		formatMD5ETag(hashed):                          putHashed,
		fmt.Sprintf(`"%x"`, sha256.Sum256(hashed)):     putHashed,
		fmt.Sprintf(`"%x-1"`, sha256.Sum256(hashed)):   putHashed,
		fmt.Sprintf(`"%x"`, sha256.Sum256(unhashed)):   putUnhashed,
		fmt.Sprintf(`"%x-1"`, sha256.Sum256(unhashed)): putUnhashed,
	} {
		requireStatus := func(expected int, method, resource string, headers ...string) {
			t.Helper()
			status, body := f.sendSigned(method, resource, "", headers...)
			require.Equal(t, expected, status, body)
		}
		putFile()
		requireStatus(http.StatusOK, http.MethodPut, "/artifacts/key", "If-Match", etag)
		f.putObject("key", []byte("other"))
		requireStatus(http.StatusPreconditionFailed, http.MethodPut, "/artifacts/key", "If-Match", etag)
		putFile()
		requireStatus(http.StatusNotModified, http.MethodHead, "/artifacts/key", "If-None-Match", etag)
		requireStatus(http.StatusOK, http.MethodGet, "/artifacts/key", "If-Match", etag)
		requireStatus(http.StatusNotModified, http.MethodGet, "/artifacts/key", "If-None-Match", etag)
		requireStatus(http.StatusPartialContent, http.MethodGet, "/artifacts/key", "If-Range", etag,
			"Range", "bytes=1-2")
		requireStatus(http.StatusOK, http.MethodPut,
			"/artifacts/copy", "X-Amz-Copy-Source", "artifacts/key", "X-Amz-Copy-Source-If-Match", etag)
		requireStatus(http.StatusPreconditionFailed, http.MethodPut,
			"/artifacts/copy", "X-Amz-Copy-Source", "artifacts/key", "X-Amz-Copy-Source-If-None-Match", etag)
		requireStatus(http.StatusPreconditionFailed, http.MethodDelete, "/artifacts/key", "If-Match", `"other"`)
		requireStatus(http.StatusNoContent, http.MethodDelete, "/artifacts/key", "If-Match", etag)
		requireStatus(http.StatusNotFound, http.MethodPut, "/artifacts/key", "If-Match", etag)
		f.requireAbsent("key")
	}
}

func TestDuplicateSendsNoBodyOnlyWithLinkGrant(t *testing.T) {
	f := newFixture(t)
	f.server.Client().Transport.(*http.Transport).ExpectContinueTimeout = time.Minute
	data := generateData(0, 1<<20)
	f.putObject("first", data)
	headers := []string{"X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(data)), "Expect", "100-continue"}
	for _, grants := range []auth.Grant{auth.Write, auth.Write | auth.Link} {
		f.receivedBytes.Store(0)
		key := fmt.Sprint(int(grants))
		status, _ := f.useToken(f.cluster.CreateToken(grants)).sendSigned(http.MethodPut, "/artifacts/"+key,
			string(data), headers...)
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, grants&auth.Link != 0, f.receivedBytes.Load() < 4096, "received %d bytes",
			f.receivedBytes.Load())
		f.requireObject(key, data)
	}

	// A checksum that was not verified must not reach readers.
	f.requireRefusal("BadDigest", http.MethodPut, "/artifacts/unverified", string(data),
		append(headers, "X-Amz-Checksum-Crc32", "AAAAAA==")...)
	input := newPutInput("unverified", data)
	input.ChecksumCRC32 = new("AAAAAA==")
	_, err := f.client.PutObject(t.Context(), input)
	f.requireCode("BadDigest", err)
	f.requireAbsent("unverified")
}

// The SDK sends "Expect: 100-continue" from 2 MiB, but does not wait for the answer.
func TestDuplicateNeverFailsClientThatIsSending(t *testing.T) {
	forEachProtocol(t, func(f *fixture) {
		for _, size := range []int{1 << 20, 6 << 20} {
			data := generateData(0, size)
			checksum := encodeSHA256(data)
			f.putObject("key", data)
			f.putObject("key", data)
			for range 10 {
				input := newPutInput("duplicate", data)
				input.ChecksumSHA256 = &checksum
				_, err := f.client.PutObject(f.Context(), input)
				require.NoError(f, err)
			}
			f.requireObject("duplicate", data)
		}
	})
}
