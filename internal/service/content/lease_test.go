package content

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

// requireReadAfterFault opens a read on the last node, and finishes it after a delete and injectFault.
func (c *testCluster) requireReadAfterFault(content core.Content, expected []byte, injectFault func()) {
	reader, err := c.nodes[len(c.nodes)-1].Open(c.t.Context(), content, 0, content.Size, nil)
	require.NoError(c.t, err)
	defer reader.Close()
	time.Sleep(time.Second)
	c.deleteContent(content)
	time.Sleep(2 * blobrpc.IdleTimeout)
	injectFault()
	actual, err := io.ReadAll(reader)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(expected, actual))
}

func TestReadOfDeletedContentSurvivesTheLossOfEitherReplica(t *testing.T) {
	for _, nodeIndex := range []int{0, 1} {
		runWithCluster(t, 3, func(_ *testing.T, c *testCluster) {
			c.preferSecondNode()
			data := c.generateData(largeSize)
			c.requireReadAfterFault(c.saveData(data), data, func() { c.network.Detach(c.nodes[nodeIndex].address) })
		})
	}
}

func TestReadOfDeletedContentSurvivesACorruptFragment(t *testing.T) {
	runWithCluster(t, 10, func(_ *testing.T, c *testCluster) {
		data := c.generateData(largeSize)
		content := c.encodeContent(c.saveData(data), testScheme)
		c.corruptFragment(content, 0, 8*testBlockSize+500)
		c.requireReadAfterFault(content, data, func() {})
	})
}

func TestReadOfDeletedContentSurvivesItsEncodingAndTheLossOfBothReplicas(t *testing.T) {
	runWithCluster(t, 7, func(t *testing.T, c *testCluster) {
		c.preferSecondNode()
		data := c.generateData(largeSize)
		content := c.saveData(data)
		var listed atomic.Pointer[core.Content]
		listed.Store(&content)
		refresh := func(context.Context) (core.Content, error) {
			if current := listed.Load(); current != nil {
				return *current, nil
			}
			return core.Content{}, core.ErrContentMissing
		}
		reader, err := c.nodes[6].Open(t.Context(), content, 0, content.Size, refresh)
		require.NoError(t, err)
		defer reader.Close()
		time.Sleep(time.Second)
		scheme := core.Scheme{DataCount: 2, ParityCount: 2}
		encoding, _, err := c.nodes[6].Encode(t.Context(), content, scheme, []core.NodeID{3, 4, 5, 6})
		require.NoError(t, err)
		listed.Store(&core.Content{Fingerprint: content.Fingerprint, Size: content.Size, Encoding: &encoding})
		time.Sleep(time.Minute)
		c.deleteContent(*listed.Swap(nil))
		time.Sleep(2 * blobrpc.IdleTimeout)
		c.network.Detach(c.nodes[0].address)
		c.network.Detach(c.nodes[1].address)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, actual))
	})
}
