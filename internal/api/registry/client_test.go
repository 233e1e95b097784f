package registry

import (
	"fmt"
	"math/rand"
	"net/http/httptest"
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/random"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"github.com/stretchr/testify/require"
)

func (c testClient) withBasicAuth() remote.Option {
	return remote.WithAuth(&authn.Basic{Username: c.token.ID, Password: c.token.Secret})
}

func parseTag(t *testing.T, format string, arguments ...any) name.Tag {
	tag, err := name.NewTag(fmt.Sprintf(format, arguments...))
	require.NoError(t, err)
	return tag
}

func buildImage(t *testing.T, layer []byte) v1.Image {
	image, err := mutate.AppendLayers(empty.Image, static.NewLayer(layer, types.DockerUncompressedLayer))
	require.NoError(t, err)
	return image
}

func TestIndexRoundTrip(t *testing.T) {
	c := startCluster(t)
	server := httptest.NewServer(c)
	defer server.Close()
	index, err := random.Index(100<<10, 3, 2, random.WithSource(rand.NewSource(1)))
	require.NoError(t, err)
	expectedDigest, err := index.Digest()
	require.NoError(t, err)

	// The second push copies from the first repository.
	for _, repositoryName := range []string{"team/app", "team/blobs/uploads"} {
		tag := parseTag(t, "%s/%s:v1.0", server.Listener.Addr(), repositoryName)
		require.NoError(t, remote.WriteIndex(tag, index, c.withBasicAuth()))
		c.expireFiles(repositoryName)
		index, err = remote.Index(tag, c.withBasicAuth())
		require.NoError(t, err)
		require.NoError(t, validate.Index(index))
		actualDigest, err := index.Digest()
		require.NoError(t, err)
		require.Equal(t, expectedDigest, actualDigest)
	}
}
