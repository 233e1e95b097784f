package registry

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

func TestListOfReferrersReportsALostOne(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.pushUntagged()
		image.deleteReplicas(image.manifest)
		for _, query := range []string{"", "?artifactType=application/octet-stream"} {
			response := image.requireStatus(500, "GET", "/v2/app/referrers/"+digest.FromBytes(nil).String()+query, nil)
			require.Contains(t, response.Body.String(), digest.FromBytes(image.manifest).String())
		}
	})
}

// corruptVolume has content whose corruption no probe has detected yet.
type corruptVolume struct{ access.Volume }

func (corruptVolume) Get(context.Context, core.Path, volume.RangeSelector) (core.File, io.ReadCloser, error) {
	return core.File{}, nil, core.ErrCorrupt
}

func TestListOfImagesIncludesACorruptManifest(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.pushTag("latest")
		page, err := ListImages(t.Context(), corruptVolume{image.getVolume()},
			ImageQuery{Prefixes: []core.Path{""}, Limit: 9})
		require.NoError(t, err)
		require.Len(t, page.Images, 1)
		require.Equal(t, digest.FromBytes(image.manifest).Encoded(), page.Images[0].ManifestSHA256)
	})
}

// usageRecorder records the reserved memory at the time when a response is written.
type usageRecorder struct {
	*httptest.ResponseRecorder
	controller    *admission.Controller
	reservedBytes int64
}

func (r *usageRecorder) Write(data []byte) (int, error) {
	r.reservedBytes = r.controller.GetUsage().ReservedBytes
	return r.ResponseRecorder.Write(data)
}

func admitRequest(t *testing.T) (context.Context, *admission.Controller) {
	controller := admission.New(admission.Limits{RequestCount: 1, MemoryBytes: 1 << 30})
	ctx, request := controller.StartRequest(t.Context(), nil, 0)
	t.Cleanup(request.Finish)
	return ctx, controller
}

func TestListOfReferrersReservesItsMemory(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		for _, letter := range []string{"a", "b"} {
			image.withLabel(strings.Repeat(letter, 100_000), image.manifest).pushUntagged()
		}
		ctx, controller := admitRequest(t)
		url := "/v2/app/referrers/" + digest.FromBytes(image.manifest).String()
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		request.SetBasicAuth(image.token.GetKeyID(), image.token.Secret)
		response := &usageRecorder{ResponseRecorder: httptest.NewRecorder(), controller: controller}
		image.ServeHTTP(response, request)
		require.Greater(t, response.Body.Len(), 200_000)
		require.GreaterOrEqual(t, response.reservedBytes, int64(response.Body.Len()))
	})
}

func TestListOfImagesReservesTheMemoryOfEachRepository(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		var query strings.Builder
		for length := range maxTagParameters {
			query.WriteString("&tag=t" + strings.Repeat("t", length))
		}
		image.pushTag("latest?" + query.String())
		prepareImage(image.testClient, "last").pushUntagged()
		ctx, controller := admitRequest(t)
		require.NoError(t, admission.Admit(ctx, "account"))
		_, err := ListImages(ctx, image.getVolume(), ImageQuery{Prefixes: []core.Path{""}, Limit: 9})
		require.NoError(t, err)
		require.Greater(t, controller.GetUsage().ReservedBytes, int64(2*query.Len()))
	})
}
