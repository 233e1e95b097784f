package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

// countFileRequests returns c with a client whose requests for single files are added to count.
func (c testCluster) countFileRequests(count *atomic.Int64) testCluster {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, wire.FilesRoute+"/") {
			count.Add(1)
		}
		c.handler.ServeHTTP(w, r)
	}))
	c.t.Cleanup(server.Close)
	remote, err := client.New(client.Config{Endpoints: []string{server.URL}, Token: c.RootToken.FormatBearer()})
	require.NoError(c.t, err)
	c.t.Cleanup(remote.Close)
	c.remote = remote
	return c
}

func TestSmallFilesUseBatchesAndKeepTreeAttributes(t *testing.T) {
	const contentCount = 20
	var requestCount, lookupCount atomic.Int64
	source := startCluster(t).countFileRequests(&requestCount)
	destination := startCluster(t).countFileRequests(&requestCount)
	var batch client.Batch
	attributes := map[string]string{core.FileModeName: "500", core.FileTimeName: "2001-09-09T01:46:40.123456789Z"}
	batch.Put("team/directory/", nil, "", attributes)
	for index := range client.MaxBatchLength + 2*contentCount {
		batch.Put(fmt.Sprintf("team/directory/%d", index), fmt.Append(nil, index%contentCount), "", attributes)
	}
	_, err := source.remote.ApplyBatch(t.Context(), &batch)
	require.NoError(t, err)

	options, warnings := newOptions(hookedStore{directoryStore{t.TempDir()}, func(string) error {
		lookupCount.Add(1)
		return nil
	}})
	options.Parallelism = 4
	require.EqualValues(t, contentCount, source.createBackup(options).CopiedCount)
	require.EqualValues(t, contentCount+1, lookupCount.Swap(0), "one lookup for each content and for the segment")
	require.NoError(t, destination.restoreLatest(options, RestoreMode{}), warnings)
	require.LessOrEqual(t, lookupCount.Load(), int64(contentCount+2), "the contents, the segment and the summary")
	require.Zero(t, requestCount.Load())
	restored := destination.readState()
	require.Equal(t, source.readState(), restored)
	require.Equal(t, attributes, restored.files[0].Metadata)
}
