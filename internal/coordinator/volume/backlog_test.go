package volume_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
)

// slowConversions delays the read-back of fragments, which only a conversion requests.
type slowConversions struct {
	rpc.Transport
	delay *atomic.Int64
}

func (s slowConversions) OpenStream(ctx context.Context, address string) (rpc.FrameStream, error) {
	stream, err := s.Transport.OpenStream(ctx, address)
	return slowVerifications{stream, s.delay}, err
}

type slowVerifications struct {
	rpc.FrameStream
	delay *atomic.Int64
}

func (s slowVerifications) SendFrame(kind byte, frame []byte) error {
	if upload.IsFragmentVerification(frame) {
		time.Sleep(time.Duration(s.delay.Load()))
	}
	return s.FrameStream.SendFrame(kind, frame)
}

func TestSavesCodeAllSizesWhileConversionsAreFarBehind(t *testing.T) {
	var delay atomic.Int64
	delay.Store(int64(8 * time.Second))
	runLargeCluster(t, func(c testCluster) {
		fileCount := 0
		isCodedAtOnce := func(size int) bool {
			fileCount++
			path, data := core.Path(fmt.Sprint(fileCount)), generateData(size)
			copy(data, path+"/")
			c.putFile(0, path, data)
			isCoded := c.lookUpEntry(data).Encoding != nil
			c.requireContent(1, path, data)
			return isCoded
		}
		for range 150 {
			require.False(c, isCodedAtOnce(codedBlockSize))
		}
		c.WaitUntil(func() error {
			// The large body is streamed before its own lookup, so it follows the report of the small one's leader.
			if !isCodedAtOnce(codedBlockSize) || !isCodedAtOnce(2*codedBlockSize) {
				return fmt.Errorf("save %d has written replicas", fileCount)
			}
			return nil
		})
		require.False(c, isCodedAtOnce(100), "too small for a code")

		delay.Store(0)
		c.waitForConvergence()
		require.False(c, slices.ContainsFunc(c.Nodes, func(n *node.Node) bool { return n.Repairer.IsFarBehind() }))
		require.False(c, isCodedAtOnce(codedBlockSize))
	}, func(config *node.Config) {
		config.Blob.BlockSize = codedBlockSize
		config.EpochInterval, config.Transport = time.Second, slowConversions{config.Transport, &delay}
	})
}
