package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// newOptions returns options for a sequential run, and the text of its warnings.
func newOptions(store Store) (Options, *strings.Builder) {
	warnings := &strings.Builder{}
	return Options{
		Store: store, Prefix: "team/", Parallelism: 1,
		OnRecord: func(int64) {}, OnWarning: func(err error) { fmt.Fprintln(warnings, err) },
	}, warnings
}

func (c testCluster) createBackup(options Options) *Summary {
	summary, err := Create(c.t.Context(), c.remote, options)
	require.NoError(c.t, err)
	return summary
}

func (c testCluster) restoreLatest(options Options, mode RestoreMode) error {
	summary, err := SelectBackup(c.t.Context(), options.Store, "", options.Prefix)
	if err == nil {
		_, err = Restore(c.t.Context(), c.remote, summary, options, mode)
	}
	return err
}

// hookedStore calls beforeLookup whenever a run asks whether it has a content.
type hookedStore struct {
	Store
	beforeLookup func(name string) error
}

func (s hookedStore) getSize(ctx context.Context, name string) (int64, error) {
	if err := s.beforeLookup(name); err != nil {
		return 0, err
	}
	return s.Store.getSize(ctx, name)
}

// failingStore cannot write the object failedName.
type failingStore struct {
	Store
	failedName string
}

func (s failingStore) writeObject(ctx context.Context, name string, source io.Reader, size int64) error {
	if name == s.failedName {
		return io.ErrClosedPipe
	}
	return s.Store.writeObject(ctx, name, source, size)
}

func formatNameOf(text string) string {
	name, _ := describeBytes([]byte(text)).formatObjectName()
	return name
}

func TestRoundTrip(t *testing.T) {
	ctx, source := t.Context(), startCluster(t)
	large := strings.Repeat("large", maxSinglePartSize/5+1)
	for path, text := range map[string]string{
		"team/a": large, "team/b": large, "team/empty": "", "team/../\n": "layer", "other": "x",
	} {
		source.saveFile(path, text)
	}
	attributes := client.WriteOptions{
		ContentType: "text/plain", Metadata: map[string]string{"commit": "é"},
		Headers: map[string]string{"cache-control": "max-age=1, private"}, Modified: time.UnixMilli(1e12 + 1).UTC(),
	}
	saved, err := source.remote.Put(ctx, "team/attributes", strings.NewReader("layer"), &attributes)
	require.NoError(t, err)
	require.Equal(t, attributes.Modified, saved.Modified)
	require.Equal(t, attributes.Headers, saved.Headers)

	image := source.pushImage("config", "image")
	foreign := imagespec.Descriptor{
		Digest: digest.FromString("absent"), Size: 6, URLs: []string{"https://example.invalid"},
	}
	layers := []imagespec.Descriptor{source.pushBlob(digest.SHA512, "layer"), foreign}
	source.pushManifest(imagespec.MediaTypeImageManifest, map[string]any{"subject": image, "layers": layers})
	inner := source.pushManifest(imagespec.MediaTypeImageIndex, map[string]any{"manifests": []any{image, layers[0]}})
	source.pushManifest(imagespec.MediaTypeImageIndex, map[string]any{"manifests": []any{inner}}, "latest", "v1")
	for _, route := range []string{
		"/v1/retention?prefix=team/cache/&max_age=30d&keep_last=3&since_read=true",
		"/v1/quotas?prefix=team/&quota_bytes=10000000",
		"/v1/protections?prefix=team/&immutable=true&trash_age=7d",
	} {
		require.NoError(t, source.remote.CallJSON(ctx, http.MethodPut, route, nil, nil))
	}

	storage := startCluster(t)
	endpoint := storage.serveS3(storage.handler.ServeHTTP)
	for _, target := range []string{t.TempDir(), "s3://backups/nightly"} {
		store, err := OpenStore(target, endpoint)
		require.NoError(t, err)
		options, warnings := newOptions(store)
		options.Parallelism = 8
		first := source.createBackup(options)
		require.Equal(t, [3]int64{5, 4, 3}, [3]int64{first.FileCount, first.ImageCount, first.TagCount})
		require.EqualValues(t, len(large+"layer"+"config"), first.CopiedBytes)
		require.Zero(t, source.createBackup(options).CopiedCount)
		require.NoError(t, Verify(ctx, first, options))

		destination := startCluster(t)
		for range 2 {
			require.NoError(t, destination.restoreLatest(options, RestoreMode{}), warnings)
			require.Equal(t, source.readState(), destination.readState())
		}
		require.Regexp(t, `^(.* are paused; .*\n){2}$`, warnings.String())
	}
}

func TestInterruptedRunResumes(t *testing.T) {
	source, store := startCluster(t), directoryStore{t.TempDir()}
	for _, name := range []string{"a", "b", "c"} {
		source.saveFile("team/"+name, name)
	}
	options, _ := newOptions(failingStore{store, formatNameOf("c")})
	_, err := Create(t.Context(), source.remote, options)
	require.ErrorIs(t, err, io.ErrClosedPipe)
	options.Store = store
	require.ErrorContains(t, source.restoreLatest(options, RestoreMode{}), "no finished backup")
	require.EqualValues(t, 1, source.createBackup(options).CopiedCount)
}

func TestChangesAfterTheListing(t *testing.T) {
	ctx, source, store := t.Context(), startCluster(t), directoryStore{t.TempDir()}
	for _, path := range []string{"team/deleted", "team/overwritten", "team/unchanged"} {
		source.saveFile(path, "old")
	}
	oldImage := source.pushImage("old config", "latest")
	changes := map[string]func() error{
		formatNameOf("old"): func() error {
			source.saveFile("team/overwritten", "new content")
			return source.remote.Delete(ctx, "team/deleted", nil)
		},
		formatNameOf("old config"): func() error {
			source.pushImage("new config", "latest")
			return errors.Join(
				source.remote.CallJSON(ctx, http.MethodDelete,
					"/v2/team/app/manifests/"+oldImage.Digest.String(), nil, nil),
				source.remote.CallJSON(ctx, http.MethodDelete,
					"/v2/team/app/blobs/"+digest.FromString("old config").String(), nil, nil))
		},
	}
	options, _ := newOptions(hookedStore{store, func(name string) error {
		change := changes[name]
		if delete(changes, name); change == nil {
			return nil
		}
		return change()
	}})
	source.createBackup(options)
	require.Empty(t, changes)
	destination := startCluster(t)
	require.NoError(t, destination.restoreLatest(options, RestoreMode{}))
	require.Equal(t, source.readState(), destination.readState())
}

func TestDamagedBackup(t *testing.T) {
	source, destination, store := startCluster(t), startCluster(t), directoryStore{t.TempDir()}
	for _, name := range []string{"corrupt", "intact", "missing"} {
		source.saveFile("team/"+name, name)
	}
	source.pushImage("corrupt", "latest")
	options, warnings := newOptions(store)
	summary := source.createBackup(options)
	require.NoError(t, os.WriteFile(store.joinPath(formatNameOf("corrupt")), []byte("CORRUPT"), 0o600))
	require.NoError(t, os.Remove(store.joinPath(formatNameOf("missing"))))

	require.ErrorContains(t, destination.restoreLatest(options, RestoreMode{}), "left out 4 items")
	require.Regexp(t, `(?s)"team/corrupt".*hash mismatch.*"team/missing".*"team/app@.*"team/app:latest"`,
		warnings.String())
	state := destination.readState()
	require.Equal(t, source.readState().files[1:2], state.files)
	require.Empty(t, state.tagsByDigest)
	require.ErrorContains(t, Verify(t.Context(), summary, options), "3 damaged items")

	require.NoError(t, os.WriteFile(store.joinPath(formatSummaryName(summary.ID)), []byte(`{"version": 1}`), 0o600))
	require.ErrorIs(t, destination.restoreLatest(options, RestoreMode{}), errDamaged)
}

func TestLostContentIsReportedAndTheRestIsKept(t *testing.T) {
	source := startCluster(t)
	source.saveFile("team/lost", "lost")
	source.pushImage("lost", "latest")
	source.saveFile("team/stored", "stored")
	source.deleteBlobs("lost")
	options, warnings := newOptions(directoryStore{t.TempDir()})
	summary, err := Create(t.Context(), source.remote, options)
	require.ErrorContains(t, err, "lacks 2 files or images")
	require.Contains(t, warnings.String(), `"team/lost"`)
	require.Equal(t, Counts{FileCount: 1, LogicalBytes: 6}, summary.Counts)
}

func TestRestoreKeepsOtherVersionsUnlessItOverwrites(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveFile("team/file", "old")
	oldImage := cluster.pushImage("old", "latest").Digest.String()
	scoped := cluster
	token := cluster.CreateToken(auth.Read|auth.Write, "team/")
	var err error
	scoped.remote, err = client.New(client.Config{Endpoints: []string{cluster.url}, Token: token.FormatBearer()})
	require.NoError(t, err)
	_, err = scoped.remote.Put(t.Context(), "team/file", strings.NewReader(""),
		&client.WriteOptions{Headers: map[string]string{"x-amz-checksum-crc32": "g9zvtw=="}})
	require.ErrorIs(t, err, client.ErrForbidden)

	options, warnings := newOptions(directoryStore{t.TempDir()})
	scoped.createBackup(options)
	require.Contains(t, warnings.String(), "policies are left out")
	cluster.saveFile("team/file", "newer")
	cluster.pushImage("newer", "latest")
	expected := cluster.readState()
	require.ErrorContains(t, scoped.restoreLatest(options, RestoreMode{}), "left out 2 items")
	require.Equal(t, expected, cluster.readState())
	require.NoError(t, scoped.restoreLatest(options, RestoreMode{Overwrites: true}))
	restored := cluster.readState()
	require.EqualValues(t, len("old"), restored.files[0].Size)
	require.Equal(t, []string{"latest"}, restored.tagsByDigest[oldImage])
}

func TestRestoreCountsAsRead(t *testing.T) {
	ctx, cluster := t.Context(), startCluster(t)
	lastYear := time.Now().AddDate(-1, 0, 0)
	_, err := cluster.remote.Put(ctx, "team/old", strings.NewReader("old"), &client.WriteOptions{Modified: lastYear})
	require.NoError(t, err)
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	require.NoError(t, cluster.remote.Delete(ctx, "team/old", nil))
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))

	restored, err := cluster.Nodes[0].Volume.Stat(ctx, "team/old")
	require.NoError(t, err)
	require.Equal(t, core.NewTimestamp(lastYear), restored.Modified)
	rule := core.Policy{MaxAge: time.Hour, IsSinceRead: true}
	require.Greater(t, rule.ComputeExpiry(restored.GetRetentionItem()), core.NewTimestamp(time.Now()))
}

func TestRestoreReplacesLostContentOfExistingPaths(t *testing.T) {
	cluster := startCluster(t)
	textsByPath := map[string]string{
		"team/small": "small", "team/large": strings.Repeat("large", maxSmallSize),
		"team/sent-by-hash": strings.Repeat("x", maxSmallSize),
	}
	for path, text := range textsByPath {
		cluster.saveFile(path, text)
	}
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	for _, text := range textsByPath {
		cluster.deleteBlobs(text)
	}
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))
	options.Store = directoryStore{t.TempDir()}
	require.EqualValues(t, len(textsByPath), cluster.createBackup(options).CopiedCount)
}

func TestRestoreContinuesAfterAnImmutableTag(t *testing.T) {
	cluster := startCluster(t)
	cluster.pushImage("old", "latest")
	options, warnings := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	cluster.pushImage("newer", "latest")
	require.NoError(t, cluster.remote.CallJSON(t.Context(), http.MethodPut,
		"/v1/protections?prefix=team/&immutable=true", nil, nil))
	require.ErrorContains(t, cluster.restoreLatest(options, RestoreMode{Overwrites: true}), "left out 1 items")
	require.Contains(t, warnings.String(), `"team/app:latest"`)
}

// A tag that moves between two pages of the image listing appears in neither or in both.
func TestTagThatMovesBetweenPages(t *testing.T) {
	source := startCluster(t)
	oldDigest := source.pushImage("old", "latest").Digest.String()
	newDigest := source.pushImage("new", "latest").Digest.String()
	for name, tags := range map[string][2][]schema.Tag{
		"neither": {},
		"both":    {{{Name: "latest", Modified: time.Unix(1, 0)}}, {{Name: "latest", Modified: time.Unix(2, 0)}}},
	} {
		mux := http.NewServeMux()
		mux.Handle("/", source.handler)
		mux.HandleFunc("/v1/images", func(w http.ResponseWriter, _ *http.Request) {
			api.WriteJSON(w, http.StatusOK, schema.ImageList{Images: []schema.Image{
				{Repository: testRepository, Digest: oldDigest, Tags: tags[0]},
				{Repository: testRepository, Digest: newDigest, Tags: tags[1]},
			}})
		})
		server := httptest.NewServer(mux)
		defer server.Close()
		remote, err := client.New(client.Config{
			Endpoints: []string{server.URL}, Token: source.RootToken.FormatBearer(),
		})
		require.NoError(t, err)
		options, _ := newOptions(directoryStore{t.TempDir()})
		summary, err := Create(t.Context(), remote, options)
		require.NoError(t, err)
		records, err := readSegment(t.Context(), options.Store, summary.Segments[0])
		require.NoError(t, err)
		require.Len(t, records, 3, name)
		require.Equal(t, newDigest, records[2].Tag.Digest, name)
	}
}

func TestSelectBackupRefusesAPartOfWhatTheTargetHas(t *testing.T) {
	ctx, store := t.Context(), directoryStore{t.TempDir()}
	ids := map[string]string{}
	for index, prefix := range []string{"team/", "team/a/", "other/x/"} {
		summary := &Summary{Version: formatVersion, Prefix: prefix, Started: time.Unix(int64(index), 0).UTC()}
		require.NoError(t, commitSummary(ctx, store, summary))
		ids[prefix] = summary.ID
	}
	for prefix, expected := range map[string]string{"team/a/": "team/a/", "team/b/": "team/", "other/": "other/x/"} {
		summary, err := SelectBackup(ctx, store, "", prefix)
		require.NoError(t, err)
		require.Equal(t, ids[expected], summary.ID)
	}
	for _, prefix := range []string{"", "team/"} {
		_, err := SelectBackup(ctx, store, "", prefix)
		require.ErrorContains(t, err, "--id or --prefix")
	}
	_, err := SelectBackup(ctx, store, ids["team/"], "other/")
	require.ErrorContains(t, err, `no paths under "other/"`)
}
