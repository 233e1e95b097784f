package volume_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// commitDelayer adds leaderDelay to the Commits that the first node sends, and counts those of all nodes.
type commitDelayer struct {
	rpc.Transport
	isDelayed   bool
	commitCount *atomic.Int64
}

func (d commitDelayer) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if index.IsCommitRequest(request) {
		if d.commitCount.Add(1); d.isDelayed && !core.Sleep(ctx, leaderDelay) {
			return nil, ctx.Err()
		}
	}
	return d.Transport.Call(ctx, address, request)
}

// lateCommitCluster delays the Commits of its first node.
type lateCommitCluster struct {
	testCluster
	commitCount  *atomic.Int64
	contentCount *int
}

func runWithLateCommits(t *testing.T, test func(lateCommitCluster), options ...nodetest.Option) {
	commitCount := new(atomic.Int64)
	runOfferCluster(t, func(c testCluster, _ *saveCalls) {
		test(lateCommitCluster{c, commitCount, new(int)})
	}, append(options, func(config *node.Config) {
		config.Transport = commitDelayer{config.Transport, config.Host == "host-0", commitCount}
	})...)
}

// createContent returns new content whose index shard the first node does not lead.
func (c lateCommitCluster) createContent() []byte {
	for {
		*c.contentCount++
		if data := fmt.Append(nil, "content ", *c.contentCount); !leadsContent(c.Nodes[0], data) {
			return data
		}
	}
}

// saveBeforeCommit returns new content that is acknowledged, and has no entry.
func (c lateCommitCluster) saveBeforeCommit(path core.Path) []byte {
	for range 10 { // The acquisition may come first.
		data := c.createContent()
		require.Less(c, measureDuration(func() { c.putFile(0, path, data) }), leaderDelay/10)
		if _, err := index.NewClient(c.Nodes[1].Router).Lookup(c.Context(), sha256.Sum256(data)); err != nil {
			require.ErrorIs(c, err, core.ErrContentMissing)
			return data
		}
	}
	c.Fatal("each content had an entry at its acknowledgement")
	return nil
}

func TestContentWithALateCommitIsFoundByItsHash(t *testing.T) {
	runWithLateCommits(t, func(c lateCommitCluster) {
		for _, size := range []string{"declared", "unknown"} {
			data := c.saveBeforeCommit("new")
			link := newLink("duplicate", data)
			if size == "unknown" {
				link.Size = core.UnknownSize
			}
			_, err := c.getVolume(1).Link(c.Context(), link)
			require.NoError(c, err, size)
			c.requireContent(2, "duplicate", data)
		}
	})
}

// No group of three spans two zones, so nothing is offered.
func TestLateCommitIsHedgedWithoutAnOffer(t *testing.T) {
	runWithLateCommits(t, func(c lateCommitCluster) {
		_, err := c.getVolume(1).Link(c.Context(), newLink("duplicate", c.saveBeforeCommit("new")))
		require.NoError(c, err)
	}, func(config *node.Config) { config.Zone = fmt.Sprint(config.Host < "host-4") })
}

func TestLateCommitListsThreeReplicasAndItsNoticeIsRemoved(t *testing.T) {
	runWithLateCommits(t, func(c lateCommitCluster) {
		ctx, cancel := context.WithCancel(c.Context())
		data := c.createContent()
		_, err := c.getVolume(0).Put(ctx, newPut("new", data))
		cancel()
		require.NoError(c, err)
		time.Sleep(leaderDelay + listingTimeout)
		holders, _ := c.splitByReplica(data)
		require.Len(c, holders, 3)

		finder := index.NewClient(c.Nodes[c.waitForIndexLeader(data, -1)%(len(c.Nodes)-1)+1].Router)
		countNotices := func() int64 {
			c.commitCount.Store(0)
			require.NoError(c, finder.CompleteNoticedCommits(c.Context(), []core.Fingerprint{sha256.Sum256(data)})[0])
			return c.commitCount.Load()
		}
		require.NotZero(c, countNotices())
		time.Sleep(4 * time.Minute)
		require.Zero(c, countNotices())
		require.EqualValues(c, 3, c.waitForConvergence().BlobCount)
	})
}

func TestNoticesEndWhileAllCommitsAreLate(t *testing.T) {
	runWithLateCommits(t, func(c lateCommitCluster) {
		quickCount := 0
		for range 60 {
			if measureDuration(func() { c.putFile(0, "file", c.createContent()) }) < leaderDelay {
				quickCount++
			}
		}
		require.InDelta(c, 26, quickCount, 6)
	})
}
