package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

func TestExceptionsHaveHadTheFullMarginAndLackOneSpareBlob(t *testing.T) {
	f := newOutageFixture(t)
	requireExceptions := func(expected []core.Fingerprint, impaired ...core.NodeID) {
		t.Helper()
		require.Equal(t, expected, findExceptions(f.shard.NewReader(), "", impaired).Exceptions)
	}
	relist := func(fingerprint core.Fingerprint, expected, replicas []core.Location) {
		request := &relistRequest{ExpectedReplicas: expected, Replicas: replicas, IsFinal: true}
		_, err := relistCommand.CallStandalone(f.shard, newCommandHeader(fingerprint), request)
		require.NoError(t, err)
	}
	coded, replicated, unmarked := core.Fingerprint{1}, core.Fingerprint{2}, core.Fingerprint{3}
	f.addCodedEntry(coded, 1, 2, 6, 7, 10, 11)
	replicas := f.commitReplicas(replicated, 1, 5, 9)
	f.commitReplicas(unmarked, 1, 5)
	requireExceptions(nil)
	requireExceptions(nil, 1)
	requireExceptions(nil, 1, 3, 4)
	requireExceptions([]core.Fingerprint{replicated}, 1, 5)
	requireExceptions([]core.Fingerprint{coded, replicated}, 1, 6, 9)

	relist(replicated, replicas, replicas[:2])
	requireExceptions([]core.Fingerprint{replicated})
	relist(replicated, replicas[:2], append(replicas[:2:2], newLocations(12)...))
	requireExceptions(nil)
}

func TestReclaimRemovesTheRowOfAnEntryThatACommitHasRestored(t *testing.T) {
	f, fingerprint := newOutageFixture(t), core.Fingerprint{1}
	replicas := f.commitReplicas(fingerprint, 1, 5, 9)
	request := &relistRequest{ExpectedReplicas: replicas, Replicas: replicas[:2], IsFinal: true}
	_, err := relistCommand.CallStandalone(f.shard, newCommandHeader(fingerprint), request)
	require.NoError(t, err)
	f.commitReplicas(fingerprint, 2, 6)
	require.Empty(t, findExceptions(f.shard.NewReader(), "", nil).Exceptions)
	_, err = reclaimCommand.CallStandalone(f.shard, fsm.Header{Key: EncodeKey(fingerprint), Epoch: 100}, &codec.Empty{})
	require.NoError(t, err)
	require.Empty(t, listRowIDs(f.shard.NewReader(), entryTable))
	require.Empty(t, listRowIDs(f.shard.NewReader(), degradedTable))
}
