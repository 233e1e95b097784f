package content

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

func TestUploadSizes(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		var totalSize int64
		for _, size := range []int64{
			1, testBlockSize - 1, testBlockSize, testBlockSize + 1, 2 * testBlockSize, largeSize,
		} {
			for _, declaredSize := range []int64{size, core.UnknownSize} {
				for _, wrap := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.DataErrReader} {
					data := c.generateData(int(size))
					upload := c.stageBody(wrap(bytes.NewReader(data)), declaredSize)
					content := c.sealUpload(upload, data)
					upload.Close()
					for _, node := range c.nodes {
						require.NoError(t, node.verifyRead(content))
					}
					totalSize += size
				}
			}
		}
		require.Equal(t, 2*totalSize, c.sumUsage().ContentBytes)
		require.Zero(t, c.sumUsage().UploadCount)
		require.Equal(t, core.EmptyFingerprint, c.stageBody(bytes.NewReader(nil), 0).Fingerprint())
	})
}

func TestStageNewSealsTwoReplicas(t *testing.T) {
	runWithEachSize(t, 2, func(t *testing.T, c *testCluster, data []byte) {
		upload, err := c.nodes[0].StageNew(t.Context(), bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		defer upload.Close()
		require.NoError(t, c.nodes[1].verifyRead(c.sealUpload(upload, data)))
	})
}

func TestRejectedBodyLeavesNoBytes(t *testing.T) {
	runWithEachSize(t, 2, func(t *testing.T, c *testCluster, data []byte) {
		size := int64(len(data))
		for _, test := range []struct {
			declaredSize      int64
			bodyErr, expected error
		}{
			{size + 1, io.EOF, core.ErrSizeMismatch},
			{size - 1, io.EOF, core.ErrSizeMismatch},
			{0, io.EOF, core.ErrSizeMismatch},
			{2 * testBlockSize, io.EOF, core.ErrSizeMismatch},
			{core.MaxFileSize + 1, io.EOF, core.ErrTooLarge},
			{size, core.ErrHashMismatch, core.ErrHashMismatch},
			{core.UnknownSize, io.ErrUnexpectedEOF, io.ErrUnexpectedEOF},
		} {
			_, err := c.nodes[0].Stage(t.Context(),
				io.MultiReader(bytes.NewReader(data), iotest.ErrReader(test.bodyErr)), test.declaredSize)
			require.ErrorIs(t, err, test.expected)
		}
		c.stageBody(bytes.NewReader(data), size).Close()
		require.Zero(t, c.sumUsage())
	})
}

func TestSaveSurvivesSecondHostFault(t *testing.T) {
	for name, injectFault := range hostFaults {
		for _, phase := range []string{"start", "stream", "seal"} {
			t.Run(name+"/"+phase, func(t *testing.T) {
				runWithEachSize(t, 3, func(t *testing.T, c *testCluster, data []byte) {
					c.preferSecondNode()
					enterPhase := func(current string) {
						if current == phase {
							injectFault(c, c.nodes[1])
						}
					}
					start := time.Now()
					enterPhase("start")
					upload := c.stageBody(newInterruptedBody(data, len(data)/4, func() { enterPhase("stream") }),
						int64(len(data)))
					enterPhase("seal")
					c.sealUpload(upload, data)
					upload.Close()
					require.Less(t, time.Since(start),
						map[int]time.Duration{smallSize: 100 * time.Millisecond, largeSize: 2 * time.Second}[len(data)])

					start = time.Now()
					require.Equal(t, c.nodes[2].Self, c.saveData(data).Replicas[1].Node)
					require.Less(t, time.Since(start), hedge.MinDelay, "a later save avoids the host")
					time.Sleep(blobrpc.IdleTimeout + time.Second)
					require.Zero(t, c.sumUsage().UploadCount)
				})
			})
		}
	}
}

func TestSaveIsRefusedWithoutSecondHost(t *testing.T) {
	for name, expected := range map[string]error{
		"kill": core.ErrUnavailable, "pause": core.ErrUnavailable, "full": core.ErrNoSpace,
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachSize(t, 3, func(t *testing.T, c *testCluster, data []byte) {
				c.UpdateMembers(func(index int, member *core.Member) {
					member.Host = fmt.Sprint(index % 2)
					c.nodes[index].Name = member.Host
				})
				hostFaults[name](c, c.nodes[1])
				start := time.Now()
				upload, err := c.nodes[0].Stage(t.Context(), bytes.NewReader(data), core.UnknownSize)
				if err == nil {
					_, _, err = upload.Seal(t.Context())
					upload.Close()
				}
				require.ErrorIs(t, core.NewFailure(err).Err(), expected)
				require.LessOrEqual(t, time.Since(start), blobrpc.ProgressTimeout)
				require.Zero(t, c.sumUsage().UploadCount)
			})
		})
	}
}

func TestSaveBypassesLocalDisk(t *testing.T) {
	runWithEachSize(t, 3, func(t *testing.T, c *testCluster, data []byte) {
		for _, role := range []core.Role{core.Draining, core.Active} {
			c.UpdateMembers(func(index int, member *core.Member) {
				if index == 0 {
					member.Role = role
				}
			})
			c.saveData(data)
			require.Zero(t, c.nodes[0].Store.GetUsage().BlobCount)
			c.nodes[0].fillDisk()
		}
	})
}

func TestSealAgainAfterDeletion(t *testing.T) {
	runWithEachSize(t, 3, func(t *testing.T, c *testCluster, data []byte) {
		upload := c.stageBody(bytes.NewReader(data), core.UnknownSize)
		ids := map[core.BlobID]bool{}
		for round := range 3 {
			content := c.sealUpload(upload, data)
			ids[content.Replicas[0].Blob], ids[content.Replicas[1].Blob] = true, true
			c.deleteContent(content)
			if round == 1 {
				c.network.Detach(c.nodes[content.Replicas[1].Node-1].address)
			}
		}
		require.Len(t, ids, 6)
		upload.Close()
		require.Zero(t, c.sumUsage())
	})
}

func TestSlowUploadIsKeptAndSealedAtCurrentEpoch(t *testing.T) {
	runWithEachSize(t, 2, func(t *testing.T, c *testCluster, data []byte) {
		upload := c.stageBody(newInterruptedBody(data, len(data)/2, func() { time.Sleep(10 * blobrpc.IdleTimeout) }),
			core.UnknownSize)
		defer upload.Close()
		c.nodes[0].Endpoint.Epochs().Observe(30)
		_, epoch, err := upload.Seal(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 30, epoch)
	})
}

func TestUploadOfSilentCoordinatorIsRemoved(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.stageBody(bytes.NewReader(c.generateData(largeSize)), largeSize)
		require.EqualValues(t, 2*largeSize, c.sumUsage().ContentBytes)
		c.network.Pause(c.nodes[0].address)
		time.Sleep(blobrpc.IdleTimeout + time.Second)
		require.Zero(t, c.nodes[1].Store.GetUsage())
	})
}

func TestSealWithoutProgressIsRefused(t *testing.T) {
	runWithEachSize(t, 2, func(t *testing.T, c *testCluster, data []byte) {
		upload := c.stageBody(bytes.NewReader(data), int64(len(data)))
		defer upload.Close()
		c.network.Pause(c.nodes[1].address)
		start := time.Now()
		_, _, err := upload.Seal(t.Context())
		require.ErrorIs(t, err, core.ErrUnavailable)
		require.LessOrEqual(t, time.Since(start), blobrpc.ProgressTimeout)
	})
}
