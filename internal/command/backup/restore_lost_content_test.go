package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func (c testCluster) readFile(path string) (string, error) {
	reader, err := c.remote.Get(c.t.Context(), path, nil)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	data, err := io.ReadAll(reader)
	return string(data), err
}

func TestRestoreConfirmsTheContentOfAnExistingPath(t *testing.T) {
	cluster, text := startCluster(t), strings.Repeat("lost", 1000)
	cluster.saveFile("team/file", text)
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	for _, token := range []auth.Token{cluster.RootToken, cluster.CreateToken(auth.Read|auth.Write, "team/")} {
		cluster.deleteBlobs(text)
		// A batch gets its 412 and leaves the content lost, as it does if the index does not list the new blobs.
		proxied := cluster.useProxy(token, func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != wire.PackedWriteRoute {
				return false
			}
			response := httptest.NewRecorder()
			cluster.handler.ServeHTTP(response, r)
			cluster.deleteBlobs(text)
			_, _ = w.Write(response.Body.Bytes())
			return true
		})
		require.NoError(t, proxied.restoreLatest(options, RestoreMode{}))
		restored, err := cluster.readFile("team/file")
		require.NoError(t, err)
		require.Equal(t, text, restored)
	}

	cluster.saveFile("team/other", "1")
	cluster.setPolicies("quotas?prefix=team/&quota_bytes=1")
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))
	cluster.deleteBlobs(text)
	restoreErr := cluster.restoreLatest(options, RestoreMode{})
	_, readErr := cluster.readFile("team/file")
	require.Equal(t, restoreErr == nil, readErr == nil, "restore: %v, read: %v", restoreErr, readErr)
	require.NotErrorIs(t, restoreErr, client.ErrNoProgress)
}
