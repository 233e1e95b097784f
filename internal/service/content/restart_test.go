package content

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// restartService ends the pins, leases and uploads on node, and serves its store again.
func (c *testCluster) restartService(node *testNode) {
	c.network.Detach(node.address)
	node.Close()
	endpoint := rpc.NewEndpoint(node.Self, c.network.NewTransport(node.address), c, node.Endpoint.Epochs())
	node.Service = New(Config{Host: node.Name, Store: node.Store, Endpoint: endpoint, Members: c, Logger: node.Logger})
	c.t.Cleanup(node.Close)
	c.network.Attach(node.address, endpoint)
}

// startRollingRestart restarts nodes gracefully, one at a time. It closes finished after the last.
func (c *testCluster) startRollingRestart(nodes []*testNode) (finished <-chan struct{}) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, node := range nodes {
			if node.WaitForPeerTransfers(c.t.Context()) == nil {
				c.restartService(node)
			}
		}
	}()
	return done
}

// openSlowRead saves data on the first two nodes, and opens it on the third until that has leased both replicas.
func (c *testCluster) openSlowRead(data []byte) (core.Content, io.ReadCloser) {
	c.preferSecondNode()
	content := c.saveData(data)
	reader, err := c.nodes[2].Open(c.t.Context(), content, 0, content.Size, nil)
	require.NoError(c.t, err)
	time.Sleep(time.Second)
	return content, reader
}

func (c *testCluster) finishRead(reader io.ReadCloser, expected []byte) {
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(expected, actual))
}

func TestReadSurvivesADeleteRightAfterTheRestartOfItsHosts(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		data := c.generateData(largeSize)
		content, reader := c.openSlowRead(data)
		c.restartService(c.nodes[0])
		c.restartService(c.nodes[1])
		c.deleteContent(content)
		time.Sleep(2 * blobrpc.IdleTimeout)
		c.finishRead(reader, data)

		time.Sleep(time.Second)
		for _, replica := range content.Replicas {
			_, err := c.nodes[replica.Node-1].Store.OpenReader(blob.Key{Fingerprint: content.Fingerprint, ID: replica.Blob})
			require.ErrorIs(t, err, core.ErrContentMissing, "a pin has outlasted the read")
		}
	})
}

func TestRollingRestartWaitsForTheReadOfDeletedContent(t *testing.T) {
	runWithCluster(t, 3, func(_ *testing.T, c *testCluster) {
		data := c.generateData(largeSize)
		content, reader := c.openSlowRead(data)
		c.deleteContent(content)
		finished := c.startRollingRestart(c.nodes[:2])
		time.Sleep(2 * blobrpc.IdleTimeout)
		c.finishRead(reader, data)
		<-finished
	})
}

func TestRollingRestartDoesNotWaitForTheReadOfStoredContent(t *testing.T) {
	runWithCluster(t, 3, func(_ *testing.T, c *testCluster) {
		data := c.generateData(largeSize)
		_, reader := c.openSlowRead(data)
		<-c.startRollingRestart(c.nodes[:2])
		c.finishRead(reader, data)
	})
}

func TestRollingRestartWaitsForAnUpload(t *testing.T) {
	runWithCluster(t, 3, func(_ *testing.T, c *testCluster) {
		c.nodes[0].fillDisk() // so that both sessions are remote
		data := c.generateData(largeSize)
		var finished <-chan struct{}
		upload := c.stageBody(newInterruptedBody(data, largeSize/2, func() {
			synctest.Wait()
			finished = c.startRollingRestart(c.nodes[1:])
			time.Sleep(time.Minute)
		}), largeSize)
		c.sealUpload(upload, data)
		upload.Close()
		<-finished
	})
}
