package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func (c testCluster) readManifest(reference string) string {
	reader, err := c.remote.GetManifest(c.t.Context(), testRepository, reference)
	require.NoError(c.t, err)
	defer reader.Close()
	data, err := io.ReadAll(reader)
	require.NoError(c.t, err)
	return string(data)
}

func TestRestoreContinuesAfterAFullQuota(t *testing.T) {
	source, destination := startCluster(t), startCluster(t)
	for _, path := range []string{"team/a/existing", "team/a/refused", "team/b"} {
		source.saveFile(path, "content")
	}
	source.pushImage("config")
	options, warnings := newOptions(directoryStore{t.TempDir()})
	source.createBackup(options)
	destination.saveFile("team/a/existing", "content")
	destination.setPolicies("quotas?prefix=team/a&quota_bytes=1")
	require.ErrorContains(t, destination.restoreLatest(options, RestoreMode{}), "left out 2 items")
	require.Regexp(t, `(?s)"team/a/refused".*"team/app@`, warnings.String())
	require.Len(t, destination.readState().files, 2)
}

func TestRestoreSavesPathThatIsDeletedBeforeItsComparison(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveFile("team/file", "1")
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	expected := cluster.readState()
	deleteOnce := sync.OnceFunc(func() { cluster.deleteResources("/v1/files/team/file") })
	proxied := cluster.useProxy(cluster.RootToken, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Get("prefix") == "team/file" {
			deleteOnce()
		}
		return false
	})
	require.NoError(t, proxied.restoreLatest(options, RestoreMode{}))
	require.Equal(t, expected, cluster.readState())
}

func TestUnreadableObjectsAreReported(t *testing.T) {
	source, destination, store := startCluster(t), startCluster(t), directoryStore{t.TempDir()}
	options, warnings := newOptions(store)
	earlierName := formatSummaryName(source.createBackup(options).ID)
	source.saveFile("team/a", "unreadable")
	source.saveFile("team/b", "intact")
	summary := source.createBackup(options)
	objectPath := store.joinPath(formatNameOf("unreadable"))
	require.NoError(t, os.Remove(objectPath))
	require.NoError(t, os.Symlink(objectPath, objectPath))
	require.ErrorContains(t, Verify(t.Context(), summary, options), "1 damaged items")
	require.Contains(t, warnings.String(), `"team/a"`)

	require.NoError(t, os.WriteFile(store.joinPath(earlierName), []byte("damaged"), 0o600))
	options.Prefix = ""
	require.ErrorContains(t, destination.restoreLatest(options, RestoreMode{}), "left out 2 items")
	require.Contains(t, warnings.String(), earlierName)
	require.Equal(t, source.readState().files[1:], destination.readState().files)
}

func TestRestoreUploadsDuplicatesWhereItsTokenCannotLink(t *testing.T) {
	source, destination := startCluster(t), startCluster(t)
	for _, name := range []string{"a", "b"} {
		source.saveFile("team/small-"+name, "small")
		source.saveFile("team/large-"+name, strings.Repeat("x", maxSmallSize+1))
	}
	options, _ := newOptions(directoryStore{t.TempDir()})
	source.createBackup(options)
	token := destination.CreateToken(auth.Read|auth.Write, "team/")
	proxied := destination.useProxy(token, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/token" { // the union of the grants of a token that can link under another prefix
			api.WriteJSON(w, http.StatusOK, schema.Token{Grants: []string{"read", "write", "link"}})
		}
		return r.URL.Path == "/v1/token"
	})
	require.NoError(t, proxied.restoreLatest(options, RestoreMode{}))
	require.Len(t, destination.readState().files, 4)
}

func TestIndexWithADeletedChildIsBackedUp(t *testing.T) {
	source, destination := startCluster(t), startCluster(t)
	kept, deleted := source.pushImage("amd64"), source.pushImage("arm64")
	source.pushManifest(imagespec.MediaTypeImageIndex, map[string]any{"manifests": []any{kept, deleted}}, "v1")
	path, _ := core.ParseImageReference(testRepository + "@" + deleted.Digest.String())
	require.NoError(t, source.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: path}))
	options, warnings := newOptions(directoryStore{t.TempDir()})
	source.createBackup(options)
	for _, cluster := range []testCluster{destination, destination, source} {
		require.NoError(t, cluster.restoreLatest(options, RestoreMode{}), warnings)
	}
	require.Equal(t, source.readState(), destination.readState())
}

func TestBackupTakesLostManifestFromItsTarget(t *testing.T) {
	cluster := startCluster(t)
	cluster.pushImage("config", "v1")
	options, _ := newOptions(directoryStore{t.TempDir()})
	expected, manifest := cluster.createBackup(options).Counts, cluster.readManifest("v1")
	cluster.deleteBlobs(manifest)
	require.Equal(t, expected, cluster.createBackup(options).Counts)
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))
	require.Equal(t, manifest, cluster.readManifest("v1"))
}

func TestS3RequestsWithoutACompleteResponseAreRepeated(t *testing.T) {
	source, storage, destination := startCluster(t), startCluster(t), startCluster(t)
	large := strings.Repeat("x", maxSinglePartSize+1)
	source.saveFile("team/large", large)
	var completionCount, readCount, uploadCount atomic.Int64
	objectName := formatNameOf(large)
	endpoint := storage.serveS3(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost && r.URL.Query().Has("uploadId") && completionCount.Add(1) == 1:
			_, _ = io.WriteString(w, "<")
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		case r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, objectName) && readCount.Add(1) == 1:
			select {
			case <-r.Context().Done():
			case <-time.After(20 * time.Second):
				t.Error("the read timeout did not end a GET without a response")
			}
			panic(http.ErrAbortHandler)
		}
		storage.handler.ServeHTTP(w, r)
	})
	store, err := openS3Store("backups", endpoint, s3Timeouts{connection: time.Minute, read: 300 * time.Millisecond})
	require.NoError(t, err)
	options, _ := newOptions(store)
	t.Run("cut completion", func(t *testing.T) {
		_, err := Create(t.Context(), source.remote, options)
		require.NoError(t, err)
	})
	source.createBackup(options)
	proxied := destination.useProxy(destination.RootToken, func(w http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength != int64(len(large)) || uploadCount.Add(1) > 1 {
			return false
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusBadRequest) // as a node ends an upload that has stalled
		return true
	})
	require.NoError(t, proxied.restoreLatest(options, RestoreMode{}))
	require.Greater(t, uploadCount.Load(), int64(1))
	require.Equal(t, source.readState(), destination.readState())
}

func TestRestoreContinuesAfterAnUnavailableItem(t *testing.T) {
	source, destination := startCluster(t), startCluster(t)
	source.pushImage("config")
	source.setPolicies("protections?prefix=team/&immutable=true")
	options, _ := newOptions(directoryStore{t.TempDir()})
	summary := source.createBackup(options)
	mux := http.NewServeMux()
	mux.Handle("/", destination.handler)
	mux.HandleFunc("/v2/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	server := httptest.NewServer(mux)
	defer server.Close()
	remote, err := client.New(client.Config{
		Endpoints: []string{server.URL}, Token: destination.RootToken.FormatBearer(), RetryTimeout: 3 * time.Second,
	})
	require.NoError(t, err)
	defer remote.Close()
	result, err := Restore(t.Context(), remote, summary, options, RestoreMode{})
	require.ErrorContains(t, err, "left out 1 items")
	require.EqualValues(t, 1, result.PolicyCount)
}

func TestPathThatAlwaysChangesKeepsItsHeaders(t *testing.T) {
	cluster := startCluster(t)
	var versionCount atomic.Int64
	saveVersion := func() {
		text := strconv.FormatInt(versionCount.Add(1), 10)
		_, err := cluster.remote.Put(t.Context(), "team/file", strings.NewReader(text),
			&client.WriteOptions{Headers: map[string]string{"content-language": text}})
		require.NoError(t, err)
	}
	saveVersion()
	proxied := cluster.useProxy(cluster.RootToken, func(http.ResponseWriter, *http.Request) bool {
		saveVersion()
		return false
	})
	options, _ := newOptions(directoryStore{t.TempDir()})
	records, err := readSegment(t.Context(), options.Store, proxied.createBackup(options).Segments[0])
	require.NoError(t, err)
	file := records[0].File
	require.Equal(t, describeBytes([]byte(file.Headers["content-language"])), getContent(file))
}
