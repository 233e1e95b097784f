package registry

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"
)

func TestBlobDeleteIsLoggedWithItsToken(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		var output strings.Builder
		image.testClient = image.withLogger(image.getVolume(), slog.New(slog.NewTextHandler(&output, nil)))
		require.Equal(t, 202, image.deleteLayer())
		require.Equal(t, 404, image.deleteLayer())
		expected := "msg=delete path=app@" + digest.FromBytes(image.layer).String() + " token=" + image.token.ID
		require.Equal(t, 1, strings.Count(output.String(), expected), output.String())
	})
}
