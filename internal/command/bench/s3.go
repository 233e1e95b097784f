package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/wutong-build/dedupvol/client"
)

const s3BufferSize = 32 << 10

// S3Config names an S3 service with path-style addressing.
type S3Config struct {
	Endpoints                            []string
	TLS                                  *tls.Config
	Bucket, Region, AccessKey, SecretKey string
}

// s3Store sends unsigned payloads with no checksum, in one request each, and never retries.
type s3Store struct {
	S3Config
	transport *http.Transport
	rotation  atomic.Uint64
}

// NewS3Store creates the bucket if it is absent.
func NewS3Store(ctx context.Context, config S3Config) (Store, error) {
	s := &s3Store{S3Config: config, transport: &http.Transport{
		TLSClientConfig: config.TLS, Protocols: &http.Protocols{}, MaxIdleConnsPerHost: maxInFlight,
		DisableCompression: true,
		ReadBufferSize:     s3BufferSize, WriteBufferSize: s3BufferSize, ResponseHeaderTimeout: 2 * time.Minute,
	}}
	s.transport.Protocols.SetHTTP1(true)
	err := discardBody(s.sendRequest(ctx, http.MethodHead, "", nil, 0))
	if errors.Is(err, client.ErrNotFound) {
		err = discardBody(s.sendRequest(ctx, http.MethodPut, "", nil, 0))
	}
	if err != nil {
		return nil, fmt.Errorf("bucket %q: %w", config.Bucket, err)
	}
	return s, nil
}

func (s *s3Store) cloneForEndpoint(index int) (Store, error) {
	clone := &s3Store{S3Config: s.S3Config, transport: s.transport.Clone()}
	clone.Endpoints = []string{s.Endpoints[index%len(s.Endpoints)]}
	return clone, nil
}

func (s *s3Store) closeConnections() { s.transport.CloseIdleConnections() }

func (s *s3Store) sendRequest(
	ctx context.Context, method, resource string, body io.Reader, size int64,
) (io.ReadCloser, error) {
	endpoint := strings.TrimSuffix(s.Endpoints[s.rotation.Add(1)%uint64(len(s.Endpoints))], "/")
	request, err := http.NewRequestWithContext(ctx, method, endpoint+"/"+s.Bucket+resource, body)
	if err != nil {
		return nil, err
	}
	request.ContentLength = size
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	response, err := s.transport.RoundTrip(signer.SignV4(*request, s.AccessKey, s.SecretKey, "", s.Region))
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 == 2 {
		return response.Body, nil
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
	if response.StatusCode == http.StatusNotFound {
		return nil, client.ErrNotFound
	}
	return nil, fmt.Errorf("%s: %.300q", response.Status, message)
}

func discardBody(body io.ReadCloser, err error) error {
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return err
}

func (s *s3Store) putFile(ctx context.Context, path string, content *io.SectionReader) error {
	var body io.Reader = content
	if content.Size() <= s3BufferSize { // net/http sends a body in memory together with the headers.
		data := make([]byte, content.Size())
		if _, err := io.ReadFull(content, data); err != nil {
			return err
		}
		body = bytes.NewReader(data)
	}
	return discardBody(s.sendRequest(ctx, http.MethodPut, "/"+path, body, content.Size()))
}

func (s *s3Store) getFile(ctx context.Context, path string) (io.ReadCloser, error) {
	return s.sendRequest(ctx, http.MethodGet, "/"+path, nil, 0)
}

func (s *s3Store) deleteFile(ctx context.Context, path string) error {
	return discardBody(s.sendRequest(ctx, http.MethodDelete, "/"+path, nil, 0))
}

func (s *s3Store) listPage(ctx context.Context, prefix, after string) ([]string, error) {
	query := url.Values{
		"list-type": {"2"}, "prefix": {prefix}, "start-after": {after}, "max-keys": {fmt.Sprint(pageSize)},
	}
	body, err := s.sendRequest(ctx, http.MethodGet, "?"+query.Encode(), nil, 0)
	if err != nil {
		return nil, err
	}
	var page struct {
		Keys []string `xml:"Contents>Key"`
	}
	err = xml.NewDecoder(body).Decode(&page)
	return page.Keys, errors.Join(err, discardBody(body, nil))
}
