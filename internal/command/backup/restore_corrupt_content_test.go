package backup

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
)

// An ordinary save would link to three replicas without a read.
func TestRestoreReplacesThreeCorruptReplicas(t *testing.T) {
	cluster, data := startCluster(t), make([]byte, 200<<10)
	rand.Read(data)
	cluster.saveFile("team/file", string(data))
	var copies client.Batch
	for index := range redundancy.SharedRefCount {
		copies.Copy("team/file", fmt.Sprint("copies/", index))
	}
	_, err := cluster.remote.ApplyBatch(t.Context(), &copies)
	require.NoError(t, err)
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.WaitUntil(func() error {
		cluster.Nodes[0].Repairer.RepairAll(t.Context(), []core.Fingerprint{sha256.Sum256(data)}, 0)
		stored, _, err := cluster.Nodes[0].LocateContent(t.Context(), sha256.Sum256(data))
		if err == nil && len(stored.Replicas) != 3 {
			err = fmt.Errorf("the content has %d replicas, expected 3", len(stored.Replicas))
		}
		return err
	})
	cluster.createBackup(options)
	require.Equal(t, 3, cluster.CorruptAllBlobs(data))

	require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))
	// A read could come from the cache.
	require.NoError(t, cluster.Nodes[0].Volume.VerifyContent(volume.VerifyDuplicates(t.Context()), sha256.Sum256(data)))
}
