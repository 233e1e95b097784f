package registry

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/api/s3"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func TestLayerIsStoredOnceAcrossFrontEnds(t *testing.T) {
	c := startCluster(t)
	nodes, layer := c.cluster.Nodes, generateContent(1, 6<<20)
	mux := http.NewServeMux()
	mux.Handle("/v2/", c)
	mux.Handle("/v1/", native.NewHandler(access.NewGate(nodes[1].Volume, nodes[0].Mirror)))
	mux.Handle("/", s3.NewHandler(s3.Config{
		Volume: nodes[2].Volume, Tokens: nodes[0].Mirror, Logger: slog.New(slog.DiscardHandler),
	}))
	server := httptest.NewServer(mux)
	defer server.Close()

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, server.URL+"/v1/files/layers/native",
		bytes.NewReader(layer))
	require.NoError(t, err)
	request.SetBasicAuth(c.token.ID, c.token.Secret)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusCreated, response.StatusCode)

	s3Client, err := minio.New(server.Listener.Addr().String(), &minio.Options{
		Creds: credentials.NewStaticV4(c.token.ID, c.token.Secret, ""),
	})
	require.NoError(t, err)
	_, err = s3Client.PutObject(t.Context(), "layers", "multipart", bytes.NewReader(layer), int64(len(layer)),
		minio.PutObjectOptions{PartSize: 5 << 20})
	require.NoError(t, err)

	// The first push has no link grant, so it sends the bytes.
	for index, grants := range []auth.Grant{auth.Write, auth.Write | auth.Link} {
		tag := parseTag(t, "%s/app%d:v1", server.Listener.Addr(), index)
		require.NoError(t, remote.Write(tag, buildImage(t, layer), c.withToken(grants).withBasicAuth()))
		c.requireContent(formatBlobURL(tag.RepositoryStr(), layer), layer)
	}

	c.cluster.WaitUntil(func() error {
		var physicalBytes int64
		for _, node := range nodes {
			physicalBytes += node.Blobs.GetUsage().ContentBytes
		}
		// The remainder is the image's config and manifest.
		if remainder := physicalBytes - 2*int64(len(layer)); remainder < 0 || remainder > 4096 {
			return fmt.Errorf("%d physical bytes, expected two replicas of %d", physicalBytes, len(layer))
		}
		return nil
	})
}
