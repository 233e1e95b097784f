package reapi

import (
	"context"
	"errors"
	"fmt"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	// maxDirectorySize lets a Directory fit in a response.
	maxDirectorySize = maxMessageSize - 1<<10
	// maxDirectoryCount bounds the distinct directories of a traversal.
	maxDirectoryCount = 1 << 19
	// pendingDirectoryCost is the memory of a directory in the queue and in the set of a traversal.
	pendingDirectoryCost = 192
	maxPageLength        = 1000
)

// directoryVisitor gets a directory, or an empty one and core.ErrNotFound.
type directoryVisitor func(blob digest, directory *remote.Directory, err error) error

// walkDirectories visits the distinct roots and each distinct directory below them once, breadth first.
func (c *call) walkDirectories(ctx context.Context, opened instance, roots []digest, visit directoryVisitor) error {
	isQueued, queueMemory := map[digest]bool{}, admission.NewReservation(ctx)
	defer queueMemory.Release()
	for _, root := range roots {
		isQueued[root] = true
	}
	for level := roots; len(level) > 0; {
		var nextLevel []digest
		queueChildren := func(blob digest, directory *remote.Directory, err error) error {
			if err := queueMemory.Grow(ctx, int64(len(directory.GetDirectories()))*pendingDirectoryCost); err != nil {
				return err
			}
			for _, node := range directory.GetDirectories() {
				child, err := parseDigest(node.GetDigest())
				if err != nil {
					return fmt.Errorf("directory %s: %w", blob, err)
				}
				if !isQueued[child] {
					isQueued[child], nextLevel = true, append(nextLevel, child)
				} else {
					queueMemory.Shrink(pendingDirectoryCost)
				}
			}
			if len(isQueued) > maxDirectoryCount {
				return fmt.Errorf("%w: the tree has more than %d directories", core.ErrTooLarge, maxDirectoryCount)
			}
			return visit(blob, directory, err)
		}
		// The constant limits the length of a batch, and the sizes limit its contents.
		getWeight := func(blob digest) int64 { return max(blob.size, maxBatchSize/maxBatchLength) }
		for batch := range batching.SplitBySize(level, maxBatchSize, getWeight) {
			if err := c.visitDirectories(ctx, opened, batch, queueChildren); err != nil {
				return err
			}
		}
		level = nextLevel
	}
	return nil
}

func (c *call) visitDirectories(ctx context.Context, opened instance, blobs []digest, visit directoryVisitor) error {
	var contentSize int64
	for _, blob := range blobs {
		if contentSize += blob.size; blob.size > maxDirectorySize {
			return fmt.Errorf("%w: directory %s exceeds %d bytes", core.ErrTooLarge, blob, maxDirectorySize)
		}
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	if err := reserveBatch(ctx, &memory, opened, len(blobs), contentSize); err != nil {
		return err
	}
	for index, loaded := range c.loadBlobs(ctx, opened, blobs, false) {
		directory := &remote.Directory{}
		if loaded.err == nil {
			loaded.err = decodeMessage(ctx, loaded.data, directory, &memory)
		}
		if loaded.err != nil && !errors.Is(loaded.err, core.ErrNotFound) {
			return fmt.Errorf("directory %s: %w", blobs[index], loaded.err)
		}
		if err := visit(blobs[index], directory, loaded.err); err != nil {
			return err
		}
	}
	return nil
}

// sendTree serves GetTree. A page token is the digest of the page's first directory.
func (c *call) sendTree(ctx context.Context, request *remote.GetTreeRequest) error {
	opened, err := c.openInstance(request, auth.Read, blobDirectory)
	if err != nil {
		return err
	}
	root, err := parseDigest(request.GetRootDigest())
	if err != nil {
		return err
	}
	pageLength := int(request.GetPageSize())
	if pageLength < 0 {
		return fmt.Errorf("%w: page_size %d is negative", core.ErrInvalid, pageLength)
	} else if pageLength == 0 || pageLength > maxPageLength {
		pageLength = maxPageLength
	}
	page, pageSize, hasStarted := &remote.GetTreeResponse{}, int64(0), request.GetPageToken() == ""
	pageMemory := admission.NewReservation(ctx)
	err = c.walkDirectories(ctx, opened, []digest{root}, func(blob digest, directory *remote.Directory, err error) error {
		if err != nil && blob == root {
			return err
		}
		if hasStarted = hasStarted || blob.String() == request.GetPageToken(); err != nil || !hasStarted {
			return nil
		}
		if len(page.GetDirectories()) == pageLength || pageSize > 0 && pageSize+blob.size > maxBatchSize {
			page.NextPageToken = blob.String()
			if err := c.stream.SendMsg(page); err != nil {
				return err
			}
			page, pageSize = &remote.GetTreeResponse{}, 0
			pageMemory.Release()
		}
		page.Directories, pageSize = append(page.Directories, directory), pageSize+blob.size
		elementCount := 1 + len(directory.GetFiles()) + len(directory.GetDirectories()) + len(directory.GetSymlinks())
		return pageMemory.Grow(ctx, 2*(blob.size+int64(elementCount)*elementCost))
	})
	if err != nil {
		return err
	} else if !hasStarted {
		return fmt.Errorf("%w: page_token %.100q names no directory below root %s", core.ErrInvalid, request.GetPageToken(), root)
	}
	return c.stream.SendMsg(page)
}
