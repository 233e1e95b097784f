package admin_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// noReuseFS creates each write-ahead log anew, because errorfs injects nothing into a reused file.
type noReuseFS struct{ vfs.FS }

func (fs noReuseFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Remove(oldName); err != nil {
		return nil, err
	}
	return fs.Create(newName, category)
}

// The node leads no shard, and no control record changes, so nothing else makes its heartbeats wait for the disk.
func TestVoterWithAHungDataDirectoryIsNotReliedOn(t *testing.T) {
	var isHung atomic.Bool
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		hung, stopping := f.Nodes[2], f.Nodes[1].ID()
		hung.Shards.Drain(t.Context())
		time.Sleep(2 * time.Minute)
		require.True(t, f.checkStop(stopping).IsOK)

		isHung.Store(true)
		defer isHung.Store(false)
		time.Sleep(35 * time.Second)
		require.NotEmpty(t, f.checkStop(stopping).UnavailableShards)
		status := fetchJSON[schema.Status](f, "GET /v1/status")
		require.False(t, status.Healthy)
		require.Zero(t, status.ToleratedHostFailures)
		require.ErrorContains(t, hung.CheckReady(t.Context()), "--data")

		isHung.Store(false)
		time.Sleep(10 * time.Second)
		require.NoError(t, hung.CheckReady(t.Context()))
		require.True(t, f.checkStop(stopping).IsOK)
	}, hangSyncs(&isHung, "host-2"))
}

// hangSyncs blocks each fsync on hosts while isHung is set.
func hangSyncs(isHung *atomic.Bool, hosts ...string) nodetest.Option {
	delaySyncs := errorfs.InjectorFunc(func(op errorfs.Op) error {
		for (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && isHung.Load() {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	return func(config *node.Config) {
		if slices.Contains(hosts, config.Host) {
			config.FS = noReuseFS{errorfs.Wrap(config.FS, delaySyncs)}
		}
	}
}

// Control has no quorum, so it cannot record the two nodes as suspect.
func TestMajorityWithHungDataDirectoriesIsNotReliedOn(t *testing.T) {
	var isHung atomic.Bool
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		time.Sleep(2 * time.Minute)
		isHung.Store(true)
		defer isHung.Store(false)
		time.Sleep(35 * time.Second)
		require.NotEmpty(t, f.checkStop(f.Nodes[0].ID()).UnavailableShards)
		require.Zero(t, fetchJSON[schema.Status](f, "GET /v1/status").ToleratedHostFailures)
	}, hangSyncs(&isHung, "host-1", "host-2"))
}

// In about one cluster of ten, the bug does not show.
func TestIdleShardOfALeaderWithAHungDataDirectoryIsReportedAvailable(t *testing.T) {
	var violation error
	for attempt := 0; attempt < 12 && violation == nil; attempt++ {
		violation = checkStatusBesideHungLeader(t)
	}
	knownbug.Expect(t, violation)
}

// checkStatusBesideHungLeader returns the message of shards_unavailable, if the status reports that.
func checkStatusBesideHungLeader(t *testing.T) (violation error) {
	var isHung [3]atomic.Bool
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveFile("a", "a")
		time.Sleep(time.Minute)
		leadsNamespace := func(member *node.Node) bool {
			return slices.ContainsFunc(member.Shards.ListStatuses(), func(status multiraft.Status) bool {
				return status.IsLeader && status.Descriptor.Kind == shard.Namespace
			})
		}
		leader := slices.IndexFunc(f.Nodes, leadsNamespace)
		if leader == 0 { // The fixture sends its requests to the first node.
			f.Nodes[0].Shards.Drain(t.Context())
			time.Sleep(time.Minute)
			leader = slices.IndexFunc(f.Nodes, leadsNamespace)
		}
		isHung[leader].Store(true)
		defer isHung[leader].Store(false)
		time.Sleep(time.Minute)
		for _, problem := range fetchJSON[schema.Status](f, "GET /v1/status").Problems {
			if problem.Code == "shards_unavailable" {
				violation = errors.New(problem.Message)
			}
		}
	}, hangSyncs(&isHung[1], "host-1"), hangSyncs(&isHung[2], "host-2"))
	return violation
}
