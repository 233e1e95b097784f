package reapi_test

import (
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func getResultPath(action string) core.Path {
	return core.Path(instanceName + "/ac/" + computeDigest([]byte(action)).GetHash())
}

func TestHitRequiresAndKeepsEveryBlobThatItNames(t *testing.T) {
	h := startHarness(t)
	c := h.newClient(1, auth.Read)
	tree := encodeMessage(t, &remote.Tree{Root: newDirectory("in root"), Children: []*remote.Directory{newDirectory("in child")}})
	child := encodeMessage(t, newDirectory("below"))
	root := encodeMessage(t, newDirectory("above", computeDigest(child)))
	blobs := [][]byte{tree, child, root}
	for _, text := range []string{"file", "stdout", "stderr", "in root", "in child", "above", "below", "inlined"} {
		blobs = append(blobs, []byte(text))
	}
	result := &remote.ActionResult{
		OutputFiles: []*remote.OutputFile{
			{Path: "file", Digest: computeDigest([]byte("file"))},
			{Path: "empty", Digest: computeDigest(nil)},
			{Path: "without digest", Contents: []byte("without digest")},
			{Path: "inlined", Digest: computeDigest([]byte("inlined")), Contents: []byte("inlined")},
		},
		OutputDirectories: []*remote.OutputDirectory{
			{Path: "tree", TreeDigest: computeDigest(tree)}, {Path: "root", RootDirectoryDigest: computeDigest(root)},
		},
		StdoutDigest: computeDigest([]byte("stdout")), StderrDigest: computeDigest([]byte("stderr")),
	}
	_, err := c.GetResult(c.ctx, "action")
	requireCode(t, codes.NotFound, err)

	// Bazel's HTTP protocol has written these, so nothing is kept yet.
	h.putFile(getResultPath("action"), encodeMessage(t, result))
	for _, data := range blobs {
		h.putFile(getBlobPath(data), data)
	}
	actual, err := c.GetResult(c.ctx, "action")
	require.NoError(t, err)
	require.True(t, proto.Equal(result, actual))
	h.requireKept(getResultPath("action"))
	for _, data := range blobs {
		h.requireKept(getBlobPath(data))
	}

	for _, data := range blobs {
		h.deleteBlob(data)
		_, err = c.GetResult(c.ctx, "action")
		requireCode(t, codes.NotFound, err, string(data))
		h.putFile(getBlobPath(data), data)
	}
}

func TestResultIsReplacedAndItsOutputsAreInlinedOnRequest(t *testing.T) {
	h := startHarness(t)
	writer, reader := h.newClient(0, readWrite), h.newClient(1, auth.Read)
	require.NoError(t, writer.UpdateResult(writer.ctx, "action", &remote.ActionResult{}))
	_, err := reader.GetResult(reader.ctx, "action")
	require.NoError(t, err)

	require.NoError(t, writer.UpdateResult(writer.ctx, "action", &remote.ActionResult{
		StdoutDigest: writer.saveBlob([]byte("stdout")), StderrDigest: writer.saveBlob([]byte("stderr")),
		OutputFiles: []*remote.OutputFile{
			{Path: "large", Digest: writer.saveBlob(make([]byte, 2<<20))},
			{Path: "requested", Digest: writer.saveBlob([]byte("requested"))},
			{Path: "other", Digest: writer.saveBlob([]byte("other"))},
		},
	}))
	result, err := reader.GetActionResult(reader.ctx, &remote.GetActionResultRequest{
		InstanceName: instanceName + "/", ActionDigest: computeDigest([]byte("action")),
		InlineStdout: true, InlineOutputFiles: []string{"requested", "large"},
	})
	require.NoError(t, err)
	files := result.GetOutputFiles()
	require.Equal(t, [][]byte{[]byte("stdout"), nil, nil, []byte("requested"), nil},
		[][]byte{result.GetStdoutRaw(), result.GetStderrRaw(), files[0].GetContents(), files[1].GetContents(), files[2].GetContents()})
}

func TestInlinedOutputsAreVerifiedAndBecomeBlobs(t *testing.T) {
	c := startHarness(t).newClient(0, readWrite)
	file, stdout := []byte("file"), []byte("stdout")
	result := &remote.ActionResult{
		OutputFiles:  []*remote.OutputFile{{Path: "file", Digest: computeDigest(file), Contents: []byte("evil")}},
		StdoutDigest: computeDigest(stdout), StdoutRaw: stdout, StderrRaw: []byte("without digest"),
	}
	requireCode(t, codes.InvalidArgument, c.UpdateResult(c.ctx, "action", result))
	result.OutputFiles[0].Contents = file
	require.NoError(t, c.UpdateResult(c.ctx, "action", result))
	require.Empty(t, c.listMissing(computeDigest(file), computeDigest(stdout)))
	actual, err := c.GetResult(c.ctx, "action")
	require.NoError(t, err)
	require.True(t, proto.Equal(result, actual))
}

func TestInvalidResultIsRefusedOrIsAMiss(t *testing.T) {
	h := startHarness(t)
	c := h.newClient(0, readWrite)
	withoutDigest := &remote.ActionResult{OutputFiles: []*remote.OutputFile{{Path: "file"}}}
	for _, result := range []*remote.ActionResult{
		nil, withoutDigest, {StdoutDigest: &remote.Digest{Hash: "x"}}, {OutputDirectories: []*remote.OutputDirectory{{Path: "tree"}}},
	} {
		requireCode(t, codes.InvalidArgument, c.UpdateResult(c.ctx, "action", result), result)
	}
	withInvalidTree := &remote.ActionResult{OutputDirectories: []*remote.OutputDirectory{{TreeDigest: c.saveBlob([]byte{0xff})}}}
	for index, data := range [][]byte{{0xff}, make([]byte, 5<<20), encodeMessage(t, withoutDigest), encodeMessage(t, withInvalidTree)} {
		h.putFile(getResultPath("action"), data)
		_, err := c.GetResult(c.ctx, "action")
		requireCode(t, codes.NotFound, err, index)
	}
}
