package node_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// The links have no index entries, as after --abandon-lost-ranges. The saves are those of a restore.
func TestContentSavedAfterResumeStaysForDanglingLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		coordinator, paths := cluster.Nodes[0], make([]string, filesPerPrefix)
		for index := range paths {
			paths[index] = fmt.Sprintf("a/%d", index)
			header := fsm.Header{
				Key: shard.Key(paths[index]), ID: core.NewID[core.CommandID](), Epoch: coordinator.Endpoint.Epochs().Now(),
			}
			file := core.File{
				Fingerprint: sha256.Sum256([]byte(paths[index])), Size: int64(len(paths[index])), Ref: core.NewID[core.RefID](),
			}
			_, err := namespace.NewClient(coordinator.Router).Link(t.Context(), header, file, namespace.Evidence{},
				core.Precondition{})
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		require.NoError(t, coordinator.ResumeReclamation(t.Context()))
		time.Sleep(time.Minute)
		_, _, err := coordinator.Volume.Get(t.Context(), core.Path(paths[0]), nil)
		require.ErrorIs(t, err, core.ErrCorrupt)

		for _, path := range paths {
			_, err := coordinator.Volume.Put(t.Context(), volume.PutRequest{
				Target: volume.Target{Path: core.Path(path), Precondition: core.Precondition{MustNotExist: true}},
				Body:   strings.NewReader(path), Size: int64(len(path)),
			})
			require.ErrorIs(t, err, core.ErrPrecondition)
		}
		time.Sleep(10 * time.Minute)
		requireFiles(t, coordinator, "a")
		waitForConvergence(t, cluster, coordinator)
	})
}
