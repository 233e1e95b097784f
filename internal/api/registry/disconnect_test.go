package registry

import (
	"bytes"
	"context"
	"net/http/httptest"
	"testing"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// unansweredVolume applies a link whose request is canceled, as if that had happened after it was sent.
type unansweredVolume struct{ access.Volume }

func (v unansweredVolume) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	result, err := v.Volume.Link(context.WithoutCancel(ctx), request)
	if ctx.Err() != nil {
		return volume.SaveResult{}, core.ErrOutcomeUnknown
	}
	return result, err
}

// abandonPut sends a PUT whose client disconnects during the write with writeIndex.
func (i testImage) abandonPut(writeIndex int, url string, body []byte) *interruptedVolume {
	ctx, cancel := context.WithCancel(i.t.Context())
	defer cancel()
	i.testClient = i.withVolume(unansweredVolume{i.getVolume()})
	paused, interrupted := i.withInterruption(writeIndex, func() error { cancel(); return nil })
	request := httptest.NewRequestWithContext(ctx, "PUT", url, bytes.NewReader(body))
	request.SetBasicAuth(i.token.GetKeyID(), i.token.Secret)
	paused.ServeHTTP(httptest.NewRecorder(), request)
	return interrupted
}

func (i testImage) listUploadedPaths(prefix core.Path) (paths []core.Path) {
	for file, err := range walkFiles(i.t.Context(), i.getVolume(), core.ListRequest{Prefix: prefix}) {
		require.NoError(i.t, err)
		if namespace.HasUploadMark(&file) {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func TestManifestOfADisconnectedClientLeavesNoUploadMark(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		interrupted := image.abandonPut(writeIndex, formatManifestURL(image.name, image.manifest), image.manifest)
		isStored := image.isStored()
		require.Equal(t, isStored, len(image.listUploadedPaths(repository{name: image.name}.joinPath())) == 0, writeIndex)
		return interrupted, isStored
	})
}

func TestBlobOfADisconnectedClientLeavesNoChunk(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		content, location := []byte("blob "+image.name), image.startUpload(image.name)
		image.requireStatus(202, "PATCH", location, content[:2])
		interrupted := image.abandonPut(writeIndex, location+"?digest="+digest.FromBytes(content).String(), content[2:])
		isStored := image.sendRequest("GET", formatBlobURL(image.name, content), nil).Code == 200
		require.Equal(t, isStored, len(image.listUploadedPaths(uploadPrefix+core.Path(image.name+":"))) == 0, writeIndex)
		return interrupted, isStored
	})
}

func TestDisconnectedClientLeavesNoClaimOnAnImmutableTag(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.setProtection(core.Policy{IsImmutable: true})
		image.abandonPut(0, "/v2/app/manifests/latest", image.manifest)
		require.Equal(t, 201, image.pushManifest())
	})
}
