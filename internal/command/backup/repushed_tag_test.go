package backup

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// runWithStandby calls test with two clusters, and the options for a new target.
func runWithStandby(t *testing.T, test func(t *testing.T, primary, standby testCluster, options Options)) {
	synctest.Test(t, func(t *testing.T) {
		options, _ := newOptions(directoryStore{t.TempDir()})
		test(t, startSimulatedCluster(t), startSimulatedCluster(t), options)
	})
}

// withInterceptor is useProxy for a simulated cluster.
func (c testCluster) withInterceptor(intercept func(http.ResponseWriter, *http.Request) bool) testCluster {
	handler := c.handler
	c.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			handler.ServeHTTP(w, r)
		}
	})
	return c.connectInMemory(c.RootToken)
}

func (c testCluster) restoreSummary(summary *Summary, options Options, mode RestoreMode) {
	_, err := Restore(c.t.Context(), c.remote, summary, options, mode)
	require.NoError(c.t, err)
}

func (c testCluster) pushSpacedImages(tags ...string) {
	for _, tag := range tags {
		c.pushSpacedImage(tag, tag)
	}
}

func (c testCluster) saveSpacedFiles(names ...string) {
	for _, name := range names {
		c.saveFile("team/"+name, name)
		time.Sleep(time.Second)
	}
}

func (c testCluster) listTrash() []schema.TrashEntry {
	var page schema.TrashList
	require.NoError(c.t, c.remote.CallJSON(c.t.Context(), http.MethodGet, "/v1/trash?prefix=team/", nil, &page))
	return page.Entries
}

// repeatTrashRestore sends the request of "trash restore -r --overwrite" for name.
func (c testCluster) repeatTrashRestore(name string) error {
	return c.remote.CallJSON(c.t.Context(), http.MethodPost, "/v1/trash/restore?unless_restored=true&path="+name, nil, nil)
}

func TestRestoreRaisesTheRankOfAnIdenticalTag(t *testing.T) {
	for _, testCase := range []struct {
		isOld, overwrites bool
		protection        string
	}{
		{false, false, "immutable=true"},
		{false, true, "trash_age=1d"},
		{true, false, "trash_age=1d"},
		{true, true, "immutable=true"},
	} {
		runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
			standby.pushSpacedImages("stable", "v1")
			primary.pushSpacedImages("v1", "stable")
			summary := primary.createBackup(options)
			if testCase.isOld {
				summary = removeImageTimes(t, options, summary)
			}
			standby.setPolicies("protections?prefix=team/&" + testCase.protection)
			standby.restoreSummary(summary, options, RestoreMode{Overwrites: testCase.overwrites})
			assert.Empty(t, standby.listTrash(), testCase)
			standby.deleteResources("/v1/protections?prefix=team/")
			assert.Contains(t, standby.listKeptTags("1"), "stable", testCase)
		})
	}
}

func TestOldBackupAddsARankToAnIdenticalTag(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		primary.pushSpacedImages("v0", "standby-newest", "backup-newest")
		standby.pushSpacedImages("v0", "backup-newest", "standby-newest")
		expectedNames, _ := standby.listImageTimes()
		standby.restoreSummary(removeImageTimes(t, options, primary.createBackup(options)), options, RestoreMode{})
		third := startSimulatedCluster(t)
		third.restoreSummary(standby.createBackup(options), options, RestoreMode{})
		for _, cluster := range []testCluster{standby, third} {
			names, _ := cluster.listImageTimes()
			assert.Equal(t, expectedNames, names)
			assert.Equal(t, []string{"backup-newest", "standby-newest"}, cluster.listKeptTags("1"))
		}
	})
}

func TestOverwritingRestoreKeepsTheTrashMarkOfAnIdenticalTag(t *testing.T) {
	for _, isBackupLater := range []bool{false, true} {
		runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
			saveVersion := func(cluster testCluster, text string) {
				cluster.saveFile("team/file", text)
				cluster.pushSpacedImage(text, "stable")
			}
			standby.setPolicies("protections?prefix=team/&trash_age=1d")
			saveVersion(primary, "good")
			saveVersion(standby, "good")
			saveVersion(standby, "bad")
			names := []string{"team/app:stable", "team/file"}
			for _, name := range names {
				require.NoError(t, standby.repeatTrashRestore(name))
			}
			if time.Sleep(time.Second); isBackupLater {
				saveVersion(primary, "good")
			}
			expectedTrash := standby.listTrash()
			standby.restoreSummary(primary.createBackup(options), options, RestoreMode{Overwrites: true})
			assert.Equal(t, expectedTrash, standby.listTrash())
			for _, name := range names {
				assert.ErrorIs(t, standby.repeatTrashRestore(name), client.ErrPrecondition, name)
			}
		})
	}
}

func TestRestoreWritesNoIdenticalItemToAnEarlierRelease(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		for _, cluster := range []testCluster{standby, primary} {
			cluster.pushSpacedImages("stable")
			cluster.saveSpacedFiles("file")
		}
		standby.withInterceptor(func(w http.ResponseWriter, r *http.Request) bool {
			assert.False(t, r.URL.Query().Has("tag"), r.URL)
			if r.URL.Path == schema.ClusterRoute {
				_, _ = io.WriteString(w, `{"id_sha256": "0"}`)
			}
			return r.URL.Path == schema.ClusterRoute
		}).restoreSummary(primary.createBackup(options), options, RestoreMode{Overwrites: true})
	})
}
