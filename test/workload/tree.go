package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

const (
	treePrefix = "trees/"
	// Retention deletes the trees under expiringPrefix within seconds, while saves use them as their bases.
	expiringPrefix = treePrefix + "expiring/"
	trashedPrefix  = treePrefix + "trashed/"

	sharedTreeCount = 3
	// treeFileCount gives a tree two levels.
	treeFileCount = 60
	treeTimeout   = 10 * time.Second
	// treeDelayFactor multiplies Config.Delay, since an operation has many files.
	treeDelayFactor = 6
	// One save in backupRestoreInterval is made as the restore of a backup makes it.
	backupRestoreInterval = 5
)

// treeLoad saves, reads, copies, deletes and restores directory trees through the Go client.
type treeLoad struct {
	*Workload
	client  *client.Client
	history history.Recorder
	// lastVersion numbers the saves, and lastExpiring is the last one under expiringPrefix.
	lastVersion, lastExpiring atomic.Int64
	paths                     sync.Map
}

func (w *Workload) newTreeLoad() *treeLoad {
	for _, target := range []string{
		"/v1/retention?max_age=2s&prefix=" + expiringPrefix, "/v1/protections?trash_age=1h&prefix=" + trashedPrefix,
	} {
		testcluster.WaitUntil(w.t, func() error {
			_, err := w.config.Endpoints[0].Call(w.t.Context(), http.MethodPut, target, http.NoBody)
			return err
		})
	}
	return &treeLoad{Workload: w, client: NewClient(w.t, w.config.Endpoints)}
}

// generateFiles returns the files of a version. Each changes at its own rate, so close versions share most nodes, and the
// contents of a deleted one are soon saved again.
func (l *treeLoad) generateFiles(version int64) (entries []client.TreeEntry, contents map[string][]byte) {
	entries, contents = []client.TreeEntry{{Type: tree.Directory, Mode: 0o755}}, map[string][]byte{}
	for position := range int64(treeFileCount) {
		seed := fmt.Sprint(l.config.Seed, "/", position, "/", (version+position)/(1+position*position)%4)
		path, data := fmt.Sprintf("%02d", position), testcluster.GenerateContent(seed, int(1+position*70))
		contents[path] = data
		entries = append(entries, client.TreeEntry{
			Path: path, Type: tree.File, Mode: 0o644, Size: int64(len(data)), Fingerprint: tree.Fingerprint(testcluster.HashContent(data)),
		})
	}
	return entries, contents
}

func newTreeValue(version int64) history.Value {
	return history.Value{Fingerprint: "tree", Tag: strconv.FormatInt(version, 10)}
}

// recordOperation returns whether send has succeeded. Retention changes paths outside the history.
func (l *treeLoad) recordOperation(name string, request history.Request, send func(context.Context) (history.Value, error)) bool {
	ctx, cancel := context.WithTimeout(l.t.Context(), treeTimeout)
	defer cancel()
	finish := func(history.Outcome, history.Value) {}
	if !strings.HasPrefix(request.Path, expiringPrefix) {
		l.paths.Store(request.Path, true)
		finish = l.history.BeginOperation(request)
	}
	observed, err := send(ctx)
	outcome := classifyClientError(err)
	if request.Kind == history.Put && outcome == history.NotFound { // the source of a copy or a restore
		outcome = history.Refused
	}
	finish(outcome, observed)
	l.RecordEvent("tree "+name+" "+string(outcome), "path", request.Path, "value", request.Value, "observed", observed, "error", err)
	return err == nil
}

func (l *treeLoad) saveTree(path, base string, version int64) bool {
	entries, contents := l.generateFiles(version)
	source := &client.TreeSource{Entries: entries, Open: func(_ context.Context, entry *client.TreeEntry) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(contents[entry.Path])), nil
	}}
	request, options := history.Request{Kind: history.Put, Path: path, Value: newTreeValue(version)}, &client.TreeSaveOptions{Base: base}
	options.Metadata = map[string]string{tagName: request.Value.Tag}
	return l.recordOperation("save", request, func(ctx context.Context) (history.Value, error) {
		if version%backupRestoreInterval == 0 {
			ctx, options.Base = client.VerifyDuplicates(ctx), ""
		}
		_, err := l.client.SaveTree(ctx, path, source, options)
		return history.Value{}, err
	})
}

func (l *treeLoad) deleteTree(path string) bool {
	return l.recordOperation("delete", history.Request{Kind: history.Delete, Path: path}, func(ctx context.Context) (history.Value, error) {
		return history.Value{}, l.client.Delete(ctx, path, nil)
	})
}

// readTree fails the test unless the entries and the bytes that it gets are those of one version.
func (l *treeLoad) readTree(path string) (err error) {
	l.recordOperation("read", history.Request{Kind: history.Get, Path: path}, func(ctx context.Context) (history.Value, error) {
		var opened *client.Tree
		if opened, err = l.client.OpenTree(ctx, path, nil); err != nil {
			return history.Value{}, err
		}
		defer opened.Close()
		version, _ := strconv.ParseInt(opened.Metadata[tagName], 10, 64)
		if err = l.compareMembers(ctx, opened, version); errors.Is(err, client.ErrHashMismatch) || errors.Is(err, client.ErrNotFound) {
			l.t.Errorf("read of tree %q, version %d: %v", path, version, err)
		}
		return newTreeValue(version), err
	})
	return err
}

func (l *treeLoad) compareMembers(ctx context.Context, opened *client.Tree, version int64) error {
	entries, contents := l.generateFiles(version)
	members, err := opened.ListPart(ctx, "")
	if err != nil {
		return err
	}
	if !slices.EqualFunc(members, entries, func(member client.TreeMember, entry client.TreeEntry) bool { return member.Entry == entry }) {
		return fmt.Errorf("%w: the tree has other entries", client.ErrHashMismatch)
	}
	return opened.ReadMembers(ctx, members[1:], func(visitAll func(client.TreeVisitor) error) error {
		return visitAll(func(member *client.TreeMember, content io.Reader) error {
			data, err := io.ReadAll(content)
			if err == nil && !bytes.Equal(data, contents[member.Path]) {
				return fmt.Errorf("%w: member %q has other bytes", client.ErrHashMismatch, member.Path)
			}
			return err
		})
	})
}

func (l *treeLoad) runOperation(random *rand.Rand) {
	if random.IntN(treeDelayFactor) > 0 {
		return
	}
	path := fmt.Sprintf("%sshared/%d", treePrefix, random.IntN(sharedTreeCount))
	expiring := fmt.Sprint(expiringPrefix, l.lastExpiring.Load())
	base := []string{path, path, expiring}[random.IntN(3)]
	switch draw := random.IntN(10); {
	case draw < 3:
		l.saveTree(path, base, l.lastVersion.Add(1))
	case draw < 5:
		_ = l.readTree([]string{path, path, expiring}[random.IntN(3)]) // The history has the outcome.
	case draw < 8:
		l.deleteTree(path)
	case draw < 9:
		if version := l.lastVersion.Add(1); l.saveTree(fmt.Sprint(expiringPrefix, version), base, version) && random.IntN(3) == 0 {
			l.lastExpiring.Store(version)
		}
	default:
		l.restoreCopy(base, random.IntN(4) == 0)
	}
}

// restoreCopy leaves a tree that only a copy and the trash have kept. With isKept, it must survive all later faults.
func (l *treeLoad) restoreCopy(base string, isKept bool) {
	version := l.lastVersion.Add(1)
	source, path := fmt.Sprint(treePrefix, "copied/", version), fmt.Sprint(trashedPrefix, version)
	request := history.Request{Kind: history.Put, Path: path, Value: newTreeValue(version)}
	copyTree := func(ctx context.Context) (history.Value, error) {
		_, err := l.client.Copy(ctx, source, path, nil)
		return history.Value{}, err
	}
	restoreTree := func(ctx context.Context) (history.Value, error) {
		_, err := chooseEndpoint(l.config.Endpoints).Call(ctx, http.MethodPost, "/v1/trash/restore?path="+path, http.NoBody)
		if classifyError(err) == history.Unknown {
			err = client.ErrOutcomeUnknown
		}
		return history.Value{}, err
	}
	isRestored := l.saveTree(source, base, version) && l.recordOperation("copy", request, copyTree) &&
		l.deleteTree(source) && l.deleteTree(path) && l.recordOperation("restore", request, restoreTree)
	if isRestored && !isKept && l.readTree(path) == nil && l.deleteTree(path) {
		ctx, cancel := context.WithTimeout(l.t.Context(), requestTimeout)
		defer cancel()
		_ = l.purgeTrash(ctx, path+"&exact=true") // verifyTrees purges the rest.
	}
}

func (l *treeLoad) purgeTrash(ctx context.Context, prefix string) error {
	_, err := l.config.Endpoints[0].Call(ctx, http.MethodDelete, "/v1/trash?prefix="+prefix, http.NoBody)
	return err
}

// verifyTrees reads each path on a converged cluster, checks the history, and deletes all trees.
func (l *treeLoad) verifyTrees() {
	for path := range l.paths.Range {
		if err := l.readTree(path.(string)); !errors.Is(err, client.ErrNotFound) {
			require.NoError(l.t, err, "the final read of tree %q", path)
		}
	}
	require.NoError(l.t, history.CheckLinearizability(l.history.ListOperations()))
	testcluster.WaitUntil(l.t, func() error { // Retention may delete a listed path first.
		return cmp.Or(l.config.Endpoints[0].DeletePrefix(l.t.Context(), treePrefix), l.purgeTrash(l.t.Context(), treePrefix))
	})
}
