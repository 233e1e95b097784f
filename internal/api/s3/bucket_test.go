package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// listKeys returns the keys and common prefixes of all pages.
func (f *fixture) listKeys(input sdk.ListObjectsV2Input) (keys []string) {
	f.Helper()
	input.Bucket = new(bucket)
	for paginator := sdk.NewListObjectsV2Paginator(f.client, &input); paginator.HasMorePages(); {
		page, err := paginator.NextPage(f.Context())
		require.NoError(f, err)
		for _, object := range page.Contents {
			keys = append(keys, *object.Key)
		}
		for _, prefix := range page.CommonPrefixes {
			keys = append(keys, *prefix.Prefix)
		}
	}
	return keys
}

func (f *fixture) listBuckets() (names []string) {
	f.Helper()
	for paginator := sdk.NewListBucketsPaginator(f.client,
		&sdk.ListBucketsInput{MaxBuckets: new(int32(1))}); paginator.HasMorePages(); {
		page, err := paginator.NextPage(f.Context())
		require.NoError(f, err)
		for _, entry := range page.Buckets {
			names = append(names, *entry.Name)
		}
	}
	return names
}

func TestBucketLifecycle(t *testing.T) {
	f := newFixture(t)
	f.requireRefusal("NoSuchBucket", http.MethodGet, "/artifacts", "")
	f.requireRefusal("NoSuchBucket", http.MethodGet, "/artifacts/key", "")
	f.requireRefusal("InvalidBucketName", http.MethodPut, "/Upper_Case", "")
	f.requireRefusal("MalformedXML", http.MethodPut, "/artifacts/", "content without a key")

	f.putObject("key", nil)
	f.requireRefusal("NoSuchKey", http.MethodGet, "/artifacts/other", "")
	f.requireRefusal("BucketNotEmpty", http.MethodDelete, "/artifacts", "")
	for range 2 {
		_, err := f.client.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: new("empty")})
		require.NoError(t, err)
	}
	_, err := f.client.HeadBucket(t.Context(), &sdk.HeadBucketInput{Bucket: new("empty")})
	require.NoError(t, err)
	require.Equal(t, []string{bucket, "empty"}, f.listBuckets())

	_, err = f.client.DeleteBucket(t.Context(), &sdk.DeleteBucketInput{Bucket: new("empty")})
	require.NoError(t, err)
	for range 2 {
		_, err = f.client.DeleteObject(t.Context(), &sdk.DeleteObjectInput{Bucket: new(bucket), Key: new("key")})
		require.NoError(t, err)
	}
	require.Empty(t, f.listBuckets())
}

func TestListObjects(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a", "b/1", "b/2", "b/c/3", "c +", "d/4"} {
		f.putObject(key, nil)
	}
	require.Equal(t, []string{"a", "b/", "c +", "d/"},
		f.listKeys(sdk.ListObjectsV2Input{Delimiter: new("/"), MaxKeys: new(int32(1))}))
	require.Equal(t, []string{"b/2", "b/c/"}, f.listKeys(sdk.ListObjectsV2Input{
		Delimiter: new("/"), Prefix: new("b/"), StartAfter: new("b/1"),
	}))
	require.Empty(t, f.listKeys(sdk.ListObjectsV2Input{Prefix: new("z")}))

	page, err := f.client.ListObjects(t.Context(), &sdk.ListObjectsInput{
		Bucket: new(bucket), Delimiter: new("/"), Marker: new("b/"), MaxKeys: new(int32(1)), EncodingType: "url",
	})
	require.NoError(t, err)
	require.Equal(t, []any{"c%20%2B", "c%20%2B", true},
		[]any{*page.Contents[0].Key, *page.NextMarker, *page.IsTruncated})

	f.putObject("control\x01", nil)
	_, body := f.sendSigned(http.MethodGet, "/artifacts?prefix=control", "")
	require.Contains(t, body, "<Key>control&#x1;</Key>")
	for _, query := range []string{
		"max-keys=-1", "encoding-type=hex", "list-type=2&continuation-token=%21", "prefix=%FF",
	} {
		f.requireRefusal("InvalidArgument", http.MethodGet, "/artifacts?"+query, "")
	}
}

func TestInvalidDeleteObjectsChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", nil)
	const resource, object = "/artifacts?delete", "<Object><Key>key</Key></Object>"
	f.requireRefusal("MalformedXML", http.MethodPost, resource, "<Delete>"+object)
	f.requireRefusal("MalformedXML", http.MethodPost, resource, "<Delete>"+strings.Repeat(object, 1001)+"</Delete>")
	f.requireRefusal("BadDigest", http.MethodPost, resource, "<Delete>"+object+"</Delete>",
		"Content-MD5", encodeMD5(nil))
	f.requireRefusal("XAmzContentSHA256Mismatch", http.MethodPost, resource, "<Delete>"+object+"</Delete>",
		"X-Amz-Content-Sha256", strings.Repeat("1", 64))

	f.server.Client().Transport.(*http.Transport).ExpectContinueTimeout = time.Minute
	f.receivedBytes.Store(0)
	f.requireRefusal("MaxMessageLengthExceeded", http.MethodPost, resource, strings.Repeat(" ", 5<<20),
		"Expect", "100-continue")
	require.Less(t, f.receivedBytes.Load(), int64(4096))
	f.requireObject("key", nil)
}
