package nodetest

import (
	"context"
	"crypto/sha256"
	"io"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// CommitDroppingVolume is a coordinator whose Put of small, new content stops after its Link, as in a crash.
type CommitDroppingVolume struct {
	*volume.Volume
	cluster *Cluster
}

// NewCommitDroppingVolume returns a CommitDroppingVolume on the first node.
func (c *Cluster) NewCommitDroppingVolume() CommitDroppingVolume {
	return CommitDroppingVolume{c.Nodes[0].Volume, c}
}

// Put returns core.ErrOutcomeUnknown. The index lacks the content until simulated time passes.
func (v CommitDroppingVolume) Put(ctx context.Context, request volume.PutRequest) (volume.SaveResult, error) {
	t, coordinator := v.cluster.t, v.cluster.Nodes[0]
	data, err := io.ReadAll(request.Body)
	require.NoError(t, err)
	file := core.File{Fingerprint: sha256.Sum256(data), Size: int64(len(data)), Ref: core.NewID[core.RefID]()}
	file.Attributes = request.Attributes

	var blobs []core.Location
	epoch := coordinator.Endpoint.Epochs().Now()
	for _, host := range v.cluster.Nodes[:redundancy.MinReplicaCount] {
		key := blob.Key{Fingerprint: file.Fingerprint, ID: core.NewID[core.BlobID]()}
		sealedEpoch, err := host.Blobs.PutBlock(key, blob.NewRawBlock(data))
		require.NoError(t, err)
		blobs, epoch = append(blobs, core.Location{Node: host.ID(), Blob: key.ID}), min(epoch, sealedEpoch)
	}
	header := fsm.Header{Key: shard.Key(request.Path), ID: core.NewID[core.CommandID](), Epoch: epoch}
	_, err = namespace.NewClient(coordinator.Router).Link(ctx, header, file,
		namespace.Evidence{Blobs: blobs, IsSealed: true}, request.Precondition)
	require.NoError(t, err)
	_, err = index.NewClient(coordinator.Router).Lookup(ctx, file.Fingerprint)
	require.ErrorIs(t, err, core.ErrContentMissing)
	return volume.SaveResult{}, core.ErrOutcomeUnknown
}
