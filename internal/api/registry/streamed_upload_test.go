package registry

import (
	"bytes"
	"errors"
	"net/http/httptest"
	"testing"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

// A client that compresses a layer while it sends it names the digest only in its last request.
func TestConcurrentPushesWithoutAHeadUploadALayerOnce(t *testing.T) {
	var violation error
	runWithImage(t, func(t *testing.T, image testImage) {
		layer, uploadCount := generateContent(1, 2<<20), 0
		locations := []string{image.startUpload("app"), image.startUpload("app")}
		for _, location := range locations {
			body := bytes.NewReader(layer)
			request := httptest.NewRequestWithContext(t.Context(), "PATCH", location, body)
			request.SetBasicAuth(image.token.GetKeyID(), image.token.Secret)
			if image.ServeHTTP(httptest.NewRecorder(), request); body.Len() == 0 {
				uploadCount++
			}
		}
		for _, location := range locations {
			image.requireStatus(201, "PUT", location+"?digest="+digest.FromBytes(layer).String(), nil)
		}
		if uploadCount > 1 {
			violation = errors.New("both clients uploaded the whole layer")
		}
	})
	knownbug.Expect(t, violation)
}
