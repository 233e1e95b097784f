package fsck_test

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

func TestScrubContinuesAtItsCursorAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, pageLength = 3 * time.Minute, 256
		f := newFixture(t, func(config *node.Config) {
			config.Maintenance.AuditInterval, config.Maintenance.AuditsPerScrub = interval, 1
		})
		auditor := slices.Index(f.Nodes, slices.MaxFunc(f.Nodes, func(a, b *node.Node) int { return cmp.Compare(a.ID(), b.ID()) }))
		client := index.NewClient(f.Nodes[(auditor+1)%len(f.Nodes)].Router)
		orphans := slices.Repeat([]index.Ref{f.ref}, 10*pageLength)
		for number := range orphans {
			binary.BigEndian.PutUint32(orphans[number].ID[:], uint32(number))
		}
		countReleased := func(refs []index.Ref) int {
			missing, err := client.FindMissingRefs(t.Context(), refs)
			require.NoError(t, err)
			return len(missing)
		}
		require.NoError(t, client.RestoreRefs(t.Context(), orphans, nil))

		for start := time.Now(); countReleased(orphans[2*pageLength:2*pageLength+1]) == 0; time.Sleep(40 * time.Millisecond) {
			require.Less(t, time.Since(start), 2*interval)
		}
		require.NoError(t, f.Nodes[auditor].Blobs.Delete(nil)) // It syncs the metadata store, and so the cursor.
		f.StopNode(auditor)
		require.Less(t, countReleased(orphans), len(orphans), "the scrub has ended before the restart")
		passed := orphans[:pageLength]
		require.NoError(t, client.RestoreRefs(t.Context(), passed, nil))

		require.NoError(t, f.StartNode(auditor))
		time.Sleep(interval / 4) // No audit is due yet.
		require.Equal(t, len(orphans)-pageLength, countReleased(orphans[pageLength:]))
		require.Zero(t, countReleased(passed), "the scrub has started again")
	})
}
