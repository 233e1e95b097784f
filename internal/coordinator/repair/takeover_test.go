package repair_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func saveCodedContent(t *testing.T, c *nodetest.Cluster, size int64) (stored core.Content) {
	request := volume.PutRequest{
		Target: volume.Target{Path: "file"}, Body: io.LimitReader(rand.NewChaCha8([32]byte{}), size), Size: size,
	}
	saved, err := c.Nodes[0].Volume.Put(t.Context(), request)
	require.NoError(t, err)
	c.WaitUntil(func() error {
		if stored, _, err = c.Nodes[0].LocateContent(t.Context(), saved.File.Fingerprint); stored.Encoding == nil {
			return fmt.Errorf("the content is not coded (error %w)", err)
		}
		return nil
	})
	return stored
}

// A job keeps the targets of its first caller, and one of those may have received another fragment since.
func TestTakenOverRebuildListsNoSecondFragmentOnAHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, 8, func(config *node.Config) { config.EpochInterval = time.Second })
		stored, repairer := saveCodedContent(t, c, 512<<10), c.Nodes[0].Repairer
		fragments := stored.Encoding.Fragments
		plan := redundancy.Plan{
			Action: redundancy.Rebuild, Scheme: stored.Encoding.Scheme,
			Keep: fragments[2:], Excluded: []core.NodeID{fragments[0].Node, fragments[1].Node},
		}
		spareNodes := repairer.GetTopology().ListNodes(func(member core.Member) bool {
			return !slices.ContainsFunc(fragments, func(fragment core.Location) bool {
				return fragment.Node == member.ID
			})
		})
		require.Len(t, spareNodes, 2)

		const delay = 5 * time.Millisecond
		c.Network.SetFaults(rpctest.Faults{MinDelay: delay, MaxDelay: delay})
		ctx, cancel := context.WithTimeout(t.Context(), 2*delay)
		defer cancel()
		for _, spare := range spareNodes {
			staleTargets := map[int]core.NodeID{0: spare, 1: fragments[2].Node}
			go func() { _, _, _ = repairer.GetContentService().Rebuild(ctx, stored, staleTargets, 0) }()
		}
		<-ctx.Done()
		require.ErrorContains(t, repairer.ExecutePlan(t.Context(), stored, plan), "distinct hosts did not confirm")
		listed, _, err := repairer.LocateContent(t.Context(), stored.Fingerprint)
		require.NoError(t, err)
		require.Equal(t, stored, listed)

		time.Sleep(time.Second) // for the end of the other job
		require.NoError(t, repairer.ExecutePlan(t.Context(), stored, plan))
		listed, _, err = repairer.LocateContent(t.Context(), stored.Fingerprint)
		require.NoError(t, err)
		rebuilt := listed.Encoding.Fragments
		require.ElementsMatch(t, spareNodes, []core.NodeID{rebuilt[0].Node, rebuilt[1].Node})
	})
}
