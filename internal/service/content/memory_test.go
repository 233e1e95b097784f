package content

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/download"
)

// minTransferCost is the memory without which a large transfer does not start.
var minTransferCost = buffer.GetCost(testBlockSize) + blobrpc.StreamCost

func startLimitedRequest(t *testing.T, optionalBytes int64) (context.Context, *admission.Controller) {
	controller := admission.New(admission.Limits{MemoryBytes: minTransferCost, OptionalBytes: optionalBytes})
	ctx, request := controller.StartRequest(t.Context(), nil, 0)
	t.Cleanup(request.Finish)
	return ctx, controller
}

func TestReadaheadUsesOnlyOptionalMemory(t *testing.T) {
	for optionalBytes, readaheadCount := range map[int64]int64{0: 0, 1 << 20: download.MaxReadaheadDepth - 1} {
		runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
			data := c.generateData(largeSize)
			content := c.saveData(data)
			ctx, controller := startLimitedRequest(t, optionalBytes)
			reader, err := c.nodes[2].Open(ctx, content, 0, largeSize, nil)
			require.NoError(t, err)
			expectedBytes := minTransferCost + readaheadCount*buffer.GetCost(testBlockSize)
			require.Equal(t, expectedBytes, controller.GetUsage().ReservedBytes)
			_, err = c.nodes[2].Open(ctx, content, 0, largeSize, nil)
			require.ErrorIs(t, err, core.ErrOverloaded)

			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, data, actual)
			require.NoError(t, reader.Close())
			require.Zero(t, controller.GetUsage())
		})
	}
}

func TestUploadWithoutPipelineSurvivesHostFault(t *testing.T) {
	for name, injectFault := range hostFaults {
		for _, size := range []int64{largeSize, core.UnknownSize} {
			t.Run(name, func(t *testing.T) {
				runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
					c.preferSecondNode()
					data, start := c.generateData(largeSize), time.Now()
					ctx, controller := startLimitedRequest(t, 0)
					body := newInterruptedBody(data, largeSize/2, func() {
						synctest.Wait()
						peerUsage := c.nodes[1].GetPeerMemoryUsage()
						require.EqualValues(t, blobrpc.StreamCost, peerUsage.ReservedBytes,
							"a stalled upload holds no block there")
						injectFault(c, c.nodes[1])
					})
					upload, err := c.nodes[0].Stage(ctx, body, size)
					require.NoError(t, err)
					c.sealUpload(upload, data)
					require.Less(t, time.Since(start), 2*hedge.StallDelay)
					upload.Close()
					synctest.Wait()
					require.Zero(t, controller.GetUsage())
					require.Zero(t, c.nodes[2].GetPeerMemoryUsage())
				})
			})
		}
	}
}
