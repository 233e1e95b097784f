package retention_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func keepPaths(t *testing.T, through *node.Node, paths ...core.Path) {
	for _, outcome := range through.Volume.KeepAll(t.Context(), paths) {
		require.NoError(t, outcome.Err)
	}
}

func statPath(t *testing.T, through *node.Node, path core.Path) core.File {
	file, err := through.Volume.Stat(volume.KeepLastRead(t.Context()), path)
	require.NoError(t, err)
	return file
}

func TestKeepAllDescribesEachPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		saveInOrder(t, member, "b")
		outcomes := member.Volume.KeepAll(t.Context(), []core.Path{"c", "", "b", core.HiddenPrefix + "b", "b"})
		require.ErrorIs(t, outcomes[0].Err, core.ErrNotFound)
		require.ErrorIs(t, outcomes[1].Err, core.ErrInvalidPath)
		require.ErrorIs(t, outcomes[3].Err, core.ErrInvalidPath)
		file := statPath(t, member, "b")
		expected := volume.KeepOutcome{Fingerprint: file.Fingerprint, Size: 1}
		require.Equal(t, []volume.KeepOutcome{expected, expected}, []volume.KeepOutcome{outcomes[2], outcomes[4]})
		require.WithinDuration(t, time.Now().Add(4*time.Hour), file.KeptUntil.Time(), time.Second)
	})
}

func TestKeptFilesOutliveEveryRuleForTheStatedTime(t *testing.T) {
	for _, rule := range []core.Policy{
		{MaxAge: time.Second}, {MaxAge: time.Second, IsSinceRead: true}, {MaxAge: time.Second, KeepLastCount: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			member := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = 16 }).Nodes[1]
			setRule(t, member, core.Policy{MaxAge: time.Hour, KeepReportedAge: time.Minute})
			saveInOrder(t, member, "checked", "overwritten", "unused")
			require.NoError(t, savePath(t.Context(), member, volume.Target{Path: "uploaded", IsKept: true}))
			keepPaths(t, member, "checked", "overwritten")
			saveInOrder(t, member, "overwritten")
			savePaths(t, member, "z/", 40) // The namespace splits.
			saveInOrder(t, member, "zz")
			setRule(t, member, rule)
			time.Sleep(time.Minute)
			require.Subset(t, listPaths(t, member, ""), []core.Path{"checked", "overwritten", "uploaded"})
			require.Zero(t, countPaths(t, member, "unused"))
			time.Sleep(30 * time.Second)
			require.NotSubset(t, listPaths(t, member, ""), []core.Path{"checked"})
			require.Zero(t, countPaths(t, member, "overwritten")+countPaths(t, member, "uploaded"))
		})
	}
}

func TestKeepAllWritesOnlyIfTheStatedTimeIsNotCovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, offsets := startWithClockOffsets(t, 3)
		member := cluster.Nodes[2]
		setRule(t, member, core.Policy{MaxAge: time.Hour, KeepReportedAge: time.Minute})
		require.NoError(t, savePath(t.Context(), member, volume.Target{Path: "file", IsKept: true}))
		offsets[2].Store(-int64(time.Hour))
		time.Sleep(19 * time.Second)
		keepPaths(t, member, "file")
		require.Zero(t, statPath(t, member, "file").LastRead)
		time.Sleep(2 * time.Second)
		keepPaths(t, member, "file")
		require.WithinDuration(t, time.Now().Add(80*time.Second), statPath(t, member, "file").KeptUntil.Time(), time.Second)
	})
}

func TestExistenceCheckIsARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		setRule(t, member, core.Policy{MaxAge: time.Minute, IsSinceRead: true})
		require.NoError(t, savePath(t.Context(), member, volume.Target{Path: "file", IsKept: true}))
		time.Sleep(10 * time.Second)
		keepPaths(t, member, "file")
		require.WithinDuration(t, time.Now(), statPath(t, member, "file").LastRead.Time(), time.Second)
	})
}

func TestShardRefusesRetentionButNotAClientTheDeleteOfAKeptFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		require.NoError(t, savePath(t.Context(), member, volume.Target{Path: "file", IsKept: true}))
		isUnused := core.Precondition{MaxLastUse: core.NewTimestamp(time.Now().Add(time.Hour))}
		err := member.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "file", Precondition: isUnused})
		require.ErrorIs(t, err, core.ErrPrecondition)
		require.NoError(t, member.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "file"}))
	})
}

func TestKeepAllRequiresVersion5(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3, nodetest.WithVersion(core.Version4)).Nodes[1]
		require.NoError(t, savePath(t.Context(), member, volume.Target{Path: "file", IsKept: true}))
		require.Zero(t, statPath(t, member, "file").KeptUntil)
		require.ErrorIs(t, member.Volume.KeepAll(t.Context(), []core.Path{"file"})[0].Err, core.ErrVersionInactive)
	})
}
