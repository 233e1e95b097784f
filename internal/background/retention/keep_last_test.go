package retention_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/retention"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// saveInOrder gives each of paths a later time than the one before.
func saveInOrder(t *testing.T, through *node.Node, paths ...core.Path) {
	for _, path := range paths {
		require.NoError(t, savePath(t.Context(), through, volume.Target{Path: path}))
		time.Sleep(10 * time.Millisecond)
	}
}

func listPaths(t *testing.T, through *node.Node, prefix core.Path) (paths []core.Path) {
	listing, err := through.Volume.List(t.Context(), core.ListRequest{Prefix: prefix})
	require.NoError(t, err)
	for _, file := range listing.Files {
		paths = append(paths, file.Path)
	}
	return paths
}

// previewRule returns what rule, if it were set now, would delete once delay has passed.
func previewRule(t *testing.T, through *node.Node, rule core.Policy, delay time.Duration) (paths []core.Path) {
	require.NoError(t, through.Mirror.Refresh(t.Context()))
	now := core.NewTimestamp(time.Now())
	scan := retention.Scan{
		Namespace: namespace.NewClient(through.Router), Policies: through.Mirror.ListPolicies(),
		Rule: through.Mirror.PreviewPolicy(control.RetentionPart, rule, now), Now: now.Add(delay),
	}
	for files, err := range scan.FindExpired(t.Context(), "", "") {
		require.NoError(t, err)
		for _, file := range files {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func TestRemovalOfNestedRuleTreatsUnrecordedReadsAsRecent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		// Each nested rule leaves a read unrecorded: by its kind, by its resolution, or because it is set later.
		nested := map[core.Path]core.Policy{
			"kind/":       {Prefix: "kind/a/", MaxAge: time.Hour},
			"resolution/": {Prefix: "resolution/a/", MaxAge: time.Hour, IsSinceRead: true},
			"replaced/":   {Prefix: "replaced/a/", MaxAge: time.Hour},
		}
		for prefix, rule := range nested {
			setRule(t, member, core.Policy{Prefix: prefix, MaxAge: 20 * time.Second, IsSinceRead: true})
			setRule(t, member, rule)
			saveInOrder(t, member, rule.Prefix+"file")
		}
		time.Sleep(30 * time.Second)
		for _, rule := range nested {
			readPath(t, member, rule.Prefix+"file")
		}
		setRule(t, member, core.Policy{Prefix: "replaced/a/", MaxAge: 20 * time.Second, IsSinceRead: true})
		for _, rule := range nested {
			setRule(t, member, core.Policy{Prefix: rule.Prefix})
		}
		time.Sleep(19 * time.Second)
		require.Len(t, listPaths(t, member, ""), len(nested))
		time.Sleep(15 * time.Second)
		require.Empty(t, listPaths(t, member, ""))
	})
}

func TestOverwriteKeepsAPathAndDisplacesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		saveInOrder(t, member, "1/app", "2/app", "3/app", "4/app", "2/app", "1/app", "1/app", "a", "ab", "b", "a")
		setRule(t, member, core.Policy{MaxAge: time.Second, KeepLastCount: 1})
		time.Sleep(20 * time.Second)
		require.Equal(t, []core.Path{"1/app", "2/app", "4/app", "a", "b"}, listPaths(t, member, ""))
	})
}

func TestKeepLastDoesNotCountTheMarkerOfItsPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		saveInOrder(t, member, "nightly/1", "nightly/2", "nightly/")
		setRule(t, member, core.Policy{Prefix: "nightly/", MaxAge: time.Second, KeepLastCount: 1})
		time.Sleep(15 * time.Second)
		require.Equal(t, []core.Path{"nightly/", "nightly/2"}, listPaths(t, member, ""))
	})
}

func TestDirectoryStaysOrGoesWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		saveInOrder(t, member, "1/app", "2/app", "1/report", "3/app")
		time.Sleep(time.Minute)
		saveInOrder(t, member, "2/report", "4/app", "3/report")
		rule := core.Policy{MaxAge: 50 * time.Second, KeepLastCount: 1}
		require.Equal(t, []core.Path{"1/app", "1/report"}, previewRule(t, member, rule, 0))
		setRule(t, member, rule)
		time.Sleep(45 * time.Second)
		require.Equal(t, []core.Path{"2/app", "2/report", "3/app", "3/report", "4/app"}, listPaths(t, member, ""))
		time.Sleep(15 * time.Second)
		require.Equal(t, []core.Path{"3/app", "3/report", "4/app"}, listPaths(t, member, ""))
	})
}

// The restores have the times that a node of core.Version4 sends.
func TestRowsOfVersion4OnlyKeepMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, nodetest.WithVersion(core.Version4))
		member, start := cluster.Nodes[1], core.NewTimestamp(time.Now())
		saveInOrder(t, member, "1/app", "2/app", "3/app", "2/app")
		for _, restored := range []volume.Target{
			{Path: "backup/app", Modified: core.NewTimestamp(time.Now()) - 1},
			{Path: "old/app", Modified: start - 100, Created: start - 200},
			{Path: "trash/app", Modified: core.NewTimestamp(time.Now()) - 1, FallbackTrashAge: time.Hour},
		} {
			require.NoError(t, savePath(t.Context(), member, restored))
		}
		saveInOrder(t, member, "aged", "backup/report")
		setRule(t, member, core.Policy{MaxAge: time.Second, KeepLastCount: 1})
		setRule(t, member, core.Policy{Prefix: "aged", MaxAge: time.Second})
		time.Sleep(time.Minute)
		kept := []core.Path{"2/app", "3/app", "backup/app", "backup/report", "old/app", "trash/app"}
		require.Equal(t, append([]core.Path{"1/app"}, kept...), listPaths(t, member, ""), "only ages apply at version 4")

		cluster.RaiseVersion()
		saveInOrder(t, member, "backup/app")
		time.Sleep(15 * time.Second)
		require.Equal(t, kept, listPaths(t, member, ""))
		saveInOrder(t, member, "4/app")
		time.Sleep(15 * time.Second)
		require.Equal(t, []core.Path{"4/app"}, listPaths(t, member, ""))
	})
}

func TestPausedRuleDeletesNothingAndStillOverridesItsParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		for _, prefix := range []core.Path{"a/", "a/b/", "c/"} {
			setRule(t, member, core.Policy{Prefix: prefix, MaxAge: 10 * time.Second})
			saveInOrder(t, member, prefix+"file")
		}
		requirePaths := func(expected ...core.Path) {
			time.Sleep(30 * time.Second)
			require.Equal(t, expected, listPaths(t, member, ""))
		}
		require.NoError(t, member.Control.SetRulePause(t.Context(), "a/b/c", true))
		setRule(t, member, core.Policy{Prefix: "a/b/", MaxAge: time.Second})
		requirePaths("a/b/file", "a/file")
		setRule(t, member, core.Policy{Prefix: "a/"})
		setRule(t, member, core.Policy{Prefix: "a/", MaxAge: time.Second})
		requirePaths("a/b/file")
		require.NoError(t, member.Control.SetRulePause(t.Context(), "a/b/c", false))
		requirePaths("a/b/file")
		require.NoError(t, member.Control.SetRulePause(t.Context(), "a", false))
		requirePaths()
	})
}

func TestRestoredFileExpiresOneAgeAfterItsRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		saveInOrder(t, member, "expired") // makes the scan read the block
		time.Sleep(20 * time.Second)
		require.NoError(t, savePath(t.Context(), member, volume.Target{Path: "file", Modified: 1}))
		setRule(t, member, core.Policy{MaxAge: 20 * time.Second})
		time.Sleep(19 * time.Second)
		require.Equal(t, 1, countPaths(t, member, ""))
		time.Sleep(7 * time.Second)
		require.Zero(t, countPaths(t, member, ""))
	})
}

func TestReadCountsAlthoughItsNodeCrashesAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		member, reader := cluster.Nodes[1], cluster.Nodes[2]
		setRule(t, member, core.Policy{MaxAge: time.Minute, IsSinceRead: true})
		saveInOrder(t, member, "file")
		time.Sleep(25 * time.Second)
		readPath(t, reader, "file")
		cluster.StopNode(2)
		time.Sleep(59 * time.Second)
		require.Equal(t, 1, countPaths(t, member, ""))
	})
}

// Only build 3 was created after build 2, so --keep-last 2 must keep build 2.
func TestPartlyDeletedDirectoryDisplacesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		deletePath := func(path core.Path) {
			require.NoError(t, member.Volume.Delete(t.Context(), volume.DeleteRequest{Path: path}))
			time.Sleep(10 * time.Millisecond)
		}
		setRule(t, member, core.Policy{Prefix: "ci/", MaxAge: 30 * time.Second, KeepLastCount: 2})
		saveInOrder(t, member, "ci/1/bin/a", "ci/2/bin/a", "ci/3/bin/a", "ci/1/report")
		deletePath("ci/1/bin/a")
		saveInOrder(t, member, "ci/1/second-report")
		deletePath("ci/1/report")
		time.Sleep(3 * time.Minute)
		require.Equal(t, 3, countPaths(t, member, "ci/"))

		deletePath("ci/1/second-report")
		saveInOrder(t, member, "ci/1/bin/a")
		time.Sleep(time.Minute)
		require.Zero(t, countPaths(t, member, "ci/2/"), "a directory that is saved again counts as new")
		require.Equal(t, 2, countPaths(t, member, "ci/"))
	})
}

func TestDirectoryPartlyDeletedBeforeItsRuleDisplacesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		saveInOrder(t, member, "ci/1/bin/a", "ci/2/bin/a", "ci/3/bin/a", "ci/1/report")
		require.NoError(t, member.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "ci/1/bin/a"}))
		time.Sleep(10 * time.Minute)
		setRule(t, member, core.Policy{Prefix: "ci/", MaxAge: 30 * time.Second, KeepLastCount: 2})
		time.Sleep(time.Minute)
		require.Equal(t, []core.Path{"ci/1/report", "ci/2/bin/a", "ci/3/bin/a"}, listPaths(t, member, "ci/"))
		saveInOrder(t, member, "ci/4/bin/a")
		time.Sleep(time.Minute)
		require.Equal(t, []core.Path{"ci/1/report", "ci/3/bin/a", "ci/4/bin/a"}, listPaths(t, member, "ci/"))
	})
}
