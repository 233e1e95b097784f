package backup

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
)

func (c testCluster) setPolicies(queries ...string) {
	for _, query := range queries {
		require.NoError(c.t, c.remote.CallJSON(c.t.Context(), http.MethodPut, "/v1/"+query, nil, nil))
	}
}

// restoreAndListWrites returns, in order, the routes and prefixes to which the restore has sent a PUT or a batch.
func (c testCluster) restoreAndListWrites(options Options) (writes []string, _ error) {
	var mu sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		write := strings.TrimSpace(strings.TrimPrefix(r.URL.Path, "/v1/") + " " + r.URL.Query().Get("prefix"))
		mu.Lock()
		isWrite := r.Method == http.MethodPut || r.Method == http.MethodPost
		if isWrite && (len(writes) == 0 || writes[len(writes)-1] != write) { // not a hedge
			writes = append(writes, write)
		}
		mu.Unlock()
		c.handler.ServeHTTP(w, r)
	}))
	var err error
	c.remote, err = client.New(client.Config{Endpoints: []string{server.URL}, Token: c.RootToken.FormatBearer()})
	require.NoError(c.t, err)
	err = c.restoreLatest(options, RestoreMode{})
	server.Close()
	return writes, err
}

func TestPrefixKeepsItsInheritedProtection(t *testing.T) {
	source := startCluster(t)
	source.saveFile("team/rel/file", "1")
	source.setPolicies("protections?prefix=&trash_age=1d", "protections?prefix=team/&immutable=true",
		"protections?prefix=team/r&trash_age=2d", "retention?prefix=team/rel/&max_age=1h")
	expected := source.readState()
	for _, createPrefix := range []string{"", "team/rel/"} {
		options, _ := newOptions(directoryStore{t.TempDir()})
		options.Prefix = createPrefix
		source.createBackup(options)
		options.Prefix = "team/rel/"
		destination := startCluster(t)
		require.NoError(t, destination.restoreLatest(options, RestoreMode{}))
		protections := destination.readState().policies[0]
		require.Len(t, protections, 1)
		require.Equal(t, "immutable=true&prefix=team%2Frel%2F&trash_age=2d", protections[0].formatQuery())

		require.NoError(t, source.restoreLatest(options, RestoreMode{}))
		require.Equal(t, expected, source.readState(), "the source inherits the protection, and needs no other")
	}
}

func TestPausedRulesPrecedeTheDataAndOtherPoliciesFollowIt(t *testing.T) {
	source := startCluster(t)
	source.saveFile("team/a/file", "1")
	source.setPolicies("retention?prefix=team/&max_age=1h", "retention?prefix=team/a/&max_age=1y",
		"protections?prefix=team/b/&immutable=true", "quotas?prefix=team/&quota_bytes=1")
	options, _ := newOptions(directoryStore{t.TempDir()})
	source.createBackup(options)
	writes, err := startCluster(t).restoreAndListWrites(options)
	require.NoError(t, err)
	require.Equal(t, []string{
		"retention/pause team/", "retention team/", "retention team/a/", "batch/read", "batch/write", "protections team/b/",
		"quotas team/",
	}, writes)
}

func TestRestoreReportsOtherAttributes(t *testing.T) {
	cluster := startCluster(t)
	changes := map[string]*client.WriteOptions{
		"team/type":     {ContentType: "text/plain"},
		"team/mode":     {Metadata: map[string]string{"file-type": "executable"}},
		"team/header":   {Headers: map[string]string{"cache-control": "no-store"}},
		"team/checksum": {Headers: map[string]string{"x-amz-checksum-crc32": "g9zvtw=="}},
	}
	for path := range changes {
		cluster.saveFile(path, "1")
	}
	options, warnings := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	expected := cluster.readState()
	for path, attributes := range changes {
		_, err := cluster.remote.Put(t.Context(), path, strings.NewReader("1"), attributes)
		require.NoError(t, err)
	}
	require.ErrorContains(t, cluster.restoreLatest(options, RestoreMode{}), "left out 3 items")
	require.Regexp(t, `(?s)cache-control.*file-type.*content-type`, warnings.String())
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{Overwrites: true}))
	require.Equal(t, expected, cluster.readState())
}
