package reapi_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wutong-build/dedupvol/internal/api"
)

// The uploads send no data, and reserve more memory than the node has for running and for waiting requests.
func TestRefusedUploadsGetTheirStatusWhenOthersEnd(t *testing.T) {
	const connectionCount, streamCount = 4, 175
	h := startHarness(t)
	token := h.CreateToken(readWrite)
	var streams []bytestream.ByteStream_WriteClient
	for range connectionCount {
		c := h.connect(0, token.ID+"."+token.Secret, instanceName)
		for range streamCount {
			blob := computeDigest(fmt.Append(nil, len(streams)))
			blob.SizeBytes = largeSize
			streams = append(streams, c.startUpload(&bytestream.WriteRequest{ResourceName: c.FormatUpload(blob, false)}))
		}
	}
	h.WaitUntil(func() error {
		openCount, admittedCount := h.sumMetric("requests_in_flight"), h.sumMetric("requests_admitted")
		if int(openCount) < len(streams) || admittedCount > openCount-100 {
			return fmt.Errorf("%v calls are open, of which %v are admitted", openCount, admittedCount)
		}
		return nil
	})

	for _, stream := range streams {
		require.NoError(t, stream.CloseSend())
	}
	counts := map[codes.Code]int{}
	for _, stream := range streams {
		counts[status.Code(stream.RecvMsg(&bytestream.WriteResponse{}))]++
	}
	require.Positive(t, counts[codes.OK])
	require.Equal(t, len(streams), counts[codes.OK]+counts[codes.Unavailable], counts)
	h.waitUntilIdle()
}

// A client can fill its window faster than a busy node reads, whatever size it has declared.
func TestUnfinishedUploadReservesItsWindow(t *testing.T) {
	h := startHarness(t)
	c, data := h.newClient(0, readWrite), generateContent("window", 100<<10)
	messages := splitUpload(c.FormatUpload(computeDigest(data), false), data)
	stream := c.startUpload(messages[0])
	h.WaitUntil(func() error {
		if size := h.sumMetric("reserved_bytes"); size < api.HTTP2WindowSize {
			return fmt.Errorf("the upload has reserved %v bytes", size)
		}
		return nil
	})
	require.NoError(t, stream.Send(messages[1]))
	_, err := stream.CloseAndRecv()
	require.NoError(t, err)
	h.waitUntilIdle()
}
