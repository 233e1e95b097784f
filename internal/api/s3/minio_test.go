package s3_test

import (
	"bytes"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func (f *fixture) newMinioClient(usesTrailers bool) *minio.Client {
	client, err := minio.New(f.server.Listener.Addr().String(), &minio.Options{
		Creds:  credentials.NewStaticV4(f.token.ID, f.token.Secret, ""),
		Secure: f.server.TLS != nil, Transport: f.server.Client().Transport,
		TrailingHeaders: usesTrailers, MaxRetries: 1,
	})
	require.NoError(f, err)
	return client
}

func TestMinioSpecialKeys(t *testing.T) {
	forEachProtocol(t, func(f *fixture) {
		client := f.newMinioClient(false)
		require.NoError(f, client.MakeBucket(f.Context(), bucket, minio.MakeBucketOptions{}))
		for _, key := range specialKeys {
			_, err := client.PutObject(f.Context(), bucket, key, bytes.NewReader([]byte(key)), int64(len(key)),
				minio.PutObjectOptions{})
			require.NoError(f, err, "key %q", key)
			object, err := client.GetObject(f.Context(), bucket, key, minio.GetObjectOptions{})
			require.NoError(f, err)
			require.Equal(f, key, string(f.readAll(object)))
		}
		var keys []string
		for object := range client.ListObjects(f.Context(), bucket, minio.ListObjectsOptions{Recursive: true}) {
			require.NoError(f, object.Err)
			keys = append(keys, object.Key)
		}
		require.ElementsMatch(f, specialKeys, keys)
		objects := client.ListObjects(f.Context(), bucket, minio.ListObjectsOptions{Recursive: true})
		for failure := range client.RemoveObjects(f.Context(), bucket, objects, minio.RemoveObjectsOptions{}) {
			require.NoError(f, failure.Err)
		}
		require.NoError(f, client.RemoveBucket(f.Context(), bucket))
	})
}

// Over HTTP, minio-go signs each chunk and the trailer.
func TestMinioPayloadModes(t *testing.T) {
	forEachProtocol(t, func(f *fixture) {
		for _, options := range []minio.PutObjectOptions{
			{}, {SendContentMd5: true}, {Checksum: minio.ChecksumSHA256}, {Checksum: minio.ChecksumFullObjectCRC32C},
		} {
			options.PartSize = partSize
			for _, size := range []int{0, 200_000, partSize + 1} {
				data := generateData(0, size)
				_, err := f.newMinioClient(options.Checksum.IsSet()).PutObject(f.Context(), bucket,
					"key", bytes.NewReader(data), int64(size), options)
				require.NoError(f, err, "%d bytes with checksum %q", size, options.Checksum)
				f.requireObject("key", data)
			}
		}
	})
}

func TestMinioListsMetadata(t *testing.T) {
	f := newFixture(t)
	input := newPutInput("key", []byte("content"))
	input.ContentType, input.CacheControl = new("text/plain"), new("no-cache")
	input.Metadata = map[string]string{"mc-attrs": "<mode>&33188", "not&xml": "omitted"}
	_, err := f.client.PutObject(t.Context(), input)
	require.NoError(t, err)
	var listed []minio.StringMap
	options := minio.ListObjectsOptions{WithMetadata: true}
	for object := range f.newMinioClient(false).ListObjects(t.Context(), bucket, options) {
		require.NoError(t, object.Err)
		listed = append(listed, object.UserMetadata)
	}
	require.Equal(t, []minio.StringMap{{
		"content-type": "text/plain", "cache-control": "no-cache", "X-Amz-Meta-Mc-Attrs": "<mode>&33188",
	}}, listed)
}
