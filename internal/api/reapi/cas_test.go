package reapi_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

type batchItem = remote.BatchUpdateBlobsRequest_Request

func (c *client) updateBlobs(items ...*batchItem) (itemCodes []codes.Code, _ error) {
	response, err := c.BatchUpdateBlobs(c.ctx, &remote.BatchUpdateBlobsRequest{InstanceName: c.Instance, Requests: items})
	for index, result := range response.GetResponses() {
		require.Equal(c.t, items[index].GetDigest().GetHash(), result.GetDigest().GetHash())
		itemCodes = append(itemCodes, codes.Code(result.GetStatus().GetCode()))
	}
	return itemCodes, err
}

func TestItemsOfABatchSucceedOrFailIndependently(t *testing.T) {
	c := startHarness(t).newClient(0, readWrite)
	small, large, absent := generateContent("small", 5000), generateContent("large", 2<<20), generateContent("absent", 5000)
	const zstd = remote.Compressor_ZSTD
	itemCodes, err := c.updateBlobs(
		&batchItem{Digest: computeDigest(small), Data: small},
		&batchItem{Digest: computeDigest(small), Data: small},
		&batchItem{Digest: computeDigest(large), Data: compress(t, large), Compressor: zstd},
		&batchItem{Digest: computeDigest(nil)},
		&batchItem{Digest: computeDigest(absent), Data: small},
		&batchItem{Digest: computeDigest(absent), Data: absent[1:]},
		&batchItem{Digest: computeDigest(absent), Data: compress(t, make([]byte, 64<<20)), Compressor: zstd},
		&batchItem{Digest: computeDigest(absent), Data: absent, Compressor: remote.Compressor_DEFLATE},
		&batchItem{Digest: &remote.Digest{Hash: computeDigest(absent).GetHash()}},
		&batchItem{Data: absent},
	)
	require.NoError(t, err)
	const invalid = codes.InvalidArgument
	require.Equal(t, []codes.Code{0, 0, 0, 0, invalid, invalid, invalid, invalid, invalid, invalid}, itemCodes)

	blobs := []*remote.Digest{computeDigest(small), {Hash: "x"}, computeDigest(absent), computeDigest(large), computeDigest(nil)}
	for _, compressors := range [][]remote.Compressor_Value{nil, {zstd}} {
		response, err := c.BatchReadBlobs(c.ctx, &remote.BatchReadBlobsRequest{
			InstanceName: instanceName, Digests: blobs, AcceptableCompressors: compressors,
		})
		require.NoError(t, err)
		for index, expected := range [][]byte{small, nil, nil, large, nil} {
			result := response.GetResponses()[index]
			require.EqualValues(t, []codes.Code{0, invalid, codes.NotFound, 0, 0}[index], result.GetStatus().GetCode())
			require.Equal(t, compressors != nil && expected != nil, result.GetCompressor() == zstd)
			if result.GetCompressor() == zstd {
				result.Data = decompress(t, result.GetData())
			}
			require.True(t, bytes.Equal(expected, result.GetData()), index)
		}
	}
}

func TestOversizedBatchesAreRefused(t *testing.T) {
	c := startHarness(t).newClient(0, readWrite)
	capabilities, err := c.GetCapabilities(c.ctx, &remote.GetCapabilitiesRequest{InstanceName: instanceName})
	require.NoError(t, err)
	limit := int(capabilities.GetCacheCapabilities().GetMaxBatchTotalSizeBytes())
	for size, expected := range map[int]codes.Code{limit: codes.OK, limit + 1: codes.InvalidArgument, 5 << 20: codes.ResourceExhausted} {
		data := make([]byte, size)
		_, err = c.updateBlobs(&batchItem{Digest: computeDigest(data), Data: data})
		requireCode(t, expected, err, size)
		_, err = c.BatchReadBlobs(c.ctx, &remote.BatchReadBlobsRequest{InstanceName: instanceName, Digests: []*remote.Digest{computeDigest(data)}})
		requireCode(t, min(expected, codes.InvalidArgument), err, size)
	}
	_, err = c.updateBlobs(&batchItem{
		Digest: &remote.Digest{Hash: computeDigest(nil).GetHash(), SizeBytes: 1 << 40}, Compressor: remote.Compressor_ZSTD,
	})
	requireCode(t, codes.InvalidArgument, err)
}

func TestMissingBlobsAreFoundAmongThousands(t *testing.T) {
	h := startHarness(t)
	var blobs []*remote.Digest
	var items []*batchItem
	var expected []int
	for index := range 9000 {
		data := fmt.Append(nil, index)
		if blobs = append(blobs, computeDigest(data)); index%4 == 3 {
			items = append(items, &batchItem{Digest: blobs[index], Data: data})
		} else {
			expected = append(expected, index)
		}
	}
	itemCodes, err := h.newClient(0, readWrite).updateBlobs(items...)
	require.NoError(t, err)
	require.Equal(t, make([]codes.Code, len(items)), itemCodes)
	require.Equal(t, expected, h.newClient(1, auth.Read).listMissing(append(blobs, computeDigest(nil))...))
	require.Len(t, h.newClient(1, auth.Write).listMissing(append(blobs, computeDigest(nil))...), len(blobs))
	require.Len(t, h.newClientOf(2, "other", readWrite|auth.Link).listMissing(blobs...), len(blobs))
}

func TestFileWithOtherBytesIsNoBlobUntilAnUploadReplacesIt(t *testing.T) {
	h := startHarness(t)
	c := h.newClient(0, readWrite)
	for _, size := range []int{100, largeSize - 100} {
		data := generateContent("data", size)
		blob := computeDigest(data)
		h.putFile(getBlobPath(data), generateContent("other", size))
		require.Len(t, c.listMissing(blob), 1)
		_, err := c.Download(c.ctx, blob, false, 0, 0)
		requireCode(t, codes.NotFound, err)
		response, err := c.BatchReadBlobs(c.ctx, &remote.BatchReadBlobsRequest{InstanceName: instanceName, Digests: []*remote.Digest{blob}})
		require.NoError(t, err)
		require.EqualValues(t, codes.NotFound, response.GetResponses()[0].GetStatus().GetCode())

		c.saveBlob(data)
		require.Empty(t, c.listMissing(blob))
	}
}

// getKeptUntil returns the time before which retention leaves path.
func (h *harness) getKeptUntil(path core.Path) core.Timestamp {
	file, err := h.Nodes[0].Volume.Stat(h.t.Context(), path)
	require.NoError(h.t, err)
	return file.KeptUntil
}

func (h *harness) requireKept(path core.Path) {
	file, err := h.Nodes[0].Volume.Stat(h.t.Context(), path)
	require.NoError(h.t, err)
	require.GreaterOrEqual(h.t, file.KeptUntil, file.Modified.Add(core.DefaultKeepReportedAge), path)
}

func TestReportedBlobIsKeptAndLaterChecksWriteNothing(t *testing.T) {
	h := startHarness(t)
	c := h.newClient(0, readWrite)
	uploaded, foreign := []byte("uploaded"), []byte("foreign")
	c.saveBlob(uploaded)
	h.requireKept(getBlobPath(uploaded))
	h.putFile(getBlobPath(foreign), foreign)
	require.Zero(t, h.getKeptUntil(getBlobPath(foreign)))
	require.Empty(t, c.listMissing(computeDigest(foreign)))
	h.requireKept(getBlobPath(foreign))

	for _, data := range [][]byte{uploaded, foreign} {
		expected := h.getKeptUntil(getBlobPath(data))
		require.Empty(t, c.listMissing(computeDigest(data)))
		require.Equal(t, expected, h.getKeptUntil(getBlobPath(data)))
	}
}

// listTree returns the name of the first file of each directory, and the tokens of the pages.
func (c *client) listTree(request *remote.GetTreeRequest) (names, tokens []string, _ error) {
	request.InstanceName = c.Instance
	stream, err := c.GetTree(c.ctx, request)
	for err == nil {
		var page *remote.GetTreeResponse
		if page, err = stream.Recv(); err == nil {
			tokens = append(tokens, page.GetNextPageToken())
		}
		for _, directory := range page.GetDirectories() {
			names = append(names, directory.GetFiles()[0].GetName())
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return names, tokens, err
}

func newDirectory(fileName string, children ...*remote.Digest) *remote.Directory {
	directory := &remote.Directory{Files: []*remote.FileNode{{Name: fileName, Digest: computeDigest([]byte(fileName))}}}
	for index, child := range children {
		directory.Directories = append(directory.Directories, &remote.DirectoryNode{Name: fmt.Sprint(index), Digest: child})
	}
	return directory
}

func TestTreeIsListedInPagesWithoutItsMissingParts(t *testing.T) {
	c := startHarness(t).newClient(0, readWrite)
	saveDirectory := func(name string, children ...*remote.Digest) *remote.Digest {
		return c.saveBlob(encodeMessage(t, newDirectory(name, children...)))
	}
	absent, shared := computeDigest([]byte("absent")), saveDirectory("e")
	root := saveDirectory("a", saveDirectory("b", shared), absent, saveDirectory("c", shared, saveDirectory("f")), saveDirectory("d"))

	names, tokens, err := c.listTree(&remote.GetTreeRequest{RootDigest: root, PageSize: 2})
	require.NoError(t, err)
	require.Equal(t, "abcdef", strings.Join(names, ""))
	require.Len(t, tokens, 3)
	require.Empty(t, tokens[2])
	names, _, err = c.listTree(&remote.GetTreeRequest{RootDigest: root, PageToken: tokens[0]})
	require.NoError(t, err)
	require.Equal(t, "cdef", strings.Join(names, ""))

	// Without the set of visited directories, this tree would have 2^40 of them.
	for range 40 {
		shared = saveDirectory("x", shared, shared)
	}
	names, _, err = c.listTree(&remote.GetTreeRequest{RootDigest: shared})
	require.NoError(t, err)
	require.Len(t, names, 41)

	_, _, err = c.listTree(&remote.GetTreeRequest{RootDigest: absent})
	requireCode(t, codes.NotFound, err)
	for _, request := range []*remote.GetTreeRequest{
		{}, {RootDigest: root, PageToken: "x"}, {RootDigest: root, PageSize: -1}, {RootDigest: c.saveBlob([]byte{0xff})},
	} {
		_, _, err = c.listTree(request)
		requireCode(t, codes.InvalidArgument, err, request)
	}
}
