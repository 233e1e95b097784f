package node_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// commitNow commits sealed under the current epoch, as after a seal that has only just finished.
func commitNow(t *testing.T, through *node.Node, sealed core.Content) index.CommitOutcome {
	ref := index.Ref{Fingerprint: sealed.Fingerprint, ID: core.NewID[core.RefID](), Path: "late"}
	ref.Epoch = through.Endpoint.Epochs().Now()
	outcome, err := index.NewClient(through.Router).Commit(t.Context(), index.Acquisition{Ref: ref, Sealed: sealed})
	require.NoError(t, err)
	return outcome
}

func requireUnlisted(t *testing.T, through *node.Node, removed core.NodeID, data []byte) {
	t.Helper()
	entry, err := index.NewClient(through.Router).Lookup(t.Context(), sha256.Sum256(data))
	require.NoError(t, err)
	require.Len(t, entry.Replicas, 2)
	require.NotContains(t, []core.NodeID{entry.Replicas[0].Node, entry.Replicas[1].Node}, removed)
}

func TestBlobSealedAfterTheRemovalOfItsNodeIsNeverListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4, func(config *node.Config) {
			config.DeadTimeout, config.Balance.SplitRows = 10*time.Second, 8
		})
		staying, paused := cluster.Nodes[0], cluster.Nodes[3].ID()
		cluster.Network.Pause(cluster.Addresses[3])
		cluster.WaitUntil(func() error { return staying.RemoveMember(t.Context(), paused) })
		shardCount := len(staying.Router.Map().List(shard.Index))
		saveFiles(t, staying, "a")
		saveFiles(t, staying, "b")
		time.Sleep(30 * time.Second)
		require.Greater(t, len(staying.Router.Map().List(shard.Index)), shardCount, "a shard has split")

		client, late := index.NewClient(staying.Router), core.Location{Node: paused, Blob: core.NewID[core.BlobID]()}
		for firstByte := range 256 {
			sealed := core.Content{Fingerprint: core.Fingerprint{byte(firstByte)}, Replicas: []core.Location{late}}
			require.Equal(t, index.PartlyListed, commitNow(t, staying, sealed))
			entry, err := client.Lookup(t.Context(), sealed.Fingerprint)
			require.NoError(t, err)
			require.Empty(t, entry.Replicas)
		}
		fingerprint := sha256.Sum256([]byte("a/0"))
		entry, err := client.Lookup(t.Context(), fingerprint)
		require.NoError(t, err)
		extended := append(slices.Clone(entry.Replicas), late)
		err = client.Relist(t.Context(), index.Relisting{
			Expected: entry.ToContent(fingerprint), Content: core.Content{Replicas: extended},
			Epoch: staying.Endpoint.Epochs().Now(),
		})
		require.ErrorIs(t, err, core.ErrFenced)
	})
}

func TestUploadThatOutlastsARemovalGetsTwoReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 2)
		staying, leaving := cluster.Nodes[0], cluster.Nodes[1].ID()
		data := bytes.Repeat([]byte("x"), 16<<20)
		body, client := io.Pipe()
		defer client.Close()
		var upload errgroup.Group
		upload.Go(func() error {
			defer body.Close()
			request := volume.PutRequest{Target: volume.Target{Path: "long"}, Body: body, Size: int64(len(data))}
			_, err := staying.Volume.Put(t.Context(), request)
			return err
		})
		_, err := client.Write(data[1:])
		require.NoError(t, err)
		require.EqualValues(t, 1, cluster.Nodes[1].Blobs.GetUsage().UploadCount)

		cluster.AddNode()
		cluster.WaitUntilReady()
		require.NoError(t, staying.DrainMember(t.Context(), leaving))
		cluster.WaitUntil(func() error { return staying.RemoveMember(t.Context(), leaving) })
		_, err = client.Write(data[:1])
		require.NoError(t, err)
		require.NoError(t, client.Close())
		require.NoError(t, upload.Wait())
		requireUnlisted(t, staying, leaving, data)
	})
}

func TestInterruptedRemovalMovesALateBlobFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4, func(config *node.Config) { config.Maintenance.ReclaimDelay = time.Hour })
		staying, leaving := cluster.Nodes[0], cluster.Nodes[1]
		require.NoError(t, staying.DrainMember(t.Context(), leaving.ID()))
		time.Sleep(15 * time.Second)
		data := []byte("late")
		sealed := core.Content{Fingerprint: sha256.Sum256(data), Size: int64(len(data))}
		for _, holder := range cluster.Nodes[:2] {
			key := blob.Key{Fingerprint: sealed.Fingerprint, ID: core.NewID[core.BlobID]()}
			_, err := holder.Blobs.PutBlock(key, blob.NewRawBlock(data))
			require.NoError(t, err)
			sealed.Replicas = append(sealed.Replicas, core.Location{Node: holder.ID(), Blob: key.ID})
		}
		require.Equal(t, index.Listed, commitNow(t, staying, sealed))

		require.NoError(t, staying.Control.SetRole(t.Context(), leaving.ID(), core.Retiring))
		require.ErrorIs(t, staying.Control.SetRole(t.Context(), leaving.ID(), core.Active), core.ErrPrecondition)
		isRemoved := func() bool { return staying.Mirror.CheckAdmission(leaving.ID()) != nil }
		require.Eventually(t, isRemoved, time.Minute, time.Millisecond)
		requireUnlisted(t, staying, leaving.ID(), data)
	})
}

func TestDrainMovesContentWithoutRefs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4, func(config *node.Config) { config.Maintenance.ReclaimDelay = time.Hour })
		staying, leaving := cluster.Nodes[0], cluster.Nodes[1]
		saveFiles(t, leaving, "a")
		require.NoError(t, staying.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "a/0"}))
		time.Sleep(5 * time.Second)
		require.NoError(t, staying.DrainMember(t.Context(), leaving.ID()))
		cluster.WaitUntil(func() error { return staying.RemoveMember(t.Context(), leaving.ID()) })
		requireUnlisted(t, staying, leaving.ID(), []byte("a/0"))
	})
}

// sealOn seals data on each of hosts, as a coordinator with stale members may.
func sealOn(t *testing.T, data []byte, hosts ...*node.Node) namespace.Evidence {
	evidence := namespace.Evidence{IsSealed: true}
	for _, host := range hosts {
		key := blob.Key{Fingerprint: sha256.Sum256(data), ID: core.NewID[core.BlobID]()}
		_, err := host.Blobs.PutBlock(key, blob.NewRawBlock(data))
		require.NoError(t, err)
		evidence.Blobs = append(evidence.Blobs, core.Location{Node: host.ID(), Blob: key.ID})
	}
	return evidence
}

func TestLinkToRetiredNodesKeepsTheOldFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5, func(config *node.Config) { config.Balance.SplitRows = 8 })
		staying, leaving := cluster.Nodes[0], cluster.Nodes[3:]
		for _, member := range leaving {
			require.NoError(t, staying.DrainMember(t.Context(), member.ID()))
			cluster.WaitUntil(func() error { return staying.RemoveMember(t.Context(), member.ID()) })
		}
		// Neither a split nor a new set of protections may drop the retired nodes.
		saveFiles(t, staying, "a")
		time.Sleep(30 * time.Second)
		client := namespace.NewClient(staying.Router)
		getPolicies := func() (core.Policies, core.PolicyVersion) { return nil, core.PolicyVersion{Sequence: 1} }
		require.NoError(t, client.InstallProtections(t.Context(), getPolicies, ""))

		data := []byte("replacement")
		header := fsm.Header{Key: "a/9", ID: core.NewID[core.CommandID](), Epoch: staying.Endpoint.Epochs().Now()}
		linkBlobs := func(evidence namespace.Evidence) error {
			file := core.File{Fingerprint: sha256.Sum256(data), Size: int64(len(data)), Ref: core.NewID[core.RefID]()}
			_, err := client.Link(t.Context(), header, file, evidence, core.Precondition{})
			return err
		}
		err := linkBlobs(sealOn(t, data, leaving...))
		time.Sleep(time.Second)
		requireFiles(t, staying, "a")
		require.ErrorIs(t, err, core.ErrFenced)
		require.ErrorIs(t, linkBlobs(sealOn(t, data, staying, leaving[0])), core.ErrFenced)
		require.NoError(t, linkBlobs(sealOn(t, data, cluster.Nodes[:2]...)), "a keyed save keeps its command ID")
	})
}
