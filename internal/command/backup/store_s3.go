package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// maxSinglePartSize is the size above which minio-go uploads in parts, which it buffers and can retry.
const maxSinglePartSize = 16 << 20

type s3Store struct {
	client         *minio.Client
	bucket, prefix string
}

func openS3Store(location, endpoint string) (Store, error) {
	parsed, err := url.Parse(cmp.Or(endpoint, "https://s3.amazonaws.com"))
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || strings.Trim(parsed.Path, "/") != "" {
		return nil, fmt.Errorf("S3 endpoint %q is not of the form https://HOST:PORT", endpoint)
	}
	transport, err := minio.DefaultTransport(parsed.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	s3Client, err := minio.New(parsed.Host, &minio.Options{
		Creds:     credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Region:    cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Secure:    parsed.Scheme == "https",
		Transport: transport,
	})
	bucket, prefix, _ := strings.Cut(location, "/")
	return s3Store{client: s3Client, bucket: bucket, prefix: prefix}, err
}

func (s s3Store) wrapError(name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("s3://%s: %w", path.Join(s.bucket, s.prefix, name), err)
}

func (s s3Store) writeObject(ctx context.Context, name string, source io.Reader, size int64) error {
	if size <= maxSinglePartSize { // Only a source that can seek is retried.
		data := make([]byte, size)
		if _, err := io.ReadFull(source, data); err != nil {
			return err
		}
		source = bytes.NewReader(data)
	}
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	_, err := s.client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), source, size, options)
	return s.wrapError(name, err)
}

// syncObjects has nothing to do, because S3 acknowledges only durable objects.
func (s3Store) syncObjects() error { return nil }

func (s s3Store) getSize(ctx context.Context, name string) (int64, error) {
	info, err := s.client.StatObject(ctx, s.bucket, path.Join(s.prefix, name), minio.StatObjectOptions{})
	return info.Size, s.wrapError(name, err)
}

func (s s3Store) openObject(ctx context.Context, name string) (object, error) {
	stream, err := s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, name), minio.GetObjectOptions{})
	return &s3Object{ReadSeekCloser: stream}, s.wrapError(name, err)
}

func (s s3Store) listNames(ctx context.Context, directory string) (names []string, _ error) {
	for info := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: path.Join(s.prefix, directory) + "/"}) {
		if info.Err != nil {
			return nil, s.wrapError(directory, info.Err)
		}
		names = append(names, path.Base(info.Key))
	}
	return names, ctx.Err()
}

// s3Object serves consecutive reads from one response. The ReadAt of minio-go sends a request for each call.
type s3Object struct {
	io.ReadSeekCloser
	mu     sync.Mutex
	offset int64
}

func (o *s3Object) ReadAt(buffer []byte, offset int64) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if offset != o.offset {
		if _, err := o.Seek(offset, io.SeekStart); err != nil {
			return 0, err
		}
	}
	count, err := io.ReadFull(o.ReadSeekCloser, buffer)
	o.offset = offset + int64(count)
	return count, err
}
