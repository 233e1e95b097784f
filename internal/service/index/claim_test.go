package index

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var claimStart = time.Unix(1000, 0)

func TestFailedRoundsDoubleTheHolders(t *testing.T) {
	tested := newClaim()
	var grantCounts []int
	for round := range 5 {
		grantCount := 0
		for waiter := range 100 {
			if tested.admitClaimant(claimStart.Add(time.Duration(round)*claimTimeout),
				&claimRequest{Claimant: strconv.Itoa(waiter)}) {
				grantCount++
			}
		}
		grantCounts = append(grantCounts, grantCount)
	}
	require.Equal(t, []int{1, 1, 2, 4, 8}, grantCounts)
}

func TestOnlyOneBodyTakesOverClaim(t *testing.T) {
	tested := newClaim()
	require.True(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "a"}))
	require.False(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "a"}))
	require.True(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "a", IsReentrant: true}))
	require.False(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "b", HasBody: true}))
	require.True(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "a", HasBody: true}))
	require.False(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "a", HasBody: true}))
}

func TestOnlyProgressExtendsClaim(t *testing.T) {
	for name, test := range map[string]struct {
		renewal    renewRequest
		isExtended bool
	}{
		"progressing": {renewRequest{ByteCount: ClaimProgressBytes}, true},
		"trickling":   {renewRequest{ByteCount: ClaimProgressBytes - 1}, false},
		"abandoned":   {renewRequest{ByteCount: ClaimProgressBytes, IsAbandoned: true}, false},
	} {
		// The first renewal alone restores the claim, as after a failover.
		tested := newClaim()
		tested.recordRenewal(claimStart, &renewRequest{})
		require.False(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "waiter"}), name)
		tested.recordRenewal(claimStart.Add(claimTimeout/2), &test.renewal)
		require.Equal(t, !test.isExtended,
			tested.admitClaimant(claimStart.Add(claimTimeout), &claimRequest{Claimant: "waiter"}), name)
	}
}

func TestNewLeaderKeepsWaitersUntilHolderRenews(t *testing.T) {
	tested, waiter := newClaim(), &claimRequest{Claimant: "waiter", ShouldWait: true}
	require.False(t, tested.admitClaimant(claimStart, waiter))
	require.True(t, tested.admitClaimant(claimStart.Add(claimTimeout), waiter))
}

func TestSmallContentWaitsBrieflyForABodyThatNoNodeHas(t *testing.T) {
	tested, expiry := newClaim(), claimStart.Add(smallClaimTimeout)
	require.True(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "a"}))
	require.False(t, tested.admitClaimant(expiry.Add(-1), &claimRequest{Claimant: "b", IsSmall: true}))
	require.False(t, tested.admitClaimant(expiry, &claimRequest{Claimant: "b"}))
	require.True(t, tested.admitClaimant(expiry, &claimRequest{Claimant: "b", IsSmall: true}))
}

func TestStagedBodyKeepsItsClaimUntilItsNodeFails(t *testing.T) {
	tested, now := newClaim(), claimStart.Add(smallClaimTimeout)
	waiter := &claimRequest{Claimant: "b", IsSmall: true}
	require.True(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "a", HasBody: true, StagedOn: 1}))
	tested.expireHolders(now, 2)
	require.False(t, tested.admitClaimant(now, waiter))
	tested.expireHolders(now, 1)
	require.True(t, tested.admitClaimant(now, waiter))
}

func TestRetryTakesOverItsClaimUnlessTheBodyIsStaged(t *testing.T) {
	tested, attempt := newClaim(), &claimRequest{Claimant: "a", OperationKey: "1"}
	require.True(t, tested.admitClaimant(claimStart, attempt))
	require.False(t, tested.admitClaimant(claimStart, &claimRequest{Claimant: "a", OperationKey: "2"}))
	require.True(t, tested.admitClaimant(claimStart, attempt))
	attempt.HasBody, attempt.StagedOn = true, 1
	require.True(t, tested.admitClaimant(claimStart, attempt))
	require.False(t, tested.admitClaimant(claimStart, attempt), "a needless hedge must not seal more blobs")
}

func TestRepeatedQueryGetsItsGrantAgain(t *testing.T) {
	tested, query := newClaim(), &claimRequest{Claimant: "a", HasBody: true, StagedOn: 1, CallID: 1}
	require.True(t, tested.admitClaimant(claimStart, query))
	require.True(t, tested.admitClaimant(claimStart, query))
	query.CallID++
	require.False(t, tested.admitClaimant(claimStart, query))
}
