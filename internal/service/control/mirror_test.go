package control

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func openTestMirror(t testing.TB, disk vfs.FS) *Mirror {
	db, err := database.Open(database.Config{FS: disk, Directory: "/db", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	mirror, err := OpenMirror(db, new(routing.Map), time.Now)
	require.NoError(t, err)
	return mirror
}

func makeRuleRecord(version uint64, prefix string) record {
	return record{
		Name: policyPrefix + prefix, Version: version, Policy: &core.Policy{
			Prefix: core.Path(prefix), MaxAge: time.Duration(version),
		},
	}
}

func writeRecords(t testing.TB, mirror *Mirror, lineage uint64, records ...record) {
	require.NoError(t, mirror.applyRecords(t.Context(),
		cursor{Lineage: lineage, Version: records[len(records)-1].Version}, records))
}

func syncMirror(t *testing.T, target, source *Mirror) (pageCount, recordCount int) {
	require.NoError(t, target.fetchChanges(t.Context(), func(since cursor) (changes, error) {
		page := source.view.Load().readChanges(since)
		pageCount, recordCount = pageCount+1, recordCount+len(page.Records)
		return page, nil
	}))
	return pageCount, recordCount
}

func TestMirrorSyncsInPagesAndThenIncrementally(t *testing.T) {
	disk := vfs.NewCrashableMem()
	source, target := openTestMirror(t, vfs.NewMem()), openTestMirror(t, disk)
	var records []record
	for version := range uint64(3000) {
		records = append(records, makeRuleRecord(version+1, fmt.Sprint(version, strings.Repeat("x", 1000))))
	}
	writeRecords(t, source, 0, records...)
	pageCount, _ := syncMirror(t, target, source)
	require.Greater(t, pageCount, 1)

	target = openTestMirror(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	writeRecords(t, source, 0, record{Name: records[7].Name, Version: 3001}, makeRuleRecord(3002, "new"))
	_, recordCount := syncMirror(t, target, source)
	require.Equal(t, 2, recordCount)
	require.Equal(t, source.ListPolicies(), target.ListPolicies())
	require.NotContains(t, target.ListPolicies(), *records[7].Policy)
}

func TestMirrorFollowsAForcedRecoveryThatReusesVersions(t *testing.T) {
	disk := vfs.NewCrashableMem()
	recovered, ahead := openTestMirror(t, vfs.NewMem()), openTestMirror(t, disk)
	writeRecords(t, ahead, 0, makeRuleRecord(1, "common"), makeRuleRecord(5, "lost"))
	writeRecords(t, recovered, 1, makeRuleRecord(1, "common"), makeRuleRecord(2, "later"))
	expected := recovered.ListPolicies()
	syncMirror(t, recovered, ahead)
	syncMirror(t, ahead, recovered)
	writeRecords(t, ahead, 0, makeRuleRecord(6, "delayed"))
	for _, mirror := range []*Mirror{recovered, ahead, openTestMirror(t, disk.CrashClone(vfs.CrashCloneCfg{}))} {
		require.Equal(t, expected, mirror.ListPolicies())
		require.Nil(t, mirror.getRecord(policyPrefix+"lost").Policy)
	}
}

func TestLocalSuspensionIsDurableUntilTheLossIsRecorded(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, openTestMirror(t, disk).DeclareLost([]core.NodeID{7}))
	mirror := openTestMirror(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.True(t, mirror.isReclaimSuspended())
	writeRecords(t, mirror, 0, record{
		Name: formatMemberName(7), Version: 1, Member: &core.Member{ID: 7}, Departure: declaredLost,
	})
	require.False(t, mirror.isReclaimSuspended())
}

func TestDeclareLostAddsToUnrecordedLosses(t *testing.T) {
	disk := vfs.NewCrashableMem()
	mirror := openTestMirror(t, disk)
	for _, lost := range [][]core.NodeID{{7, 8}, {8}, {9}} {
		require.NoError(t, mirror.DeclareLost(lost))
	}
	mirror = openTestMirror(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, []core.NodeID{7, 8, 9}, mirror.ListUnrecordedLosses())
	require.NoError(t, mirror.ClearLosses([]core.NodeID{7, 8, 9}))
	require.False(t, mirror.isReclaimSuspended())
}

// BenchmarkMirrorUpdate measures the CPU time of one directory change at the design target.
func BenchmarkMirrorUpdate(b *testing.B) {
	const nodeCount, shardCount = 1000, 8000
	mirror := openTestMirror(b, vfs.NewMem())
	var records []record
	for id := range core.NodeID(nodeCount) {
		records = append(records, record{
			Name: formatMemberName(id), Version: uint64(len(records) + 1), Member: &core.Member{ID: id},
		})
	}
	for index := range shardCount {
		descriptor := shard.Descriptor{
			Kind: shard.Index, Start: shard.Key(fmt.Sprintf("%032d", index)),
			End: shard.Key(fmt.Sprintf("%032d", index+1)), Replicas: make([]shard.Replica, 5),
		}
		records = append(records, record{
			Name: formatShardName(shard.Index, descriptor.Start), Version: uint64(len(records) + 1),
			Shard: &DirectoryEntry{Descriptor: descriptor},
		})
	}
	writeRecords(b, mirror, 0, records...)
	for changed := records[len(records)-1]; b.Loop(); {
		changed.Version++
		writeRecords(b, mirror, 0, changed)
	}
}
