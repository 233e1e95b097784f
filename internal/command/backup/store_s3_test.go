package backup

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serveS3 returns another URL of the cluster, for which the AWS variables have the keys.
func (c testCluster) serveS3(handler http.HandlerFunc) string {
	c.t.Setenv("AWS_ACCESS_KEY_ID", c.RootToken.ID)
	c.t.Setenv("AWS_SECRET_ACCESS_KEY", c.RootToken.Secret)
	server := httptest.NewServer(handler)
	c.t.Cleanup(server.Close)
	return server.URL
}

func TestCreateRefusesTheClusterAsItsTarget(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveFile("team/file", "1")
	store, err := OpenStore("s3://team/backups", cluster.serveS3(cluster.handler.ServeHTTP))
	require.NoError(t, err)
	options, _ := newOptions(store)
	_, err = Create(t.Context(), cluster.remote, options)
	require.ErrorContains(t, err, "would be lost with it")
	require.Len(t, cluster.readState().files, 1)
}

func TestRestoreResumesInterruptedResponses(t *testing.T) {
	source, storage := startCluster(t), startCluster(t)
	source.saveFile("team/small", "small")
	source.saveFile("team/large", strings.Repeat("large", maxSmallSize/2))
	for name, interrupt := range map[string]func(*http.Request){
		"cut":   func(*http.Request) {},
		"stall": func(r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			var responseCount atomic.Int64
			endpoint := storage.serveS3(func(w http.ResponseWriter, r *http.Request) {
				isRead := r.Method == http.MethodGet && !r.URL.Query().Has("location") && r.URL.Path != "/v1/cluster"
				if !isRead || responseCount.Add(1)%2 == 0 {
					storage.handler.ServeHTTP(w, r)
					return
				}
				whole := httptest.NewRecorder()
				storage.handler.ServeHTTP(whole, r)
				maps.Copy(w.Header(), whole.Header())
				w.WriteHeader(whole.Code)
				_, _ = w.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
				_ = http.NewResponseController(w).Flush()
				interrupt(r)
				panic(http.ErrAbortHandler)
			})
			timeouts := s3Timeouts{connection: 2 * time.Second, read: 300 * time.Millisecond}
			store, err := openS3Store("backups/"+name, endpoint, timeouts)
			require.NoError(t, err)
			options, warnings := newOptions(store)
			source.createBackup(options)
			destination := startCluster(t)
			require.NoError(t, destination.restoreLatest(options, RestoreMode{}), warnings)
			require.Equal(t, source.readState(), destination.readState())
			require.GreaterOrEqual(t, responseCount.Load(), int64(10), "the listing, summary, segment and two files")
		})
	}
}
