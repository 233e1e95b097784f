package namespace_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const (
	retainedSplitRows, retainedRowCount = 16, 64
	// retainedRowLifetime exceeds one call of requireSettled.
	retainedRowLifetime = 40 * time.Second
)

// retainedRowFixture is a cluster with a trash under the prefix "a".
type retainedRowFixture struct {
	*testing.T
	member *node.Node
	client namespace.Client
}

func runRetainedRowTest(t *testing.T, test func(retainedRowFixture)) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3, func(config *node.Config) {
			config.Balance.SplitRows, config.Balance.CheckInterval = retainedSplitRows, time.Second
		}).Nodes[0]
		f := retainedRowFixture{T: t, member: member, client: namespace.NewClient(member.Router)}
		trash := func() (core.Policies, core.PolicyVersion) {
			return core.Policies{{Prefix: "a", TrashAge: retainedRowLifetime}}, core.PolicyVersion{Sequence: 100}
		}
		require.NoError(t, f.client.InstallProtections(t.Context(), trash, "a"))
		time.Sleep(2 * time.Second) // The leader's first scan finds no row.
		test(f)
	})
}

func (f retainedRowFixture) trashVersion(path core.Path) {
	require.NoError(f, f.client.LinkFiles(f.Context(), []core.File{{Path: path}}))
	require.NoError(f, f.client.UnlinkPaths(f.Context(), []core.Path{path}))
}

func (f retainedRowFixture) listTrash() (paths []core.Path) {
	for cursor := (namespace.TrashCursor{}); ; {
		page, next, err := f.client.ListTrash(f.Context(), "a", cursor)
		require.NoError(f, err)
		for _, trashed := range page {
			paths = append(paths, trashed.File.Path)
		}
		if cursor = next; cursor == (namespace.TrashCursor{}) {
			return paths
		}
	}
}

// requireSettled returns the number of namespace shards, which must then neither split nor merge.
func (f retainedRowFixture) requireSettled() int {
	time.Sleep(15 * time.Second)
	descriptors := f.member.Router.Map().List(shard.Namespace)
	time.Sleep(15 * time.Second)
	require.Equal(f, descriptors, f.member.Router.Map().List(shard.Namespace))
	return len(descriptors)
}

func TestShardWithALargeTrashSplits(t *testing.T) {
	runRetainedRowTest(t, func(f retainedRowFixture) {
		var paths []core.Path
		for index := range retainedRowCount {
			paths = append(paths, core.Path(fmt.Sprint("a", index)))
			f.trashVersion(paths[index])
		}
		require.GreaterOrEqual(f, f.requireSettled(), retainedRowCount/retainedSplitRows)
		require.ElementsMatch(f, paths, f.listTrash(), "each entry is in exactly one shard")
		time.Sleep(retainedRowLifetime)
		require.Empty(f, f.listTrash())
		require.Equal(f, 1, f.requireSettled(), "the shards merge once the trash is empty")
	})
}

func TestShardWithManyKeyedResultsSplits(t *testing.T) {
	runRetainedRowTest(t, func(f retainedRowFixture) {
		for index := range retainedRowCount {
			// The results are in several partitions, and so not in the order of their paths.
			expires := core.NewTimestamp(time.Now().Add(time.Hour + time.Duration(index%5)*time.Minute))
			require.ErrorIs(f, f.member.Volume.Delete(f.Context(), volume.DeleteRequest{
				Path: core.Path(fmt.Sprint("b", index)), Idempotency: volume.Idempotency{Key: "key", Expires: expires},
			}), core.ErrNotFound)
		}
		require.GreaterOrEqual(f, f.requireSettled(), retainedRowCount/retainedSplitRows)
	})
}

func TestShardsSettleBesideAPathWithALargeTrash(t *testing.T) {
	runRetainedRowTest(t, func(f retainedRowFixture) {
		for range retainedRowCount {
			f.trashVersion("a1")
		}
		f.trashVersion("a2")
		require.Equal(f, 1, f.requireSettled())
	})
}
