package volume_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

type delayKey struct{}

// delayingTransport delivers a call whose context has delayKey two seconds after that context has ended, as TCP does
// after a partition.
type delayingTransport struct{ rpc.Transport }

func (d delayingTransport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if ctx.Value(delayKey{}) == nil {
		return d.Transport.Call(ctx, address, request)
	}
	request = bytes.Clone(request)
	<-ctx.Done()
	time.AfterFunc(2*time.Second, func() { _, _ = d.Transport.Call(context.WithoutCancel(ctx), address, request) })
	return nil, ctx.Err()
}

func TestAbandonedWriteDoesNotUndoALaterWrite(t *testing.T) {
	runCluster(t, func(c testCluster) {
		// abandonWrite finds a node that does not lead the shard, since the leader calls itself without the transport.
		abandonWrite := func(writePath func(context.Context, *volume.Volume) error) {
			for index := range c.Nodes {
				c.putFile(index, "a", []byte("initial"))
				ctx, cancel := context.WithTimeout(context.WithValue(c.Context(), delayKey{}, true), time.Second)
				err := writePath(ctx, c.getVolume(index))
				if cancel(); err != nil {
					require.ErrorIs(c, err, core.ErrOutcomeUnknown)
					return
				}
			}
			c.Fatal("no write was delayed")
		}
		abandonWrite(func(ctx context.Context, coordinator *volume.Volume) error {
			return coordinator.Delete(ctx, volume.DeleteRequest{Path: "a"})
		})
		c.putFile(0, "a", []byte("final"))
		time.Sleep(3 * time.Second)
		c.requireContent(0, "a", []byte("final"))

		abandonWrite(func(ctx context.Context, coordinator *volume.Volume) error {
			_, err := coordinator.Link(ctx, newLink("a", nil))
			return err
		})
		c.deleteFile("a")
		time.Sleep(3 * time.Second)
		_, err := c.getVolume(0).Stat(c.Context(), "a")
		require.ErrorIs(c, err, core.ErrNotFound)
	}, func(config *node.Config) { config.Transport = delayingTransport{config.Transport} })
}

func TestWritersOfOnePathDoNotStarve(t *testing.T) {
	runCluster(t, func(c testCluster) {
		c.Network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond})
		var writers sync.WaitGroup
		end := time.Now().Add(600 * time.Millisecond)
		for index := range 16 {
			writers.Go(func() {
				for start := time.Now(); start.Before(end); start = time.Now() {
					_, err := c.getVolume(index).Link(c.Context(), newLink("a", nil))
					assert.NoError(c, err)
					assert.Less(c, time.Since(start), 300*time.Millisecond, "writer %d", index)
				}
			})
		}
		writers.Wait()
	})
}

func TestFirstSaveThroughANodeTakesNoFurtherRoundTrip(t *testing.T) {
	runOfferCluster(t, func(c testCluster, _ *saveCalls) {
		const delay = time.Millisecond
		c.Network.SetFaults(rpctest.Faults{MinDelay: delay, MaxDelay: delay})
		for index := range c.Nodes {
			start := time.Now()
			c.putFile(index, core.Path(fmt.Sprint(index)), generateData(100+index))
			// The offer, the link, and the link's replication.
			require.LessOrEqual(c, time.Since(start), 3*2*delay, "node %d", index)
		}
	})
}

func TestAbandonedWriteWithAPrefetchedTimeDoesNotUndoALaterWrite(t *testing.T) {
	runCluster(t, func(c testCluster) {
		time.Sleep(2 * time.Minute) // The leaders settle.
		leader := slices.IndexFunc(c.Nodes, func(member *node.Node) bool {
			return slices.ContainsFunc(member.Shards.ListStatuses(), func(status multiraft.Status) bool {
				return status.IsLeader && status.Descriptor.Kind == shard.Namespace && status.Descriptor.Contains("a")
			})
		})
		coordinator := c.Nodes[(leader+1)%len(c.Nodes)]
		c.putFile(leader, "a", []byte("initial"))
		c.putFile(leader, "a-control", []byte("initial"))
		c.requireContent(leader+1, "a", []byte("initial")) // The router learns the leader, but not its time.
		coordinator.Router.PrefetchLeaderTime(c.Context(), shard.Namespace, "a")
		time.Sleep(time.Second)

		ctx, cancel := context.WithTimeout(context.WithValue(c.Context(), delayKey{}, true), time.Second)
		defer cancel()
		for _, err := range coordinator.Volume.DeleteAll(ctx, []volume.DeleteRequest{{Path: "a"}, {Path: "a-control"}}) {
			require.ErrorIs(c, err, core.ErrOutcomeUnknown)
		}
		c.putFile(leader, "a", []byte("final"))
		time.Sleep(3 * time.Second)
		_, err := coordinator.Volume.Stat(c.Context(), "a-control")
		require.ErrorIs(c, err, core.ErrNotFound, "the delayed request must reach the leader with a valid time")
		c.requireContent(leader, "a", []byte("final"))
	}, func(config *node.Config) { config.Transport = delayingTransport{config.Transport} })
}
