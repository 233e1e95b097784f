package trees_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/treetest"
)

func (f *fixture) setPolicy(parts control.PolicyParts, policy core.Policy) {
	ctx := f.t.Context()
	require.NoError(f.t, f.node.Control.UpdatePolicy(ctx, parts, policy))
	require.NoError(f.t, f.node.Mirror.Refresh(ctx))
	require.NoError(f.t, namespace.NewClient(f.node.Router).InstallProtections(ctx, f.node.Mirror.GetVersionedPolicies, policy.Prefix))
}

func TestLeaseBelongsToItsOwnerAndItsPath(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.mustSaveTree("a", "first")
		lease := f.openLease("b", "a")
		resumed, err := f.Nodes[1].Trees.ResumeLease(t.Context(), treetest.Owner, lease.ID)
		require.NoError(t, err)
		require.Equal(t, core.Path("b"), resumed.Path)
		require.Equal(t, "first", f.readLastFile(resumed))
		_, err = f.node.Trees.ResumeLease(t.Context(), "other", lease.ID)
		require.ErrorIs(t, err, trees.ErrLeaseEnded)
		_, err = f.node.Trees.ResumeLease(t.Context(), treetest.Owner, lease.ID[1:])
		require.ErrorIs(t, err, core.ErrInvalid)
		request := newPublication(lease, f.buildTree("first", 0))
		request.Target.Path = "c"
		_, err = f.node.Trees.Publish(t.Context(), request)
		require.ErrorIs(t, err, core.ErrInvalid)
		reader, err := f.node.Trees.OpenTree(t.Context(), treetest.Owner, "a")
		require.NoError(t, err)
		_, err = reader.Stage(t.Context(), trees.StageRequest{Files: [][]byte{{1}}})
		require.ErrorIs(t, err, core.ErrInvalid)
	})
}

func TestRetryOfASaveDoesNotReplaceALaterOne(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		save := f.newSave("a", f.buildTree("first", 0))
		save.Target.Idempotency = volume.Idempotency{Key: "key", Expires: core.NewTimestamp(time.Now().Add(time.Hour))}
		lease, err := save.StageChanges(t.Context(), f.node.Trees)
		require.NoError(t, err)
		request := newPublication(lease, save.Nodes)
		request.Target = save.Target
		first, err := f.node.Trees.Publish(t.Context(), request)
		require.NoError(t, err)
		second := f.mustSaveTree("a", "second")

		retried, err := f.Nodes[1].Trees.Publish(t.Context(), request)
		require.NoError(t, err, "the first attempt has closed the lease")
		require.Equal(t, first.File.Ref, retried.File.Ref)
		restarted, err := save.Run(t.Context(), f.node.Trees)
		require.NoError(t, err)
		require.Equal(t, first.File.Ref, restarted.Ref)
		require.Equal(t, second.Ref, f.mustResolve("a").File.Ref)

		request.Target.Idempotency.Key = "unused"
		_, err = f.node.Trees.Publish(t.Context(), request)
		require.ErrorIs(t, err, trees.ErrLeaseEnded)
		save.Target = request.Target
		_, err = save.Run(t.Context(), f.node.Trees)
		require.NoError(t, err, "the end of the lease is not the result of the key")
		save.Nodes = f.buildTree("third", 0)
		_, err = save.Run(t.Context(), f.node.Trees)
		require.ErrorContains(t, err, "already used for other content")
	})
}

// slowReader takes three epochs for each byte.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(3 * testEpochInterval)
	return r.Reader.Read(buffer[:1])
}

func TestLongUploadRenewsItsLease(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const content = "longer than a lease"
		lease := f.openLease("a", "")
		stored, err := lease.PutFile(t.Context(), tree.Content{Size: core.UnknownSize}, slowReader{strings.NewReader(content)})
		require.NoError(t, err)
		require.EqualValues(t, len(content), stored.Size)
		stop := lease.KeepAlive(t.Context())
		time.Sleep(40 * testEpochInterval)
		f.waitForEntries(1)
		stop()
		f.waitForEntries(0)
	})
}

func TestQuotaRefusesATreeBeforeItsUpload(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		saved := f.mustSaveTree("limited/a", "first")
		f.setPolicy(control.QuotaPart, core.Policy{Prefix: "limited/", QuotaBytes: saved.GetTotalSize() + 10})
		f.mustSaveTree("limited/a", "other") // It replaces as much as it adds.
		f.openedCount = 0
		_, err := f.saveTree("limited/b", f.buildTree("third", 0))
		require.ErrorIs(t, err, core.ErrQuotaExceeded)
		require.Zero(t, f.openedCount)
		_, err = f.copyTree("limited/a", "limited/b")
		require.ErrorIs(t, err, core.ErrQuotaExceeded)

		lease := f.openLease("limited/b", "")
		f.mustStage(lease, trees.StageRequest{Files: [][]byte{[]byte("123456")}})
		_, err = lease.Stage(t.Context(), trees.StageRequest{Files: [][]byte{[]byte("abcdef")}})
		require.ErrorIs(t, err, core.ErrQuotaExceeded, "a save that has declared no size")
		_, err = lease.PutFile(t.Context(), tree.Content{Size: core.UnknownSize}, strings.NewReader("abcdef"))
		require.ErrorIs(t, err, core.ErrQuotaExceeded)
	})
}

func TestOpenLeasesCountTowardTheQuota(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setPolicy(control.QuotaPart, core.Policy{Prefix: "limited/", QuotaBytes: 10})
		stageElsewhere := func() error {
			lease := f.openLease("limited/b", "")
			_, err := lease.Stage(t.Context(), trees.StageRequest{Files: [][]byte{[]byte("abcdef")}})
			require.NoError(t, lease.Close(t.Context()))
			return err
		}
		first := f.openLease("limited/a", "")
		f.mustStage(first, trees.StageRequest{Files: [][]byte{[]byte("123456")}})
		require.ErrorContains(t, stageElsewhere(), "6 in unfinished uploads")
		stopRenewals := first.KeepAlive(t.Context())
		time.Sleep(3 * first.GetLifetime())
		require.ErrorIs(t, stageElsewhere(), core.ErrQuotaExceeded, "while the lease is renewed")
		stopRenewals()
		time.Sleep(2 * first.GetLifetime())
		require.NoError(t, stageElsewhere(), "after the lease has expired")
		require.NoError(t, stageElsewhere(), "after the previous lease was closed")
	})
}

func TestImmutableTreeAcceptsOnlyItself(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setPolicy(control.ProtectionParts, core.Policy{Prefix: "release/", IsImmutable: true})
		saved := f.mustSaveTree("release/a", "first")
		require.Equal(t, saved.Ref, f.mustSaveTree("release/a", "first").Ref)
		_, err := f.saveTree("release/a", f.buildTree("second", 0))
		require.ErrorIs(t, err, core.ErrImmutable)
		_, err = f.node.Volume.Link(t.Context(),
			volume.LinkRequest{Target: volume.Target{Path: "release/a"}, Fingerprint: saved.Fingerprint, Size: saved.Size})
		require.ErrorIs(t, err, core.ErrImmutable)
		f.waitForEntries(treeEntryCount)
	})
}

func TestRetentionCountsReadsAndRenewalsButNotBases(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const maxAge = 10 * time.Minute
		f.setPolicy(control.RetentionPart, core.Policy{Prefix: "cache/", MaxAge: maxAge, IsSinceRead: true})
		for _, path := range []core.Path{"cache/base", "cache/mounted", "cache/read"} {
			f.mustSaveTree(path, "first")
		}
		lease, err := f.node.Trees.OpenTree(t.Context(), treetest.Owner, "cache/mounted")
		require.NoError(t, err)
		defer lease.KeepAlive(t.Context())()
		for range 6 {
			time.Sleep(maxAge / 2)
			f.mustResolve("cache/read")
			require.NoError(t, f.openLease("other", "cache/base").Close(t.Context()))
		}
		listing, err := f.node.Volume.List(t.Context(), core.ListRequest{})
		require.NoError(t, err)
		require.Len(t, listing.Files, 2)
		require.Equal(t, core.Path("cache/mounted"), listing.Files[0].Path)
	}, withDefaultEpochs)
}

func TestHoldsAreFoundAmongMoreTargetsThanOneQueryTakes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		lease := f.openLease("a", "")
		stored, err := lease.PutFile(t.Context(), tree.Content{Size: 4}, strings.NewReader("held"))
		require.NoError(t, err)
		key, _ := namespace.ParseLeaseKey(string(lease.ID))
		targets := append(make([]namespace.Target, 10_000), namespace.Target{Fingerprint: core.Fingerprint(stored.Fingerprint), Size: 4})
		holds, err := namespace.NewClient(f.node.Router).FindHolds(t.Context(), key, targets)
		require.NoError(t, err)
		require.Len(t, holds.States, len(targets))
		require.Equal(t, 10_000, slices.IndexFunc(holds.States, func(state namespace.HoldState) bool { return state.IsHeld }))
	})
}
