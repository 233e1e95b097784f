package fsck_test

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	linkCount     = 600
	auditInterval = 20 * time.Second
)

// newLinkedFixture adds linkCount links of one content in several shards, of which a tenth are in the trash.
func newLinkedFixture(t *testing.T) (f *fixture, refs []index.Ref) {
	f = newFixture(t, func(config *node.Config) {
		config.Maintenance.AuditInterval, config.Balance.SplitRows = auditInterval, 2*linkCount/3
		config.Maintenance.AuditsPerScrub = 1 << 30
	})
	member := f.Nodes[0]
	trash := core.Policy{Prefix: "copy/", TrashAge: time.Hour}
	require.NoError(t, member.Control.UpdatePolicy(t.Context(), control.ProtectionParts, trash))
	time.Sleep(5 * time.Second)
	links := make([]volume.LinkRequest, linkCount)
	for number := range links {
		links[number] = volume.LinkRequest{Fingerprint: f.ref.Fingerprint, Size: f.entry.Size}
		links[number].Path = core.Path(fmt.Sprintf("copy/%03d", number))
	}
	for number, outcome := range member.Volume.LinkAll(t.Context(), links) {
		require.NoError(t, outcome.Err)
		refs = append(refs, index.Ref{Fingerprint: f.ref.Fingerprint, ID: outcome.File.Ref, Path: outcome.File.Path})
		if number%10 == 0 {
			require.NoError(t, member.Volume.Delete(t.Context(), volume.DeleteRequest{Path: outcome.File.Path}))
		}
	}
	_, err := member.Volume.Put(t.Context(), volume.PutRequest{Target: volume.Target{Path: "empty"}, Body: http.NoBody})
	require.NoError(t, err)
	time.Sleep(2 * auditInterval)
	require.Greater(t, len(member.Router.Map().List(shard.Namespace)), 1)
	return f, refs
}

func (f *fixture) failOnError(err error) bool {
	require.NoError(f, err)
	return false
}

func TestSumsOfIntactMetadataSelectNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, refs := newLinkedFixture(t)
		router := f.Nodes[0].Router
		futureEpoch := router.Endpoint().Epochs().Now() + 100
		linkSum, linkErr := fsm.CollectSum(t.Context(), router, shard.Namespace, futureEpoch)
		refSum, refErr := fsm.CollectSum(t.Context(), router, shard.Index, futureEpoch)
		require.NoError(t, errors.Join(linkErr, refErr))
		scannedSum := namespace.RefScanner.ComputeSums(t.Context(), router, 1, f.failOnError)[0]
		require.Equal(t, []uint64{scannedSum, scannedSum}, []uint64{linkSum, refSum})

		linkSums := namespace.RefScanner.ComputeSums(t.Context(), router, 8, f.failOnError)
		require.Nil(t, linkSums.SelectDifferences(index.RefScanner.ComputeSums(t.Context(), router, 8, f.failOnError)))

		allBuckets := linkSums.SelectDifferences(make(refsum.Sums, 8))
		for _, scanner := range []refsum.Scanner{namespace.RefScanner, index.RefScanner} {
			var selected []index.Ref
			scanner.VisitSelection(t.Context(), router, allBuckets, refsum.Position{}, f.failOnError, func(_ refsum.Position, page []refsum.Ref) error {
				for _, ref := range page {
					if ref.Epoch = 0; ref.Path.HasPrefix("copy/") {
						selected = append(selected, index.Ref(ref))
					}
				}
				return nil
			})
			slices.SortFunc(selected, func(a, b index.Ref) int { return cmp.Compare(a.Path, b.Path) })
			require.Equal(t, refs, selected)
		}
	})
}

func TestAuditReleasesOnlyOrphansAndRecordsEachDamagedShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, refs := newLinkedFixture(t)
		// There are enough orphans for some to share a bucket with an intact ref.
		orphans := slices.Clone(refs)
		for position := range orphans {
			orphans[position].ID = core.NewID[core.RefID]()
		}
		require.NoError(t, f.index.RestoreRefs(t.Context(), orphans, nil))
		lost := []index.Ref{refs[0], refs[1], refs[linkCount-1]}
		require.NotContains(t, f.index.ReleaseRefs(t.Context(), lost), false)
		time.Sleep(2 * auditInterval)

		missing, err := f.index.FindMissingRefs(t.Context(), slices.Concat(refs, orphans))
		require.NoError(t, err)
		require.Equal(t, slices.Concat(lost, orphans), missing)
		require.ElementsMatch(t, []shard.Key{"copy/000", "copy/599"}, f.Nodes[0].Mirror.ListDamage(shard.Namespace))
	})
}

func TestUndeliveredChangesCauseNoImbalance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *node.Config) { config.EpochInterval = time.Second })
		member := f.Nodes[0]
		link := volume.LinkRequest{
			Target: volume.Target{Path: "copy"}, Fingerprint: f.ref.Fingerprint, Size: f.entry.Size,
		}
		for range 40 {
			_, err := member.Volume.Link(t.Context(), link) // queues an acquisition, and the release of the last link
			require.NoError(t, err)
			imbalance, err := refsum.MeasureImbalance(t.Context(), member.Router)
			require.NoError(t, err)
			require.Zero(t, imbalance)
			require.Contains(t, f.listProblems(), fsck.OutboxRows)
			time.Sleep(time.Second)
		}
	})
}
