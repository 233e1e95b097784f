package reapi_test

import (
	"bytes"
	"strings"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// callAllMethods returns the error of each method for the blob data and the action "action".
func (c *client) callAllMethods(data []byte) map[string]error {
	blob, errs := computeDigest(data), map[string]error{}
	blobs := []*remote.Digest{blob}
	_, errs["capabilities"] = c.GetCapabilities(c.ctx, &remote.GetCapabilitiesRequest{InstanceName: c.Instance})
	_, errs["find"] = c.FindMissingBlobs(c.ctx, &remote.FindMissingBlobsRequest{InstanceName: c.Instance, BlobDigests: blobs})
	_, errs["batch read"] = c.BatchReadBlobs(c.ctx, &remote.BatchReadBlobsRequest{InstanceName: c.Instance, Digests: blobs})
	_, errs["batch update"] = c.updateBlobs(&batchItem{Digest: blob, Data: data})
	_, _, errs["tree"] = c.listTree(&remote.GetTreeRequest{RootDigest: blob})
	_, errs["read"] = c.Download(c.ctx, blob, false, 0, 0)
	_, errs["write"] = c.Upload(c.ctx, c.FormatUpload(blob, false), data)
	_, errs["query"] = c.QueryWriteStatus(c.ctx, &bytestream.QueryWriteStatusRequest{ResourceName: c.FormatUpload(blob, false)})
	errs["update result"] = c.UpdateResult(c.ctx, "action", &remote.ActionResult{StdoutDigest: blob})
	_, errs["get result"] = c.GetResult(c.ctx, "action")
	return errs
}

func TestEveryMethodChecksTheTokenAndTheInstance(t *testing.T) {
	h := startHarness(t)
	data := encodeMessage(t, newDirectory("file"))
	owner := h.newClient(0, readWrite)
	owner.saveBlob(data)
	for name, err := range owner.callAllMethods(data) {
		require.NoError(t, err, name)
	}
	for grant, permitted := range map[auth.Grant]string{
		auth.Read:  "capabilities,find,batch read,tree,read,get result",
		auth.Write: "capabilities,find,batch update,write,query,update result",
	} {
		c := h.newClient(1, grant)
		for name, err := range c.callAllMethods(data) {
			if strings.Contains(","+permitted+",", ","+name+",") {
				require.NoError(t, err, name)
			} else {
				requireCode(t, codes.PermissionDenied, err, name)
			}
		}
		capabilities, err := c.GetCapabilities(c.ctx, &remote.GetCapabilitiesRequest{InstanceName: instanceName})
		require.NoError(t, err)
		require.Equal(t, grant == auth.Write, capabilities.GetCacheCapabilities().GetActionCacheUpdateCapabilities().GetUpdateEnabled())
	}

	outsider := h.newClientOf(1, "other", readWrite|auth.Link)
	for instance, expected := range map[string]codes.Code{
		instanceName: codes.PermissionDenied, "": codes.PermissionDenied, "otherwise": codes.PermissionDenied,
		"other//a": codes.InvalidArgument, "other/blobs": codes.InvalidArgument, "other/\x00": codes.InvalidArgument,
		"other/" + strings.Repeat("é", 500): codes.InvalidArgument,
	} {
		outsider.Instance = instance
		for name, err := range outsider.callAllMethods(data) {
			requireCode(t, expected, err, instance, name)
		}
	}
	for _, token := range []string{"", "a.b"} {
		for name, err := range h.connect(0, token, instanceName).callAllMethods(data) {
			requireCode(t, codes.Unauthenticated, err, name)
		}
	}
	h.waitUntilIdle()
	require.EqualValues(t, 2, h.sumMetric("requests_total", "reapi", "find_missing_blobs", "401"))
	require.EqualValues(t, 3, h.sumMetric("requests_total", "reapi", "find_missing_blobs", "403"))
	require.EqualValues(t, 3, h.sumMetric("requests_total", "reapi", "find_missing_blobs", "200"))
}

func TestInvalidCallsGetTheirCodes(t *testing.T) {
	h := startHarness(t)
	c := h.newClient(0, readWrite)
	invoke := func(method string, encoded []byte) error {
		request := &emptypb.Empty{}
		request.ProtoReflect().SetUnknown(encoded)
		return c.Invoke(c.ctx, method, request, &emptypb.Empty{})
	}
	const findMethod = remote.ContentAddressableStorage_FindMissingBlobs_FullMethodName
	requireCode(t, codes.Unimplemented, invoke(remote.Execution_Execute_FullMethodName, nil))
	requireCode(t, codes.InvalidArgument, invoke(findMethod, []byte{0xff}))
	requireCode(t, codes.InvalidArgument, invoke(findMethod, []byte{1<<3 | 2, 1, 0xff}), "an instance name that is not UTF-8")
	requireCode(t, codes.ResourceExhausted, invoke(findMethod, make([]byte, 4<<20+1)))
	require.ErrorContains(t, invoke(findMethod, bytes.Repeat([]byte{2<<3 | 2, 0}, 1<<20)), "has 1048576 elements")
	_, err := c.FindMissingBlobs(c.ctx, &remote.FindMissingBlobsRequest{InstanceName: instanceName, DigestFunction: remote.DigestFunction_BLAKE3})
	requireCode(t, codes.InvalidArgument, err)
	h.waitUntilIdle()
}

func TestNothingIsReportedBeforeTheUpgradeIsFinalized(t *testing.T) {
	c := startHarness(t, nodetest.WithVersion(core.Version4)).newClient(0, readWrite)
	errs := c.callAllMethods([]byte("data"))
	requireCode(t, codes.FailedPrecondition, errs["find"])
	requireCode(t, codes.FailedPrecondition, errs["get result"])
	require.ErrorContains(t, errs["find"], "upgrade finalize")
}
