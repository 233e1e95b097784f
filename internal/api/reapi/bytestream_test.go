package reapi_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/reapitest"
)

const readWrite = auth.Read | auth.Write

func TestBlobsAreReadInEitherFormOnAnotherNode(t *testing.T) {
	h := startHarness(t)
	writer, reader := h.newClient(0, readWrite), h.newClient(1, auth.Read)
	for _, size := range []int{0, 1, 5000, 200 << 10, 1 << 20, 1<<20 + 1, largeSize} {
		for _, isCompressed := range []bool{false, true} {
			data := generateContent(fmt.Sprint(size, isCompressed), size)
			sent := data
			if isCompressed {
				sent = compress(t, data)
			} else {
				_, _ = rand.Read(data) // The stored form is then not compressed.
			}
			blob := computeDigest(data)
			committedSize, err := writer.Upload(writer.ctx, writer.FormatUpload(blob, isCompressed)+"/metadata/blobs", sent)
			require.NoError(t, err, size)
			require.EqualValues(t, len(sent), committedSize)

			for _, offset := range []int{0, size / 3, size} {
				received, err := reader.Download(reader.ctx, blob, false, int64(offset), 0)
				require.NoError(t, err)
				require.True(t, bytes.Equal(data[offset:], received), "size %d, offset %d", size, offset)
				received, err = reader.Download(reader.ctx, blob, false, int64(offset), 10)
				require.NoError(t, err)
				require.Equal(t, data[offset:min(size, offset+10)], received)
				received, err = reader.Download(reader.ctx, blob, true, int64(offset), 0)
				require.NoError(t, err)
				require.True(t, bytes.Equal(data[offset:], decompress(t, received)), "size %d, offset %d", size, offset)
				if isCompressed && size-offset > 1000 {
					require.Less(t, len(received), (size-offset)*2/3)
				}
			}
		}
	}
	h.waitUntilIdle()
}

func TestInvalidReadsGetTheirCodes(t *testing.T) {
	c := startHarness(t).newClient(0, readWrite)
	blob := c.saveBlob([]byte("content"))
	for name, test := range map[string]struct {
		blob          *remote.Digest
		isCompressed  bool
		offset, limit int64
		expected      codes.Code
	}{
		"absent":             {blob: computeDigest([]byte("other")), expected: codes.NotFound},
		"other size":         {blob: &remote.Digest{Hash: blob.GetHash(), SizeBytes: 6}, expected: codes.NotFound},
		"size zero":          {blob: &remote.Digest{Hash: blob.GetHash()}, expected: codes.NotFound},
		"negative offset":    {blob: blob, offset: -1, expected: codes.OutOfRange},
		"offset after end":   {blob: blob, offset: 8, expected: codes.OutOfRange},
		"negative limit":     {blob: blob, limit: -1, expected: codes.InvalidArgument},
		"compressed limit":   {blob: blob, isCompressed: true, limit: 1, expected: codes.InvalidArgument},
		"uppercase hash":     {blob: &remote.Digest{Hash: strings.ToUpper(blob.GetHash()), SizeBytes: 7}, expected: codes.InvalidArgument},
		"SHA-1":              {blob: &remote.Digest{Hash: blob.GetHash()[:40], SizeBytes: 7}, expected: codes.InvalidArgument},
		"long hash":          {blob: &remote.Digest{Hash: blob.GetHash() + "00", SizeBytes: 7}, expected: codes.InvalidArgument},
		"negative size":      {blob: &remote.Digest{Hash: blob.GetHash(), SizeBytes: -1}, expected: codes.InvalidArgument},
		"other function":     {blob: &remote.Digest{Hash: "blake3/" + blob.GetHash(), SizeBytes: 7}, expected: codes.InvalidArgument},
		"size above maximum": {blob: &remote.Digest{Hash: blob.GetHash(), SizeBytes: 1 << 41}, expected: codes.InvalidArgument},
	} {
		_, err := c.Download(c.ctx, test.blob, test.isCompressed, test.offset, test.limit)
		requireCode(t, test.expected, err, name)
	}
}

func TestInvalidUploadsStoreNothing(t *testing.T) {
	h := startHarness(t)
	c := h.newClient(0, readWrite)
	skippableFrame := []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0}
	for _, size := range []int{100 << 10, largeSize} {
		data := generateContent("data", size)
		blob, frames := computeDigest(data), compress(t, data)
		plainName, compressedName := c.FormatUpload(blob, false), c.FormatUpload(blob, true)
		alterUpload := func(alter func(last *bytestream.WriteRequest)) []*bytestream.WriteRequest {
			messages := splitUpload(plainName, data)
			alter(messages[len(messages)-1])
			return messages
		}
		zeroHash := &remote.Digest{Hash: strings.Repeat("0", 64), SizeBytes: blob.GetSizeBytes()}
		for name, messages := range map[string][]*bytestream.WriteRequest{
			"no message":         nil,
			"other bytes":        splitUpload(plainName, generateContent("other", size)),
			"short":              splitUpload(plainName, data[1:]),
			"long":               splitUpload(plainName, append(slices.Clone(data), 0)),
			"zero hash":          splitUpload(c.FormatUpload(zeroHash, false), data),
			"bytes as empty":     splitUpload(c.FormatUpload(computeDigest(nil), false), data),
			"not zstd":           splitUpload(compressedName, data),
			"truncated frame":    splitUpload(compressedName, frames[:len(frames)-5]),
			"trailing bytes":     splitUpload(compressedName, append(slices.Clone(frames), "trailer"...)),
			"other compressed":   splitUpload(compressedName, compress(t, generateContent("other", size))),
			"endless padding":    splitUpload(compressedName, slices.Concat(bytes.Repeat(skippableFrame, size/4), frames)),
			"gap":                alterUpload(func(last *bytestream.WriteRequest) { last.WriteOffset++ }),
			"changed name":       alterUpload(func(last *bytestream.WriteRequest) { last.ResourceName = compressedName }),
			"nonzero start":      {{ResourceName: plainName, WriteOffset: 1, Data: data[1:2]}},
			"name of a download": splitUpload(instanceName+"/"+reapitest.FormatBlob(blob, false), data),
			"other compressor":   splitUpload(strings.Replace(compressedName, "zstd", "deflate", 1), frames),
			"incomplete name":    splitUpload(instanceName+"/uploads/id/compressed-blobs/zstd", data),
		} {
			_, err := c.startUpload(messages...).CloseAndRecv()
			requireCode(t, codes.InvalidArgument, err, name, size)
		}
		require.Len(t, c.listMissing(blob), 1)
	}
	h.waitUntilIdle()
}

func TestCompressionBombIsRefusedBeforeItsEnd(t *testing.T) {
	c := startHarness(t).newClient(0, readWrite)
	frame := compress(t, make([]byte, 64<<20))
	bomb := bytes.Repeat(frame, (32<<10)/len(frame)+1)
	_, err := c.Upload(c.ctx, c.FormatUpload(computeDigest(make([]byte, 1000)), true), bomb)
	requireCode(t, codes.InvalidArgument, err)

	// The stream stays open, so the answer cannot have waited for the rest.
	name := c.FormatUpload(computeDigest(make([]byte, largeSize)), true)
	err = c.startUpload(&bytestream.WriteRequest{ResourceName: name, Data: bomb}).RecvMsg(&bytestream.WriteResponse{})
	requireCode(t, codes.InvalidArgument, err)

	_, err = c.Upload(c.ctx, name, compress(t, make([]byte, largeSize), zstd.WithWindowSize(16<<20)))
	requireCode(t, codes.InvalidArgument, err)
	require.ErrorContains(t, err, "window")
}

func TestInterruptedUploadResumesAtItsCommittedSize(t *testing.T) {
	h := startHarness(t)
	first, second := h.newClient(0, readWrite), h.newClient(1, readWrite)
	for _, size := range []int{300 << 10, largeSize} {
		data := generateContent("data", size)
		name := first.FormatUpload(computeDigest(data), false)
		messages := splitUpload(name, data)
		queryStatus := func() *bytestream.QueryWriteStatusResponse {
			response, err := second.QueryWriteStatus(second.ctx, &bytestream.QueryWriteStatusRequest{ResourceName: name})
			require.NoError(t, err)
			return response
		}

		response, err := first.startUpload(messages[:len(messages)-1]...).CloseAndRecv()
		require.NoError(t, err)
		require.Zero(t, response.GetCommittedSize())
		canceled := *first
		ctx, cancel := context.WithCancel(first.ctx)
		canceled.ctx = ctx
		canceled.startUpload(messages[:len(messages)-1]...)
		cancel()
		require.Zero(t, queryStatus().GetCommittedSize())
		require.False(t, queryStatus().GetComplete())

		second.saveBlob(data)
		require.EqualValues(t, size, queryStatus().GetCommittedSize())
		require.True(t, queryStatus().GetComplete())
		response, err = first.startUpload(&bytestream.WriteRequest{ResourceName: name, WriteOffset: 5}).CloseAndRecv()
		require.NoError(t, err)
		require.EqualValues(t, size, response.GetCommittedSize())
	}
	h.waitUntilIdle()
}

func TestUploadCompletesEarlyOnlyForReadableContent(t *testing.T) {
	h := startHarness(t)
	data := generateContent("data", largeSize)
	blob := h.newClient(0, readWrite).saveBlob(data)
	for name, test := range map[string]struct {
		client     *client
		isReadable bool
	}{
		"same instance":             {h.newClient(1, readWrite), true},
		"link grant":                {h.newClientOf(1, "linker", readWrite|auth.Link), true},
		"other instance":            {h.newClientOf(1, "other", readWrite), false},
		"no read grant":             {h.newClient(1, auth.Write), false},
		"link grant, no read grant": {h.newClient(1, auth.Write|auth.Link), false},
	} {
		for isCompressed, expectedSize := range map[bool]int64{false: largeSize, true: -1} {
			resourceName := test.client.FormatUpload(blob, isCompressed)
			response, err := test.client.startUpload(&bytestream.WriteRequest{ResourceName: resourceName}).CloseAndRecv()
			require.NoError(t, err, name)
			written, err := test.client.QueryWriteStatus(test.client.ctx, &bytestream.QueryWriteStatusRequest{ResourceName: resourceName})
			require.NoError(t, err, name)
			require.Equal(t, test.isReadable, written.GetComplete(), name)
			if !test.isReadable {
				expectedSize = 0
			}
			require.Equal(t, expectedSize, response.GetCommittedSize(), name)
		}
	}
}
