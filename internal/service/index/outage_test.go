package index

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// outageFixture is one shard of a cluster whose three zones have the nodes 1 to 4, 5 to 8 and 9 to 12.
type outageFixture struct {
	tb    testing.TB
	shard *fsm.Standalone
}

var firstZone = []core.NodeID{1, 2, 3, 4}

func newOutageFixture(tb testing.TB) *outageFixture {
	db, err := database.Open(database.Config{
		FS: vfs.NewMem(), Directory: "/db", Logger: slog.New(slog.DiscardHandler), OnFatal: func(err error) {
			tb.Error(err)
		},
	})
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, db.Close()) })
	var members []core.Member
	for number := range 12 {
		members = append(members, core.Member{
			ID: core.NodeID(number + 1), Host: fmt.Sprint(number), Zone: fmt.Sprint(number / 4), Role: core.Active,
		})
	}
	topology := redundancy.NewTopology(members, 1<<20)
	machine := NewMachine(MachineConfig{GetTopology: func() *redundancy.Topology { return topology }}).Machine
	return &outageFixture{tb, fsm.NewStandalone(db, machine)}
}

func newLocations(nodes ...core.NodeID) (locations []core.Location) {
	for _, node := range nodes {
		locations = append(locations, core.Location{Node: node, Blob: core.NewID[core.BlobID]()})
	}
	return locations
}

func newCommandHeader(fingerprint core.Fingerprint) fsm.Header {
	return fsm.Header{Key: EncodeKey(fingerprint), ID: core.NewID[core.CommandID](), Epoch: 1}
}

func (f *outageFixture) commitReplicas(fingerprint core.Fingerprint, nodes ...core.NodeID) []core.Location {
	request := &commitRequest{Size: 1 << 20, Replicas: newLocations(nodes...)}
	_, err := commitCommand.CallStandalone(f.shard, newCommandHeader(fingerprint), request)
	require.NoError(f.tb, err)
	return request.Replicas
}

func (f *outageFixture) addCodedEntry(fingerprint core.Fingerprint, nodes ...core.NodeID) {
	_, err := relistCommand.CallStandalone(f.shard, newCommandHeader(fingerprint), &relistRequest{
		ExpectedReplicas: f.commitReplicas(fingerprint, 5, 9), IsFinal: true,
		Encoding: &core.Encoding{Scheme: core.Scheme{DataCount: 4, ParityCount: 2}, Fragments: newLocations(nodes...)},
	})
	require.NoError(f.tb, err)
}

// addSpreadEntries adds entries with two fragments in each zone, and marks the shard as classified.
func (f *outageFixture) addSpreadEntries(count int) {
	for number := range count {
		fingerprint := sha256.Sum256(fmt.Append(nil, number))
		first, second := core.NodeID(number%4), core.NodeID((number+1+number/4%3)%4)
		f.addCodedEntry(fingerprint, 1+first, 1+second, 5+first, 5+second, 9+first, 9+second)
	}
	_, err := markClassifiedCommand.CallStandalone(f.shard, fsm.Header{}, new(shard.Key))
	require.NoError(f.tb, err)
}

func (f *outageFixture) evaluateOutage(outage Outage) (effect OutageEffect, pageCount int) {
	for start := shard.Key(""); pageCount == 0 || start != ""; pageCount++ {
		page, err := outageQuery.CallStandalone(f.shard, fsm.Header{Key: start}, &outage)
		require.NoError(f.tb, err)
		effect.Unreadable = append(effect.Unreadable, page.Effect.Unreadable...)
		effect.ReadEntryCount += page.Effect.ReadEntryCount
		start = page.End
	}
	return effect, pageCount
}

func (f *outageFixture) listUnreadable(stopping ...core.NodeID) []core.Fingerprint {
	effect, _ := f.evaluateOutage(Outage{Stopping: stopping})
	return effect.Unreadable
}

func TestOutageReadsOnlyTheEntriesAtRisk(t *testing.T) {
	f := newOutageFixture(t)
	f.addSpreadEntries(outagePageRowCount / 2)
	effect, pageCount := f.evaluateOutage(Outage{Stopping: firstZone[:2]})
	require.Zero(t, effect)
	require.Equal(t, 1, pageCount)
	effect, pageCount = f.evaluateOutage(Outage{Stopping: firstZone})
	require.Zero(t, effect)
	require.Greater(t, pageCount, 1)

	confined := core.Fingerprint{0xff, 0xff, 0xff}
	f.addCodedEntry(confined, 1, 2, 3, 5, 6, 9)
	effect, _ = f.evaluateOutage(Outage{Stopping: firstZone})
	require.Equal(t, OutageEffect{Unreadable: []core.Fingerprint{confined}, ReadEntryCount: 1}, effect)
	effect, _ = f.evaluateOutage(Outage{Stopping: []core.NodeID{1, 2}, Unavailable: []core.NodeID{5}})
	require.NotEmpty(t, effect.Unreadable)
}

func TestOutageFindsReplicasThatTheirClassOverrates(t *testing.T) {
	f, fingerprint := newOutageFixture(t), core.Fingerprint{1}
	f.addSpreadEntries(4)
	f.commitReplicas(fingerprint, 1, 5)
	require.Empty(t, f.listUnreadable(1))
	require.Empty(t, f.listUnreadable(firstZone...))
	require.Equal(t, []core.Fingerprint{fingerprint}, f.listUnreadable(1, 5))

	// A concurrent upload to the same hosts gives the entry the class of four replicas.
	f.commitReplicas(fingerprint, 1, 5)
	require.Empty(t, f.listUnreadable(1))
	require.Equal(t, []core.Fingerprint{fingerprint}, f.listUnreadable(1, 5))
}

func TestOutageDistrustsAnEntryWithAQueuedRepair(t *testing.T) {
	f, fingerprint := newOutageFixture(t), core.Fingerprint{1}
	f.addSpreadEntries(4)
	f.commitReplicas(fingerprint, 1, 5)
	_, err := requestRepairCommand.CallStandalone(f.shard, newCommandHeader(fingerprint), new(core.CommandID))
	require.NoError(t, err)
	require.Equal(t, []core.Fingerprint{fingerprint}, f.listUnreadable(1))
	require.Empty(t, f.listUnreadable(2))
	effect, _ := f.evaluateOutage(Outage{Unavailable: []core.NodeID{1}})
	require.Empty(t, effect.Unreadable)
}

func TestOutageFindsEntriesOfFormat1(t *testing.T) {
	f, fingerprint := newOutageFixture(t), core.Fingerprint{1}
	f.shard.LeaderEpoch = 0
	request := &addRefRequest{Ref: core.NewID[core.RefID](), Size: 1, Replicas: newLocations(1, 5)}
	_, err := addRefCommand.CallStandalone(f.shard, newCommandHeader(fingerprint), request)
	require.NoError(t, err)
	require.Empty(t, ListClasses(f.shard.NewReader()))
	require.Empty(t, f.listUnreadable(1))
	require.Equal(t, []core.Fingerprint{fingerprint}, f.listUnreadable(1, 5))
}

// BenchmarkOutage evaluates a shard of 100,000 entries, which has 200,000 blobs in each zone.
func BenchmarkOutage(b *testing.B) {
	f := newOutageFixture(b)
	f.addSpreadEntries(100_000)
	for _, nodeCount := range []int{2, len(firstZone)} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			for b.Loop() {
				require.Empty(b, f.listUnreadable(firstZone[:nodeCount]...))
			}
		})
	}
}
