package volume_test

import (
	"context"
	"crypto/sha256"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// requestDropper fails the calls that match while it is enabled.
type requestDropper struct {
	rpc.Transport
	isEnabled *atomic.Bool
	matches   func(request []byte) bool
}

func (d requestDropper) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if d.isEnabled.Load() && d.matches(request) {
		return nil, rpc.ErrNotSent
	}
	return d.Transport.Call(ctx, address, request)
}

func (c testCluster) getRefCount(data []byte) int64 {
	entry, err := index.NewClient(c.Nodes[0].Router).Lookup(c.Context(), sha256.Sum256(data))
	require.NoError(c, err)
	return entry.RefCount
}

func TestDuplicateIsAcknowledgedBeforeTheIndexHasItsRef(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		c.putFile(0, "a", data)
		c.waitForConvergence()
		require.True(c, c.putFile(1, "b", data).Deduplicated)
		require.EqualValues(c, 1, c.getRefCount(data))
		c.deleteFile("a")
		c.waitForConvergence()
		c.requireContent(2, "b", data)
	})
}

func TestLinkKeepsItsBlobsWithoutTheCommit(t *testing.T) {
	for _, isReadAtOnce := range []bool{true, false} {
		var isEnabled atomic.Bool
		runCluster(t, func(c testCluster) {
			time.Sleep(2*time.Minute + 10*time.Millisecond)
			data := generateData(100)
			ctx, cancel := context.WithTimeout(c.Context(), time.Millisecond)
			defer cancel()
			isEnabled.Store(true)
			_, err := c.getVolume(c.waitForIndexLeader(data, -1)+1).Put(ctx, newPut("a", data))
			isEnabled.Store(false)
			require.ErrorIs(c, err, core.ErrOutcomeUnknown)
			_, err = index.NewClient(c.Nodes[0].Router).Lookup(c.Context(), sha256.Sum256(data))
			require.ErrorIs(c, err, core.ErrContentMissing)
			if isReadAtOnce {
				c.requireContent(2, "a", data)
			}
			require.EqualValues(c, 2, c.waitForConvergence().BlobCount)
			c.requireContent(3, "a", data)
		}, func(config *node.Config) {
			config.Transport = requestDropper{config.Transport, &isEnabled, index.IsCommitRequest}
		})
	}
}

func TestResumptionRestoresALostRefBeforeItReclaims(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		file := c.putFile(0, "a", data).File
		c.waitForConvergence()
		lost := c.Nodes[3].ID()
		c.StopNode(3)
		_, err := c.Nodes[0].ForceRecovery(c.Context(), []core.NodeID{lost})
		require.NoError(c, err)
		index.NewClient(c.Nodes[0].Router).ReleaseRefs(c.Context(),
			[]index.Ref{{Fingerprint: file.Fingerprint, ID: file.Ref}})
		time.Sleep(10 * time.Second)
		require.Zero(c, c.getRefCount(data))

		require.NoError(c, c.Nodes[0].ResumeReclamation(c.Context()))
		require.EqualValues(c, 1, c.getRefCount(data))
		c.waitForConvergence()
		c.requireContent(1, "a", data)
	})
}
