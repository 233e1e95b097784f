package fsck_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// fixture is a converged cluster with a small and a large file, both saved through node 0.
type fixture struct {
	*testing.T
	*nodetest.Cluster
	index *index.Client
	// ref and entry belong to the small file.
	ref   index.Ref
	entry index.Entry
}

var smallData = []byte("small")

func newFixture(t *testing.T, options ...nodetest.Option) *fixture {
	f := &fixture{T: t, Cluster: nodetest.Start(t, 3, options...)}
	f.index = index.NewClient(f.Nodes[0].Router)
	for _, data := range [][]byte{make([]byte, 2<<20), smallData} {
		saved, err := f.Nodes[0].Volume.Put(t.Context(), volume.PutRequest{
			Target: volume.Target{Path: core.Path(fmt.Sprint(len(data)))}, Body: bytes.NewReader(data),
			Size: int64(len(data)),
		})
		require.NoError(t, err)
		f.ref = index.Ref{Fingerprint: saved.File.Fingerprint, ID: saved.File.Ref, Path: saved.File.Path}
	}
	time.Sleep(time.Minute + 333*time.Millisecond) // ends between two passes of the background work
	require.Empty(t, f.listProblems())
	var err error
	f.entry, err = f.index.Lookup(t.Context(), f.ref.Fingerprint)
	require.NoError(t, err)
	f.ref.Epoch = f.Nodes[0].Endpoint.Epochs().Now()
	return f
}

func (f *fixture) listProblems() (problems []fsck.Problem) {
	report, err := f.Nodes[0].Fsck.Run(f.Context(), true)
	require.NoError(f, err)
	require.Equal(f, len(report.Problems) == 0, report.Converged)
	for problem := range report.Problems {
		problems = append(problems, fsck.Problem(problem))
	}
	return problems
}

func (f *fixture) findLargeFile() string {
	for digit := range 16 {
		directory := fmt.Sprintf("/data/blobs/files-%x", digit)
		if names, _ := f.Disks[0].List(directory); len(names) > 0 {
			return directory + "/" + names[0]
		}
	}
	require.FailNow(f, "node 0 has no large blob")
	return ""
}

func (f *fixture) overwriteFirstByte(path string) error {
	file, err := f.Disks[0].OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(f, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{1}, 0)
	return err
}

func (f *fixture) raiseRefCount() error {
	f.entry.RefCount++
	for position := range f.Nodes {
		const entryTable = 1
		f.StopNode(position)
		db, err := database.Open(database.Config{
			FS: f.Disks[position], Directory: "/data/metadata", Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(f, err)
		require.NoError(f, db.Set(append([]byte{byte(shard.Index), entryTable}, f.ref.Fingerprint[:]...),
			codec.Encode(&f.entry), nil))
		require.NoError(f, db.Close())
		require.NoError(f, f.StartNode(position))
	}
	f.WaitUntilReady()
	return nil
}

func TestLeaderRecordsAWrongRefCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *node.Config) {
			config.Maintenance.AuditInterval, config.Maintenance.AuditsPerScrub = 3*time.Second, 3
		})
		require.Empty(t, f.Nodes[0].Mirror.ListDamage(shard.Index))
		require.NoError(t, f.raiseRefCount())
		time.Sleep(20 * time.Second)
		require.Equal(t, []shard.Key{index.EncodeKey(f.ref.Fingerprint)}, f.Nodes[0].Mirror.ListDamage(shard.Index))
	})
}

func TestNodeReportsAStrayFileUntilItIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *node.Config) { config.Maintenance.AuditInterval = 10 * time.Second })
		stray := f.findLargeFile() + ".copy"
		require.NoError(t, f.overwriteFirstByte(stray))
		time.Sleep(20 * time.Second)
		require.True(t, f.Nodes[0].Maintenance.HasFailingCleanup())
		require.NoError(t, f.Disks[0].Remove(stray))
		time.Sleep(time.Minute)
		require.False(t, f.Nodes[0].Maintenance.HasFailingCleanup())
	})
}

func TestFindsPlantedDamage(t *testing.T) {
	for name, test := range map[string]struct {
		plant    func(f *fixture) error
		expected []fsck.Problem
	}{
		"link without ref": {func(f *fixture) error {
			f.index.ReleaseRefs(f.Context(), []index.Ref{f.ref})
			return nil
		}, []fsck.Problem{fsck.DanglingLinks, fsck.AwaitingReclaims}},

		"ref without link": {func(f *fixture) error {
			f.ref.ID[0]++
			return f.index.RestoreRefs(f.Context(), []index.Ref{f.ref}, nil)
		}, []fsck.Problem{fsck.OrphanedRefs}},

		"undelivered acquisition": {func(f *fixture) error {
			link := volume.LinkRequest{
				Target: volume.Target{Path: "copy"}, Fingerprint: f.ref.Fingerprint, Size: f.entry.Size,
			}
			_, err := f.Nodes[0].Volume.Link(f.Context(), link)
			return err
		}, []fsck.Problem{fsck.OutboxRows}},

		"undelivered release": {func(f *fixture) error {
			return f.Nodes[0].Volume.Delete(f.Context(), volume.DeleteRequest{Path: f.ref.Path})
		}, []fsck.Problem{fsck.OrphanedRefs, fsck.OutboxRows}},

		"wrong ref count": {(*fixture).raiseRefCount, []fsck.Problem{fsck.WrongRefCounts}},

		"blob without entry": {func(f *fixture) error {
			_, err := f.Nodes[1].Blobs.PutBlock(blob.Key{Fingerprint: sha256.Sum256([]byte("x"))},
				blob.CompressBlock([]byte("x"), nil))
			return err
		}, []fsck.Problem{fsck.OrphanedBlobs, fsck.PendingBlobs}},

		"third replica": {func(f *fixture) error {
			replicas := f.entry.Replicas
			for _, n := range f.Nodes {
				if !slices.ContainsFunc(replicas, func(location core.Location) bool {
					return location.Node == n.ID()
				}) {
					_, err := n.Blobs.PutBlock(blob.Key{Fingerprint: f.ref.Fingerprint},
						blob.CompressBlock(smallData, nil))
					require.NoError(f, err)
					replicas = append(replicas, core.Location{Node: n.ID()})
				}
			}
			return f.index.Relist(f.Context(), index.Relisting{
				Expected: f.entry.ToContent(f.ref.Fingerprint), Content: core.Content{Replicas: replicas},
				Epoch: f.ref.Epoch,
			})
		}, []fsck.Problem{fsck.SurplusReplicas, fsck.PendingBlobs}},

		"one blob deleted": {func(f *fixture) error {
			return f.Nodes[0].Blobs.Delete([]blob.Key{{Fingerprint: f.ref.Fingerprint, ID: f.entry.Replicas[0].Blob}})
		}, []fsck.Problem{fsck.MissingBlobs, fsck.UnderReplicated, fsck.GarbageBytes}},

		"both blobs deleted": {func(f *fixture) error {
			for _, n := range f.Nodes {
				for _, location := range f.entry.Replicas {
					require.NoError(f, n.Blobs.Delete([]blob.Key{{Fingerprint: f.ref.Fingerprint, ID: location.Blob}}))
				}
			}
			return nil
		}, []fsck.Problem{fsck.MissingBlobs, fsck.LostEntries, fsck.GarbageBytes}},

		"file removed": {func(f *fixture) error {
			return f.Disks[0].Remove(f.findLargeFile())
		}, []fsck.Problem{fsck.MissingBlobs, fsck.UnderReplicated}},

		"bit rot": {func(f *fixture) error {
			return f.overwriteFirstByte(f.findLargeFile())
		}, []fsck.Problem{fsck.CorruptBlobs, fsck.MissingBlobs, fsck.UnderReplicated}},

		"stray file": {func(f *fixture) error {
			return f.overwriteFirstByte(f.findLargeFile() + ".copy")
		}, []fsck.Problem{fsck.OrphanedFiles}},

		"node down": {func(f *fixture) error {
			for position, n := range f.Nodes {
				if n.ID() == f.entry.Replicas[1].Node {
					f.StopNode(position)
				}
			}
			return nil
		}, []fsck.Problem{fsck.UnreachableNodes, fsck.UnderReplicated}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				require.NoError(t, test.plant(f))
				require.ElementsMatch(t, test.expected, f.listProblems())
			})
		})
	}
}
