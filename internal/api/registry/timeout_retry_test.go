package registry

import (
	"bytes"
	"context"
	"io"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

const proxyTimeout = 2 * time.Second

// putWithTimeout sends a PUT that a proxy cancels after proxyTimeout, and returns the status.
func (c testClient) putWithTimeout(url string, body []byte, headers ...string) int {
	ctx, cancel := context.WithTimeout(c.t.Context(), proxyTimeout)
	defer cancel()
	request, response := httptest.NewRequestWithContext(ctx, "PUT", url, bytes.NewReader(body)), httptest.NewRecorder()
	request.SetBasicAuth(c.token.GetKeyID(), c.token.Secret)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	c.ServeHTTP(response, request)
	if ctx.Err() != nil {
		return 504
	}
	return response.Code
}

func outlastProxyTimeout(ctx context.Context) error {
	core.Sleep(ctx, 2*proxyTimeout)
	return ctx.Err()
}

// slowConcatenationVolume outlasts proxyTimeout in its first concatenation.
type slowConcatenationVolume struct {
	access.Volume
	once sync.Once
}

func (v *slowConcatenationVolume) Concatenate(
	ctx context.Context, target volume.Target, parts []core.File,
) (result volume.SaveResult, err error) {
	if v.once.Do(func() { err = outlastProxyTimeout(ctx) }); err != nil {
		return result, err
	}
	return v.Volume.Concatenate(ctx, target, parts)
}

func TestClosingRequestWithABodyCanBeRetried(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		for index, headers := range [][]string{nil, {"Content-Range", "1000-1999"}} {
			content, location := generateContent(byte(index), 2000), image.startUpload("app")
			image.requireStatus(202, "PATCH", location, content[:1000])
			slow := image.withVolume(&slowConcatenationVolume{Volume: image.getVolume()})
			for _, expected := range []int{504, 201} {
				url := location + "?digest=" + digest.FromBytes(content).String()
				require.Equal(t, expected, slow.putWithTimeout(url, content[1000:], headers...))
			}
			image.requireContent(formatBlobURL("app", content), content)
		}
	})
}

func TestClosingRequestCanBeRepeatedAfterItsSessionHasEnded(t *testing.T) {
	runWithImage(t, func(_ *testing.T, image testImage) {
		content, location := generateContent(1, 2000), image.startUpload("app")
		image.requireStatus(202, "PATCH", location, content)
		url := location + "?digest=" + digest.FromBytes(content).String()
		image.requireStatus(201, "PUT", url, nil)
		image.requireStatus(201, "PUT", url, nil)
		image.requireError(404, "BLOB_UPLOAD_UNKNOWN", "PUT", location+"?digest="+digest.FromString("other").String(), nil)
		image.requireStatus(202, "DELETE", formatBlobURL("app", content), nil)
		image.requireError(404, "BLOB_UPLOAD_UNKNOWN", "PUT", url, nil)
	})
}

// slowReadVolume outlasts proxyTimeout in each read.
type slowReadVolume struct{ access.Volume }

func (v slowReadVolume) Get(
	ctx context.Context, path core.Path, selectRange volume.RangeSelector,
) (core.File, io.ReadCloser, error) {
	if err := outlastProxyTimeout(ctx); err != nil {
		return core.File{}, nil, err
	}
	return v.Volume.Get(ctx, path, selectRange)
}

func TestDigestCheckSurvivesTheRetry(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		content, location := generateContent(1, 2000), image.startUpload("app")
		image.requireStatus(202, "PATCH", location, content)
		declared := digest.SHA512.FromBytes(content).String()
		for _, expected := range []int{504, 201} {
			slow := image.withVolume(slowReadVolume{image.getVolume()})
			require.Equal(t, expected, slow.putWithTimeout(location+"?digest="+declared, nil))
		}
		image.requireContent("/v2/app/blobs/"+declared, content)

		location = image.startUpload("app")
		image.requireStatus(202, "PATCH", location, content[1:])
		image.requireError(400, "DIGEST_INVALID", "PUT", location+"?digest="+declared, nil)
	})
}

// slowPinVolume outlasts proxyTimeout in each link of a layer's pin.
type slowPinVolume struct{ access.Volume }

func (v slowPinVolume) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	if strings.Contains(string(request.Path), "/pin-") && request.Size > 0 {
		if err := outlastProxyTimeout(ctx); err != nil {
			return volume.SaveResult{}, err
		}
	}
	return v.Volume.Link(ctx, request)
}

func TestManifestPushSurvivesTheRetry(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		const url = "/v2/app/manifests/latest"
		slow := image.withVolume(slowPinVolume{image.getVolume()})
		require.Equal(t, 504, slow.putWithTimeout(url, image.manifest))
		image.requireStatus(404, "GET", url, nil) // A canceled request moves no tag.
		require.Equal(t, 201, slow.putWithTimeout(url, image.manifest))
		image.requireContent(url, image.manifest)
	})
}

// overlappingVolume calls runOverlap before the first Put or Link of a path that contains pathPart.
type overlappingVolume struct {
	access.Volume
	pathPart   string
	runOverlap func()
}

func (v overlappingVolume) Put(ctx context.Context, request volume.PutRequest) (volume.SaveResult, error) {
	if strings.Contains(string(request.Path), v.pathPart) {
		v.runOverlap()
	}
	return v.Volume.Put(ctx, request)
}

func (v overlappingVolume) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	if strings.Contains(string(request.Path), v.pathPart) {
		v.runOverlap()
	}
	return v.Volume.Link(ctx, request)
}

func TestClosingRequestSucceedsIfAnOverlappingAttemptFinishesFirst(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		content, location := generateContent(1, 2000), image.startUpload("app")
		image.requireStatus(202, "PATCH", location, content[:1000])
		url := location + "?digest=" + digest.FromBytes(content).String()
		// The other attempt first ends the session, and in the second round renews the lease.
		for _, pathPart := range []string{string(uploadPrefix), digest.FromBytes(content).Encoded()} {
			runOverlap := sync.OnceFunc(func() {
				time.Sleep(2 * maxRuleRenewalSpacing)
				image.requireStatus(201, "PUT", url, content[1000:])
			})
			time.Sleep(2 * maxRuleRenewalSpacing)
			image.withVolume(overlappingVolume{image.getVolume(), pathPart, runOverlap}).
				requireStatus(201, "PUT", url, content[1000:])
			remaining, err := access.ListAll(t.Context(), image.getVolume(), core.ListRequest{Prefix: uploadPrefix})
			require.NoError(t, err)
			require.Empty(t, remaining.Files)
		}
		image.requireContent(formatBlobURL("app", content), content)
	})
}
