package testcluster

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// ChecksumHeader declares the SHA-256 of a file.
const ChecksumHeader = "X-Checksum-Sha256"

// HTTPClient uses no proxy and never repeats a write that it has sent.
var HTTPClient = &http.Client{
	Transport: &http.Transport{
		MaxIdleConnsPerHost: 256, IdleConnTimeout: 5 * time.Second, ExpectContinueTimeout: time.Hour,
	},
}

// NewContentStream returns endless incompressible bytes that depend only on seed.
func NewContentStream(seed string) io.Reader { return rand.NewChaCha8(sha256.Sum256([]byte(seed))) }

// GenerateContent returns the first size bytes of NewContentStream.
func GenerateContent(seed string, size int) []byte {
	content := make([]byte, size)
	_, _ = NewContentStream(seed).Read(content) // always fills the buffer
	return content
}

// HashContent returns the fingerprint of content.
func HashContent(content []byte) core.Fingerprint { return sha256.Sum256(content) }

// Response is an HTTP response whose body was read to its end.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
}

// StatusError is the error for a status of 300 or more.
type StatusError struct{ Response }

func (e *StatusError) Error() string { return fmt.Sprintf("status %d: %.400s", e.Status, e.Body) }

// SendRequest sends request once. With a StatusError it also returns the response.
func SendRequest(request *http.Request) (Response, error) {
	received, err := HTTPClient.Do(request)
	if err != nil {
		return Response{}, err
	}
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	response := Response{received.StatusCode, received.Header, body}
	if err == nil && response.Status >= http.StatusMultipleChoices {
		err = &StatusError{response}
	}
	return response, err
}

// Endpoint calls one node over plain HTTP, without retries or idempotency keys.
type Endpoint struct{ URL, Token string }

// NewRequest builds an authorized request. headers alternates names and values.
func (e Endpoint) NewRequest(
	ctx context.Context, method, target string, body io.Reader, headers ...string,
) *http.Request {
	request, err := http.NewRequestWithContext(ctx, method, e.URL+target, body)
	if err != nil {
		panic(err)
	}
	request.Header.Set("Authorization", "Bearer "+e.Token)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	return request
}

// Call combines NewRequest and SendRequest.
func (e Endpoint) Call(
	ctx context.Context, method, target string, body io.Reader, headers ...string,
) (Response, error) {
	return SendRequest(e.NewRequest(ctx, method, target, body, headers...))
}

// GetJSON decodes the resource at target into value.
func (e Endpoint) GetJSON(ctx context.Context, target string, value any) error {
	response, err := e.Call(ctx, http.MethodGet, target, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(response.Body, value)
}

// PutStream saves a body that is declared to have size bytes.
func (e Endpoint) PutStream(
	ctx context.Context, path string, body io.Reader, size int64, headers ...string,
) (Response, error) {
	request := e.NewRequest(ctx, http.MethodPut, "/v1/files/"+path, body, headers...)
	request.ContentLength = size
	return SendRequest(request)
}

// PutFile saves content at path.
func (e Endpoint) PutFile(ctx context.Context, path string, content []byte, headers ...string) error {
	_, err := e.PutStream(ctx, path, bytes.NewReader(content), int64(len(content)), headers...)
	return err
}

// LinkFile saves by hash. It returns false if the node asks for the bytes.
func (e Endpoint) LinkFile(
	ctx context.Context, path string, fingerprint core.Fingerprint, headers ...string,
) (isLinked bool, err error) {
	headers = slices.Concat(headers, []string{"X-Checksum-Deploy", "true", ChecksumHeader, fingerprint.String()})
	response, err := e.PutStream(ctx, path, nil, 0, headers...)
	if response.Status == http.StatusNotFound {
		return false, nil
	}
	return err == nil, err
}

// PutDigestFirst sends content only if LinkFile asks for it.
func (e Endpoint) PutDigestFirst(
	ctx context.Context, path string, fingerprint core.Fingerprint, content []byte, headers ...string,
) (isUploaded bool, err error) {
	if isLinked, err := e.LinkFile(ctx, path, fingerprint, headers...); isLinked || err != nil {
		return false, err
	}
	return true, e.PutFile(ctx, path, content,
		slices.Concat(headers, []string{ChecksumHeader, fingerprint.String()})...)
}

// GetFile reads path.
func (e Endpoint) GetFile(ctx context.Context, path string, headers ...string) (Response, error) {
	return e.Call(ctx, http.MethodGet, "/v1/files/"+path, nil, headers...)
}

// VerifyFile returns an error unless path holds expected.
func (e Endpoint) VerifyFile(ctx context.Context, path string, expected []byte) error {
	response, err := e.GetFile(ctx, path)
	if err == nil && !bytes.Equal(response.Body, expected) {
		return fmt.Errorf("path %q holds SHA-256 %s, expected %s",
			path, HashContent(response.Body), HashContent(expected))
	}
	return err
}

// DeleteFile removes path.
func (e Endpoint) DeleteFile(ctx context.Context, path string) error {
	_, err := e.Call(ctx, http.MethodDelete, "/v1/files/"+path, nil)
	return err
}

// ListPaths returns all paths under prefix.
func (e Endpoint) ListPaths(ctx context.Context, prefix string) (paths []string, err error) {
	for after := ""; ; {
		var page struct {
			Files []struct{ Path string }
			Next  string
		}
		if err := e.GetJSON(ctx, "/v1/files?prefix="+prefix+"&after="+after, &page); err != nil {
			return nil, err
		}
		for _, file := range page.Files {
			paths = append(paths, file.Path)
		}
		if after = page.Next; after == "" {
			return paths, nil
		}
	}
}

// DeletePrefix removes all paths under prefix.
func (e Endpoint) DeletePrefix(ctx context.Context, prefix string) error {
	paths, err := e.ListPaths(ctx, prefix)
	if err != nil {
		return err
	}
	return RunParallel(len(paths), 32, func(index int) error { return e.DeleteFile(ctx, paths[index]) })
}

// ListURLs returns the URL of each of endpoints.
func ListURLs(endpoints []Endpoint) (urls []string) {
	for _, endpoint := range endpoints {
		urls = append(urls, endpoint.URL)
	}
	return urls
}
