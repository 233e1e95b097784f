package backup

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// listReadPaths returns the paths, hidden ones included, that have a recorded read.
func (c testCluster) listReadPaths() (paths []core.Path) {
	for _, prefix := range []core.Path{"", core.HiddenPrefix} {
		listing, err := c.Nodes[0].Volume.List(c.t.Context(), core.ListRequest{Prefix: prefix})
		require.NoError(c.t, err)
		for _, file := range listing.Files {
			if file.LastRead != 0 && !file.IsTemporary {
				paths = append(paths, file.Path)
			}
		}
	}
	return paths
}

func TestCreateRecordsNoReads(t *testing.T) {
	c := startCluster(t)
	c.saveFile("team/a", "content")
	c.pushImage("config", "v1")
	// Under so short a rule, a read is recorded before it is answered. keep_last prevents any delete.
	const route = "/v1/retention?prefix=team/&max_age=2s&since_read=true&keep_last=9"
	require.NoError(t, c.remote.CallJSON(t.Context(), http.MethodPut, route, nil, nil))
	time.Sleep(200 * time.Millisecond) // the rule's read resolution

	options, _ := newOptions(directoryStore{root: t.TempDir()})
	summary := c.createBackup(options)
	require.EqualValues(t, 2, summary.FileCount+summary.ImageCount)
	require.Empty(t, c.listReadPaths())

	_, err := c.remote.Stat(t.Context(), "team/a")
	require.NoError(t, err)
	manifest, err := c.remote.GetManifest(t.Context(), testRepository, "v1")
	require.NoError(t, err)
	require.NoError(t, manifest.Close())
	require.Len(t, c.listReadPaths(), 3, "the file, the tag and the manifest")
}
