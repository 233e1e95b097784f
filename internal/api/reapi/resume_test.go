package reapi_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/reapitest"
)

const resumableSize = 64 << 20

// splitResumption returns the messages that send data from offset on.
func splitResumption(name string, offset int64, data []byte) []*bytestream.WriteRequest {
	messages := splitUpload(name, data)
	for _, message := range messages {
		message.WriteOffset += offset
	}
	return messages
}

func (c *client) queryCommittedSize(name string) int64 {
	response, err := c.QueryWriteStatus(c.ctx, &bytestream.QueryWriteStatusRequest{ResourceName: name})
	require.NoError(c.t, err)
	require.False(c.t, response.GetComplete())
	return response.GetCommittedSize()
}

func (h *harness) requireNoParts() {
	listing, err := h.Nodes[0].Volume.List(h.t.Context(), core.ListRequest{Prefix: namespace.PartPrefix})
	require.NoError(h.t, err)
	require.Empty(h.t, listing.Files)
}

func TestLargeUploadContinuesOnOtherNodesInEitherForm(t *testing.T) {
	h := startHarness(t)
	created := h.CreateToken(readWrite, instanceName+"/")
	token := created.ID + "." + created.Secret
	first, second, third := h.connect(0, token, instanceName), h.connect(1, token, instanceName), h.connect(2, token, instanceName)
	data := generateContent("data", resumableSize)
	blob := computeDigest(data)
	name, compressedName := first.FormatUpload(blob, false), first.FormatUpload(blob, true)

	response, err := first.startUpload(splitUpload(name, data)[:100]...).CloseAndRecv()
	require.NoError(t, err)
	require.EqualValues(t, 100*64<<10, response.GetCommittedSize())
	offset := second.queryCommittedSize(name)
	require.Equal(t, response.GetCommittedSize(), offset)
	require.Zero(t, h.newClient(1, readWrite).queryCommittedSize(name), "another token has its own parts")
	_, err = second.startUpload(splitResumption(name, offset+1, data[offset+1:])...).CloseAndRecv()
	requireCode(t, codes.InvalidArgument, err)

	response, err = first.startUpload(splitUpload(name, data)[:2]...).CloseAndRecv()
	require.NoError(t, err)
	require.Equal(t, offset, response.GetCommittedSize(), "a restart must not lower the committed size")
	response, err = first.startUpload(splitUpload(name, data)[:101]...).CloseAndRecv()
	require.NoError(t, err)
	offset += 64 << 10
	require.Equal(t, offset, response.GetCommittedSize())

	// The messages exceed the windows of flow control, so the node has read some before the connection closes.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := second.Write(ctx)
	require.NoError(t, err)
	reapitest.SendMessages(stream, splitResumption(compressedName, offset, compress(t, data[offset:]))[:100])
	cancel()
	h.waitUntilIdle()
	require.Greater(t, third.queryCommittedSize(name), offset+1<<20)
	require.Len(t, third.listMissing(blob), 1)

	offset = third.queryCommittedSize(name)
	frames := compress(t, data[offset:])
	response, err = third.startUpload(splitResumption(compressedName, offset, frames)...).CloseAndRecv()
	require.NoError(t, err)
	require.Equal(t, offset+int64(len(frames)), response.GetCommittedSize())
	received, err := first.Download(first.ctx, blob, false, 0, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
	h.requireKept(getBlobPath(data))
	h.requireNoParts()
}

func TestLargeUploadIsVerifiedBeforeItGetsItsPath(t *testing.T) {
	h := startHarness(t)
	c := h.newClient(0, auth.Write)
	data := make([]byte, resumableSize)
	blob := computeDigest(data)
	name, compressedName := c.FormatUpload(blob, false), c.FormatUpload(blob, true)
	_, err := c.startUpload(&bytestream.WriteRequest{ResourceName: name, Data: []byte{1}}).CloseAndRecv()
	require.NoError(t, err)
	_, err = c.startUpload(splitResumption(compressedName, 1, compress(t, data[1:]))...).CloseAndRecv()
	require.ErrorContains(t, err, "have the SHA-256")
	frames := compress(t, data)
	for index, sent := range [][]byte{compress(t, data[:100]), bytes.Repeat(frames, 2), frames[:len(frames)-5]} {
		_, err = c.Upload(c.ctx, compressedName, sent)
		requireCode(t, codes.InvalidArgument, err, index)
	}
	_, err = h.Nodes[0].Volume.Stat(t.Context(), getBlobPath(data))
	require.ErrorIs(t, err, core.ErrNotFound)
	h.requireNoParts()

	_, err = c.Upload(c.ctx, compressedName, frames)
	require.NoError(t, err)
	require.Empty(t, h.newClient(1, auth.Read).listMissing(blob))
	linker := h.newClientOf(1, "linker", readWrite|auth.Link)
	response, err := linker.startUpload(&bytestream.WriteRequest{ResourceName: linker.FormatUpload(blob, true)}).CloseAndRecv()
	require.NoError(t, err)
	require.EqualValues(t, -1, response.GetCommittedSize())
	h.requireNoParts()
}
