package reapi

import (
	"context"
	"errors"
	"fmt"
	"slices"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	// maxCheckLength is the number of blobs that one call of the volume checks.
	maxCheckLength = 8192
	// checkCost is the memory for the check of one blob, apart from the copies of its path.
	checkCost      = 384
	pathCopyFactor = 3
)

// findMissingBlobs reports all blobs as missing to a token that may upload them, but not read them.
func (c *call) findMissingBlobs(ctx context.Context, request *remote.FindMissingBlobsRequest) (*remote.FindMissingBlobsResponse, error) {
	opened, err := c.openInstance(request, auth.Read, blobDirectory)
	isWriteOnly := errors.Is(err, core.ErrForbidden) && c.session.HasGrant(auth.Write, c.path)
	if err != nil && !isWriteOnly {
		return nil, err
	}
	blobs, err := parseDigests(request.GetBlobDigests())
	if err != nil {
		return nil, err
	}
	isPresent := batching.Map(blobs, func(blob digest) bool { return blob == emptyDigest })
	if !isWriteOnly {
		if isPresent, err = c.keepBlobs(ctx, opened, blobs); err != nil {
			return nil, err
		}
	}
	response := &remote.FindMissingBlobsResponse{}
	for index, encoded := range request.GetBlobDigests() {
		if !isPresent[index] {
			response.MissingBlobDigests = append(response.MissingBlobDigests, encoded)
		}
	}
	return response, nil
}

// keepBlobs reports which of blobs the instance has. Retention leaves those, and the files at otherPaths, for the stated time.
func (c *call) keepBlobs(ctx context.Context, opened instance, blobs []digest, otherPaths ...core.Path) (isPresent []bool, _ error) {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	itemCost := checkCost + pathCopyFactor*len(opened.getBlobPath(emptyDigest))
	if err := memory.Grow(ctx, int64(min(len(blobs), maxCheckLength)*itemCost)); err != nil {
		return nil, err
	}
	isPresent = make([]bool, 0, len(blobs))
	for ; len(isPresent) < len(blobs) || len(otherPaths) > 0; otherPaths = nil {
		batch := blobs[len(isPresent):min(len(blobs), len(isPresent)+maxCheckLength)]
		for index, outcome := range c.session.KeepAll(ctx, append(batching.Map(batch, opened.getBlobPath), otherPaths...)) {
			if outcome.Err != nil && !errors.Is(outcome.Err, core.ErrNotFound) {
				return nil, outcome.Err
			}
			if index < len(batch) {
				isLinked := outcome.Err == nil && !outcome.IsTree && batch[index] == digest{outcome.Fingerprint, outcome.Size}
				isPresent = append(isPresent, isLinked || batch[index] == emptyDigest)
			}
		}
	}
	return isPresent, nil
}

// requireBlobs is keepBlobs that returns core.ErrNotFound if a blob is missing.
func (c *call) requireBlobs(ctx context.Context, opened instance, blobs []digest, otherPaths ...core.Path) error {
	isPresent, err := c.keepBlobs(ctx, opened, blobs, otherPaths...)
	if index := slices.Index(isPresent, false); index >= 0 {
		return newMissingError(blobs[index])
	}
	return err
}

func newMissingError(blob digest) error { return fmt.Errorf("%w: blob %s", core.ErrNotFound, blob) }

// isContentOf reports whether file is the blob.
func (d digest) isContentOf(file *core.File) bool {
	return file.Tree == nil && d == digest{file.Fingerprint, file.Size}
}
