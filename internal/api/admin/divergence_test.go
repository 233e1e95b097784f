package admin_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const (
	divergedCode = "replicas_diverged"
	// damagedPath is also the content of its file.
	damagedPath = "m"
)

// rowDamage changes the primary row of damagedPath in one kind of shard. A nil result deletes the row.
type rowDamage struct {
	kind   shard.Kind
	change func(t *testing.T, value []byte) []byte
}

var (
	missingLink = rowDamage{shard.Namespace, func(*testing.T, []byte) []byte { return nil }}
	damagedLink = rowDamage{shard.Namespace, func(t *testing.T, value []byte) []byte {
		var file core.File
		require.NoError(t, codec.Decode(value, &file))
		file.Fingerprint[31] ^= 1
		return codec.Encode(&file)
	}}
	wrongRefCount = rowDamage{shard.Index, func(t *testing.T, value []byte) []byte {
		var entry index.Entry
		require.NoError(t, codec.Decode(value, &entry))
		entry.RefCount--
		return codec.Encode(&entry)
	}}
)

func (d rowDamage) getKey() shard.Key {
	if d.kind == shard.Index {
		return index.EncodeKey(sha256.Sum256([]byte(damagedPath)))
	}
	return damagedPath
}

// saveDamagedPath returns once the file is in the checkpoints of all replicas.
func (f *fixture) saveDamagedPath() {
	f.saveFile(damagedPath, damagedPath)
	time.Sleep(2 * time.Minute)
}

func (f *fixture) describeShard(damage rowDamage) shard.Descriptor {
	descriptor, err := fsm.Describe(f.t.Context(), f.Nodes[0].Router, damage.kind, damage.getKey())
	require.NoError(f.t, err)
	return descriptor
}

// findVoter returns the index of a node, other than the first, that has a replica of the shard of damage.
func (f *fixture) findVoter(damage rowDamage) int {
	descriptor := f.describeShard(damage)
	return 1 + slices.IndexFunc(f.Nodes[1:], func(candidate *node.Node) bool {
		_, isMember := descriptor.FindReplica(candidate.ID())
		return isMember
	})
}

func (f *fixture) damageReplica(nodeIndex int, damage rowDamage) {
	f.StopNode(nodeIndex)
	db, err := database.Open(database.Config{
		FS: f.Disks[nodeIndex], Directory: "/data/metadata", Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, err)
	key := (&fsm.Row{Table: 1, Key: damage.getKey()}).AppendKey(nil, damage.kind)
	value, closer, err := db.Get(key)
	require.NoError(f.t, err)
	changed := damage.change(f.t, value)
	require.NoError(f.t, closer.Close())
	if changed == nil {
		require.NoError(f.t, db.Delete(key, pebble.Sync))
	} else {
		require.NoError(f.t, db.Set(key, changed, pebble.Sync))
	}
	require.NoError(f.t, db.Close())
	require.NoError(f.t, f.StartNode(nodeIndex))
	f.WaitUntilReady()
}

func (f *fixture) listFsckDivergences() []string {
	return fetchJSON[fsck.Report](f, "GET /v1/fsck").Problems[string(fsck.DivergedReplicas)].Examples
}

func (f *fixture) waitForDivergence(isExpected bool) {
	f.t.Helper()
	f.WaitUntil(func() error {
		if problem, exists := f.fetchProblems()[divergedCode]; exists != isExpected {
			return fmt.Errorf("the problem is %+v", problem)
		}
		return nil
	})
}

// captureLeader stores the latest leadership of the first shard of kind.
func captureLeader(kind shard.Kind, latest *atomic.Pointer[multiraft.Leader]) nodetest.Option {
	return func(config *node.Config) {
		config.Shard.Tasks = []multiraft.Task{func(_ context.Context, leader *multiraft.Leader) {
			if descriptor := leader.GetStatus().Descriptor; descriptor.Kind == kind && descriptor.Start == "" {
				latest.Store(leader)
			}
		}}
	}
}

func TestFsckFindsTheDamageOfOneReplica(t *testing.T) {
	for name, damage := range map[string]rowDamage{
		"damaged row": damagedLink, "missing row": missingLink, "wrong ref count": wrongRefCount,
	} {
		t.Run(name, func(t *testing.T) {
			var log bytes.Buffer
			logger := slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))
			runWithCluster(t, 3, func(t *testing.T, f *fixture) {
				f.saveDamagedPath()
				require.Empty(t, fetchJSON[fsck.Report](f, "GET /v1/fsck").Problems)
				f.damageReplica(2, damage)
				name, nodeID := fmt.Sprintf("%s shard %s", damage.kind, f.describeShard(damage).ID), f.Nodes[2].ID()
				require.Equal(t, []string{fmt.Sprintf("%s differs from the majority on nodes [%s]", name, nodeID)},
					f.listFsckDivergences())
				require.Equal(t,
					fmt.Sprintf("%s differs from the majority of its replicas on host host-2 (node %s)", name, nodeID),
					f.fetchProblems()[divergedCode].Message)
			}, func(config *node.Config) { config.Logger = logger })
			require.Contains(t, log.String(), fsck.DivergenceMessage)
		})
	}
}

func TestStatusNamesNoMinorityIfAllReplicasDiffer(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveDamagedPath()
		f.damageReplica(1, damagedLink)
		f.damageReplica(2, missingLink)
		require.Contains(t, f.listFsckDivergences()[0], "no majority agrees")
		problem := f.fetchProblems()[divergedCode]
		require.Contains(t, problem.Message, "host-0")
		require.Contains(t, problem.Action, "remove no node")
	})
}

func TestAuditFindsADivergenceThatSurvivesRestarts(t *testing.T) {
	const auditInterval = 10 * time.Minute
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveDamagedPath()
		f.damageReplica(2, damagedLink)
		time.Sleep(auditInterval + 20*time.Second)
		expected := f.fetchProblems()[divergedCode]
		require.Contains(t, expected.Message, "host-2")

		f.StopNode(2) // The agreement of the others must not clear the report.
		for nodeIndex := range 2 {
			f.StopNode(nodeIndex)
			require.NoError(t, f.StartNode(nodeIndex))
		}
		require.NoError(t, f.StartNode(2))
		f.WaitUntilReady()
		f.StopNode(2)
		time.Sleep(time.Minute)
		require.Equal(t, expected, f.fetchProblems()[divergedCode])
	}, func(config *node.Config) { config.Maintenance.AuditInterval = auditInterval })
}

func TestReplicasAreComparedSoonAfterAFinalization(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveDamagedPath()
		f.damageReplica(2, missingLink)
		require.Empty(t, f.listFsckDivergences())
		f.RaiseVersion()
		time.Sleep(5*time.Minute + 30*time.Second)
		require.Contains(t, f.fetchProblems(), divergedCode)
	}, nodetest.WithVersion(core.Version4))
}

func TestDivergenceFollowsItsKeysThroughASplit(t *testing.T) {
	var leader atomic.Pointer[multiraft.Leader]
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveDamagedPath()
		f.damageReplica(2, damagedLink)
		require.Len(t, f.listFsckDivergences(), 1)
		left := f.describeShard(damagedLink).ID
		require.NoError(t, leader.Load().Split(t.Context(), "c"))
		right := f.describeShard(damagedLink).ID
		require.NotEqual(t, left, right)
		f.WaitUntil(func() error {
			problem, exists := f.fetchProblems()[divergedCode]
			require.True(t, exists)
			if !strings.Contains(problem.Message, right.String()) {
				return errors.New(problem.Message)
			}
			return nil
		})
	}, captureLeader(shard.Namespace, &leader))
}

func TestStoppingTheMinorityNodeRestoresTheShard(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 8} {
		t.Run(fmt.Sprint(nodeCount, " hosts"), func(t *testing.T) { runMinorityReplacement(t, nodeCount) })
	}
}

func runMinorityReplacement(t *testing.T, nodeCount int) {
	var leader atomic.Pointer[multiraft.Leader]
	runWithCluster(t, nodeCount, func(t *testing.T, f *fixture) {
		f.saveDamagedPath()
		damaged := f.findVoter(missingLink)
		f.damageReplica(damaged, missingLink)
		require.Len(t, f.listFsckDivergences(), 1)
		// A new replica copies the leader, so the remedy must also hold for a leader that differs.
		nodeID := f.Nodes[damaged].ID()
		f.WaitUntil(func() error {
			if current := leader.Load(); current.GetStatus().Leader != nodeID {
				current.TransferLeadership(nodeID)
				return errors.New("the damaged replica does not lead")
			}
			return nil
		})
		f.StopNode(damaged)
		if nodeCount == 3 {
			f.AddNode()
		}
		f.waitForDivergence(false)

		require.NoError(t, f.StartNode(damaged))
		f.WaitUntilReady()
		f.WaitUntil(func() error {
			report := fetchJSON[fsck.Report](f, "GET /v1/fsck")
			require.NotContains(t, report.Problems, string(fsck.DivergedReplicas))
			require.EqualValues(t, 1, report.LinkCount)
			if !report.Converged {
				return fmt.Errorf("%v", report.Problems)
			}
			return nil
		})
	}, captureLeader(shard.Namespace, &leader))
}
