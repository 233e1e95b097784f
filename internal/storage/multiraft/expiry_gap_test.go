package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestKeyedCommandsResumeAfterAllClocksRanAhead(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const offset = 365 * 24 * time.Hour
		newKeyedHeader := func(key shard.Key, lifetime time.Duration) fsm.Header {
			header := c.newHeader(key)
			header.Expires = core.NewTimestamp(time.Now().Add(lifetime))
			return header
		}
		setClocks := func(offset time.Duration) {
			c.mu.Lock()
			for node := range core.NodeID(3) {
				c.clockOffsets[node+1] = offset
			}
			c.mu.Unlock()
			time.Sleep(30 * time.Second)
		}
		require.NoError(c, c.findLeader("").Split(c.Context(), "k"))
		pruned := []fsm.Header{
			newKeyedHeader("a", time.Hour),
			newKeyedHeader("k", 3*time.Hour),
			newKeyedHeader("l", offset),
		}
		for _, header := range pruned {
			c.requireIncrement(header, 1, nil)
		}
		alternate := pruned[0]
		alternate.Expires, alternate.AlternateExpires = alternate.Expires.Add(time.Hour), alternate.Expires
		setClocks(offset)
		setClocks(0)

		requireOnlyNewKeysApply := func(newKeys ...shard.Key) {
			for _, header := range append(pruned, alternate, newKeyedHeader("expired", -time.Hour)) {
				c.requireIncrement(header, 0, core.ErrOutcomeUnknown)
			}
			for _, key := range newKeys {
				short, long := newKeyedHeader(key, 5*time.Second), newKeyedHeader(key, 2*time.Hour)
				c.requireIncrement(long, 1, nil)
				_, _ = c.sendIncrement(short) // Its pruning must keep the other result.
				time.Sleep(30 * time.Second)
				c.requireIncrement(long, 1, nil)
				c.requireIncrement(short, 0, core.ErrOutcomeUnknown)
			}
		}
		requireOnlyNewKeysApply("b", "m")
		require.NoError(c, c.findLeader("k").MergeLeft(c.Context()))
		requireOnlyNewKeysApply("n")
	})
}
