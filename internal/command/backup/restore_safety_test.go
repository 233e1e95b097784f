package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/paging"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// useProxy returns c with a client whose requests intercept sees first. It returns true for those that it answers.
func (c testCluster) useProxy(token auth.Token, intercept func(http.ResponseWriter, *http.Request) bool) testCluster {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if intercept == nil || !intercept(w, r) {
			c.handler.ServeHTTP(w, r)
		}
	}))
	c.t.Cleanup(server.Close)
	remote, err := client.New(client.Config{Endpoints: []string{server.URL}, Token: token.FormatBearer()})
	require.NoError(c.t, err)
	c.t.Cleanup(remote.Close)
	proxied := c
	proxied.remote = remote
	return proxied
}

func (c testCluster) deleteResources(routes ...string) {
	for _, route := range routes {
		require.NoError(c.t, c.remote.CallJSON(c.t.Context(), http.MethodDelete, route, nil, nil))
	}
}

// listImageTimes returns the names of the tags, oldest first, and the times of the manifests.
func (c testCluster) listImageTimes() (names []string, timesByDigest map[string]time.Time) {
	var tags []schema.Tag
	timesByDigest = map[string]time.Time{}
	for images, err := range paging.WalkRepositories(c.t.Context(), c.remote, "team/") {
		require.NoError(c.t, err)
		for _, image := range images {
			tags, timesByDigest[image.Digest] = append(tags, image.Tags...), image.Modified
		}
	}
	slices.SortFunc(tags, func(a, b schema.Tag) int { return a.Modified.Compare(b.Modified) })
	for _, tag := range tags {
		names = append(names, tag.Name)
	}
	return names, timesByDigest
}

// rewriteRecords returns a copy of summary with the records that change has modified.
func rewriteRecords(t *testing.T, options Options, summary *Summary, change func(record)) *Summary {
	copied := &Summary{Started: summary.Started, Finished: summary.Finished, Policies: summary.Policies}
	writer := segmentWriter{store: options.Store, summary: copied}
	err := newJob(options).visitSegments(t.Context(), summary, func(ctx context.Context, records []record) error {
		for _, item := range records {
			change(item)
		}
		return writer.addRecords(ctx, records)
	})
	require.NoError(t, err)
	require.NoError(t, writer.flushSegment(t.Context()))
	return copied
}

// removeImageTimes returns summary as the releases before disk format 4 wrote it.
func removeImageTimes(t *testing.T, options Options, summary *Summary) *Summary {
	return rewriteRecords(t, options, summary, func(item record) {
		if item.Image != nil {
			item.Image.Modified, item.Image.ReferrerMark = time.Time{}, ""
		} else if item.Tag != nil {
			item.Tag.Modified = time.Time{}
		}
	})
}

func TestRestoredImagesKeepTheirModificationTimes(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		primary.pushSpacedImages("v3", "v1", "v2")
		standby.restoreSummary(primary.createBackup(options), options, RestoreMode{})
		_, expectedTimes := primary.listImageTimes()
		names, restoredTimes := standby.listImageTimes()
		require.Equal(t, expectedTimes, restoredTimes)
		require.Equal(t, []string{"v3", "v1", "v2"}, names)
	})
}

func TestRestoreKeepsTagThatIsNewOrUnreadable(t *testing.T) {
	cluster := startCluster(t)
	cluster.pushImage("old", "concurrent", "lost")
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	cluster.deleteResources("/v2/team/app/manifests/concurrent")
	cluster.pushImage("lost", "lost")
	cluster.deleteBlobs(cluster.readManifest("lost"))
	proxied := cluster.useProxy(cluster.RootToken, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Get("tag") == "concurrent" {
			cluster.pushImage("new", "concurrent", "new")
		}
		return false
	})
	require.ErrorContains(t, proxied.restoreLatest(options, RestoreMode{}), "left out 2 items")
	require.Equal(t, cluster.readManifest("new"), cluster.readManifest("concurrent"))
}

func TestRestoreReproducesAttributesThatOnlyS3Accepts(t *testing.T) {
	source := startCluster(t)
	attributes := core.Attributes{ContentType: "text/\xe9", Metadata: map[string]string{
		"x-amz-meta-": "v", "x-amz-meta-latin1": strings.Repeat("\xe9", 7000), "x-amz-meta-utf8": "é",
		"content-disposition": "\xfc",
	}}
	sizes := map[core.Path]int{"team/small": 1, "team/large": maxSmallSize + 1}
	for path, size := range sizes {
		_, err := source.Nodes[0].Volume.Put(t.Context(), volume.PutRequest{
			Target: volume.Target{Path: path, Attributes: attributes},
			Body:   strings.NewReader(strings.Repeat("x", size)), Size: int64(size),
		})
		require.NoError(t, err)
	}
	options, warnings := newOptions(directoryStore{t.TempDir()})
	source.createBackup(options)
	destination := startCluster(t)
	for range 2 {
		require.NoError(t, destination.restoreLatest(options, RestoreMode{}), warnings)
	}
	for path := range sizes {
		restored, err := destination.Nodes[0].Volume.Stat(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, attributes, restored.Attributes)
	}

	// An earlier release did not record which values it had converted.
	file := source.readState().files[1]
	file.Path, file.Latin1Headers = "team/old", nil
	writer := segmentWriter{store: options.Store, summary: &Summary{}, records: []record{{File: &file}}}
	require.NoError(t, writer.flushSegment(t.Context()))
	for range 2 {
		_, err := Restore(t.Context(), destination.remote, writer.summary, options, RestoreMode{})
		require.NoError(t, err, warnings)
	}
}

func TestRestoreWithoutAdminKeepsTimesAndUnchangedFiles(t *testing.T) {
	cluster := startCluster(t)
	_, err := cluster.remote.Put(t.Context(), "team/unchanged", strings.NewReader("1"),
		&client.WriteOptions{Headers: map[string]string{"content-encoding": "gzip"}})
	require.NoError(t, err)
	cluster.saveFile("team/deleted", "first")
	cluster.saveFile("team/changed", "old")
	cluster.saveFile("team/deleted", "second")
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	expected := cluster.readState()
	cluster.saveFile("team/changed", "new")
	cluster.deleteResources("/v1/files/team/deleted")
	scoped := cluster.useProxy(cluster.CreateToken(auth.Read|auth.Write, "team/"), nil)
	require.NoError(t, scoped.restoreLatest(options, RestoreMode{Overwrites: true}))
	require.Equal(t, expected, cluster.readState())
}
