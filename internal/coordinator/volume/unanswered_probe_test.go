package volume_test

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// probeDroppingTransport gets no answer to its probes while isDropped holds.
type probeDroppingTransport struct {
	rpc.Transport
	isDropped func() bool
}

func (p probeDroppingTransport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if probe.IsProbeRequest(request) && p.isDropped() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return p.Transport.Call(ctx, address, request)
}

func TestSaveWhoseProbesGetNoAnswerNamesThatCause(t *testing.T) {
	var droppingAddress atomic.Value
	runCluster(t, func(c testCluster) {
		time.Sleep(2 * time.Minute) // The leaders settle.
		data := generateData(1000)
		// The index leader's own probes must succeed, so that each repair does.
		coordinator := slices.IndexFunc(c.Nodes, func(member *node.Node) bool {
			return !slices.ContainsFunc(member.Shards.ListStatuses(), func(status multiraft.Status) bool {
				return status.IsLeader && status.Descriptor.Kind == shard.Index &&
					status.Descriptor.Contains(index.EncodeKey(sha256.Sum256(data)))
			})
		})
		c.putFile(coordinator, "original", data)
		droppingAddress.Store(nodetest.FormatAddress(coordinator))
		_, err := c.getVolume(coordinator).Link(c.Context(), newLink("by-hash", data))
		require.ErrorIs(c, err, core.ErrUnavailable)
		require.ErrorContains(c, err, "too few hosts have confirmed the stored content")
	}, func(config *node.Config) {
		address := config.Address
		config.Transport = probeDroppingTransport{config.Transport, func() bool { return droppingAddress.Load() == address }}
	})
}
