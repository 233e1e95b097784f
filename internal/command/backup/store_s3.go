package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

const (
	// maxSinglePartSize is the size above which minio-go uploads in parts, which it buffers and can retry.
	maxSinglePartSize = 16 << 20
	maxIdentitySize   = 4 << 10
)

type s3Store struct {
	client         *minio.Client
	transport      http.RoundTripper
	timeouts       s3Timeouts
	bucket, prefix string
	// endpoint is empty for Amazon S3.
	endpoint string
}

func openS3Store(location, endpoint string, timeouts s3Timeouts) (Store, error) {
	parsed, err := url.Parse(cmp.Or(endpoint, "https://s3.amazonaws.com"))
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || strings.Trim(parsed.Path, "/") != "" {
		return nil, fmt.Errorf("S3 endpoint %q is not of the form https://HOST:PORT", endpoint)
	}
	transport, err := minio.DefaultTransport(parsed.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return deadlineConn{Conn: conn, timeout: timeouts.connection}, nil
	}
	s3Client, err := minio.New(parsed.Host, &minio.Options{
		Creds: credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{},
		}),
		Region:    cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Secure:    parsed.Scheme == "https",
		Transport: transport,
	})
	bucket, prefix, _ := strings.Cut(location, "/")
	return s3Store{
		client: s3Client, transport: transport, timeouts: timeouts, bucket: bucket, prefix: prefix, endpoint: endpoint,
	}, err
}

func (s s3Store) joinKey(name string) string { return path.Join(s.prefix, name) }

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
	stream := &sourceReader{Reader: source}
	if source = stream; size <= maxSinglePartSize { // Only a source that can seek is retried.
		data := make([]byte, size)
		if _, err := io.ReadFull(source, data); err != nil {
			return err
		}
		source = bytes.NewReader(data)
	}
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	_, err := s.client.PutObject(ctx, s.bucket, s.joinKey(name), source, size, options)
	if isInterruption(err) && !stream.hasFailed.Load() && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", errInterrupted, err) // the response to the start or completion of a multipart upload
	}
	return s.wrapError(name, err)
}

// sourceReader distinguishes the errors of an upload's source from those of S3.
type sourceReader struct {
	io.Reader
	hasFailed atomic.Bool
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && err != io.EOF {
		r.hasFailed.Store(true)
	}
	return count, err
}

// syncObjects has nothing to do, because S3 acknowledges only durable objects.
func (s3Store) syncObjects() error { return nil }

func (s s3Store) getSize(ctx context.Context, name string) (int64, error) {
	info, err := s.client.StatObject(ctx, s.bucket, s.joinKey(name), minio.StatObjectOptions{})
	return info.Size, s.wrapError(name, err)
}

func (s s3Store) openObject(ctx context.Context, name string) (object, error) {
	ctx, cancel := context.WithCancel(ctx)
	return &s3Object{ctx: ctx, cancel: cancel, store: s, name: name}, nil
}

func (s s3Store) listNames(ctx context.Context, directory string) (names []string, _ error) {
	err := retryInterrupted(ctx, func() error {
		names = nil
		options := minio.ListObjectsOptions{Prefix: s.joinKey(directory) + "/"}
		for info := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			if isInterruption(info.Err) {
				return fmt.Errorf("%w: %w", errInterrupted, info.Err)
			} else if info.Err != nil {
				return info.Err
			}
			names = append(names, path.Base(info.Key))
		}
		return ctx.Err()
	})
	return names, s.wrapError(directory, err)
}

// isInterruption reports whether err arose in the body of a response. minio-go has retried all other failures.
func isInterruption(err error) bool {
	_, hasNoResponse := errors.AsType[*url.Error](err)
	return err != nil && !hasNoResponse && minio.ToErrorResponse(err).Code == ""
}

// identifyCluster sends no credentials. Any other S3 service takes the route for an object, and refuses it.
func (s s3Store) identifyCluster(ctx context.Context) (identity schema.ClusterIdentity, _ error) {
	if s.endpoint == "" {
		return identity, nil
	}
	routeURL := strings.TrimRight(s.endpoint, "/") + schema.ClusterRoute
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, routeURL, nil)
	if err != nil {
		return identity, err
	}
	err = retryInterrupted(ctx, func() error {
		body, err := s.fetchBody(request)
		if err != nil {
			return fmt.Errorf("S3 endpoint %s: %w: %w", s.endpoint, errInterrupted, err)
		}
		_ = json.Unmarshal(body, &identity) // anything else is not from dedupvol
		return nil
	})
	return identity, err
}

// fetchBody fails only if a retry could get another response.
func (s s3Store) fetchBody(request *http.Request) ([]byte, error) {
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return nil, fmt.Errorf("status %s", response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxIdentitySize))
}
