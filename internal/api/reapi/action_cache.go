package reapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/protobuf/proto"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// maxInlinedSize bounds a result together with the outputs that are inlined on request.
const maxInlinedSize = 1 << 20

// actionRequest is a request that names an action.
type actionRequest interface {
	scopedRequest
	GetActionDigest() *remote.Digest
}

// openAction validates request, and sets c.path to the path of its result.
func (c *call) openAction(request actionRequest, grants auth.Grant) (instance, error) {
	opened, err := c.openInstance(request, grants, resultDirectory)
	if err != nil {
		return "", err
	}
	action, err := parseDigest(request.GetActionDigest())
	if err != nil {
		return "", fmt.Errorf("action_digest: %w", err)
	}
	c.path = opened.joinPath(resultDirectory, action)
	return opened, nil
}

// updateActionResult saves the inlined outputs as blobs. It does not look for the others, because each hit does.
func (c *call) updateActionResult(ctx context.Context, request *remote.UpdateActionResultRequest) (*remote.ActionResult, error) {
	opened, err := c.openAction(request, auth.Write)
	if err != nil {
		return nil, err
	}
	result := request.GetActionResult()
	if result == nil {
		return nil, fmt.Errorf("%w: action_result is missing", core.ErrInvalid)
	}
	listed, err := listOutputs(result)
	if err != nil {
		return nil, err
	}
	itemErrs, err := c.saveBlobs(ctx, opened, listed.inlined, int64(proto.Size(result)))
	if err := cmp.Or(err, cmp.Or(itemErrs...)); err != nil {
		return nil, fmt.Errorf("inlined output: %w", err)
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(result)
	if err != nil {
		return nil, err
	}
	_, err = c.session.Put(ctx, volume.PutRequest{Target: newTarget(c.path), Body: bytes.NewReader(encoded), Size: int64(len(encoded))})
	return result, err
}

// getActionResult reports a hit only if all its outputs are there, and then keeps them for the stated time.
func (c *call) getActionResult(ctx context.Context, request *remote.GetActionResultRequest) (*remote.ActionResult, error) {
	opened, err := c.openAction(request, auth.Read)
	if err == nil {
		err = c.session.Authorize(auth.Read, core.Path(opened)+blobDirectory)
	}
	if err != nil {
		return nil, err
	}
	result, err := c.loadResult(ctx)
	if err == nil {
		err = c.keepOutputs(ctx, opened, result)
	}
	if err == nil {
		err = c.inlineOutputs(ctx, opened, request, result)
	}
	// The client replaces an invalid result after a miss, but not after an error.
	isInvalid := errors.Is(err, core.ErrInvalid) && !errors.Is(err, core.ErrVersionInactive)
	if isInvalid || errors.Is(err, volume.ErrIsTree) || errors.Is(err, core.ErrTooLarge) || errors.Is(err, core.ErrCorrupt) {
		err = fmt.Errorf("%w: the result at %q is unusable: %s", core.ErrNotFound, c.path, err.Error())
	}
	return result, err
}

// loadResult reads the result at c.path. Only keepOutputs records that as a use.
func (c *call) loadResult(ctx context.Context) (*remote.ActionResult, error) {
	file, body, err := c.session.Get(volume.KeepLastRead(ctx), c.path, func(file core.File) (volume.Range, error) {
		if file.Size > maxMessageSize {
			return volume.Range{}, fmt.Errorf("%w: it has %d bytes; the limit is %d", core.ErrTooLarge, file.Size, maxMessageSize)
		}
		return volume.Range{Length: file.Size}, nil
	})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	memory := admission.NewReservation(ctx)
	if err := memory.Grow(ctx, 2*file.Size); err != nil { // The response is encoded again.
		return nil, err
	}
	encoded, result := make([]byte, file.Size), &remote.ActionResult{}
	if _, err := io.ReadFull(body, encoded); err != nil {
		return nil, err
	}
	return result, decodeMessage(ctx, encoded, result, &memory)
}

// inlineOutputs adds the contents that request asks for to result, as far as they fit.
func (c *call) inlineOutputs(ctx context.Context, opened instance, request *remote.GetActionResultRequest, result *remote.ActionResult) error {
	var blobs []digest
	var destinations []*[]byte
	var contentSize, resultSize int64
	addOutput := func(isRequested bool, encoded *remote.Digest, destination *[]byte) {
		if !isRequested || len(*destination) > 0 || encoded.GetSizeBytes() == 0 {
			return
		}
		if resultSize == 0 {
			resultSize = int64(proto.Size(result))
		}
		if blob, err := parseDigest(encoded); err == nil && resultSize+contentSize+blob.size <= maxInlinedSize {
			blobs, destinations, contentSize = append(blobs, blob), append(destinations, destination), contentSize+blob.size
		}
	}
	addOutput(request.GetInlineStdout(), result.GetStdoutDigest(), &result.StdoutRaw)
	addOutput(request.GetInlineStderr(), result.GetStderrDigest(), &result.StderrRaw)
	requestedPaths := slices.Sorted(slices.Values(request.GetInlineOutputFiles()))
	for _, file := range result.GetOutputFiles() {
		_, isRequested := slices.BinarySearch(requestedPaths, file.GetPath())
		addOutput(isRequested, file.GetDigest(), &file.Contents)
	}
	memory := admission.NewReservation(ctx)
	if err := reserveBatch(ctx, &memory, opened, len(blobs), contentSize); err != nil {
		return err
	}
	for index, loaded := range c.loadBlobs(ctx, opened, blobs, false) {
		if loaded.err != nil {
			return loaded.err
		}
		*destinations[index] = loaded.data
	}
	return nil
}
