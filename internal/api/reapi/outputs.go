package reapi

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	// maxTreeSize bounds the Tree message of an output directory, which then has about 300,000 files.
	maxTreeSize = 32 << 20
	// The fields of remote.Tree.
	treeRootField, treeChildrenField = 1, 2
)

// outputs has the blobs that an action result names directly.
type outputs struct {
	// files have no references, trees are Tree messages, and roots are Directory messages.
	files, trees, roots []digest
	// inlined has those of files whose content is in the result too.
	inlined []*remote.BatchUpdateBlobsRequest_Request
}

// listOutputs validates the digests of result.
func listOutputs(result *remote.ActionResult) (listed outputs, firstErr error) {
	addBlob := func(blobs *[]digest, name string, encoded *remote.Digest) {
		blob, err := parseDigest(encoded)
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("output %.200q: %w", name, err)
		}
		*blobs = append(*blobs, blob)
	}
	addFile := func(name string, encoded *remote.Digest, content []byte, isOptional bool) {
		if encoded != nil || len(content) == 0 && !isOptional {
			addBlob(&listed.files, name, encoded)
		}
		if encoded != nil && len(content) > 0 {
			listed.inlined = append(listed.inlined, &remote.BatchUpdateBlobsRequest_Request{Digest: encoded, Data: content})
		}
	}
	addFile("stdout", result.GetStdoutDigest(), result.GetStdoutRaw(), true)
	addFile("stderr", result.GetStderrDigest(), result.GetStderrRaw(), true)
	for _, file := range result.GetOutputFiles() {
		addFile(file.GetPath(), file.GetDigest(), file.GetContents(), false)
	}
	for _, directory := range result.GetOutputDirectories() {
		if directory.GetRootDirectoryDigest() != nil {
			addBlob(&listed.roots, directory.GetPath(), directory.GetRootDirectoryDigest())
		}
		if directory.GetTreeDigest() != nil || directory.GetRootDirectoryDigest() == nil {
			addBlob(&listed.trees, directory.GetPath(), directory.GetTreeDigest())
		}
	}
	listed.trees, listed.roots = removeDuplicates(listed.trees), removeDuplicates(listed.roots)
	return listed, firstErr
}

// removeDuplicates keeps a small result from making a node read one large tree thousands of times.
func removeDuplicates(blobs []digest) []digest {
	slices.SortFunc(blobs, func(a, b digest) int {
		return cmp.Or(bytes.Compare(a.fingerprint[:], b.fingerprint[:]), cmp.Compare(a.size, b.size))
	})
	return slices.Compact(blobs)
}

// keepOutputs keeps the result at c.path, and all blobs that it names directly or through its directories. It returns
// core.ErrNotFound if one is missing.
func (c *call) keepOutputs(ctx context.Context, opened instance, result *remote.ActionResult) error {
	listed, err := listOutputs(result)
	if err != nil {
		return err
	}
	keeper := &blobKeeper{call: c, instance: opened, pending: append(listed.files, listed.trees...)}
	err = c.walkDirectories(ctx, opened, listed.roots, func(blob digest, directory *remote.Directory, err error) error {
		keeper.pending = append(keeper.pending, blob)
		return cmp.Or(err, keeper.addFiles(ctx, directory))
	})
	if err != nil {
		return err
	}
	for trees := range batching.SplitBySize(listed.trees, maxBatchSize, func(tree digest) int64 { return tree.size }) {
		if err := keeper.addTrees(ctx, trees); err != nil {
			return err
		}
	}
	return keeper.flush(ctx, c.path)
}

// blobKeeper collects the blobs of a result, and checks them in batches.
type blobKeeper struct {
	call     *call
	instance instance
	pending  []digest
}

func (k *blobKeeper) addTrees(ctx context.Context, trees []digest) error {
	var contentSize int64
	for _, tree := range trees {
		if contentSize += tree.size; tree.size > maxTreeSize {
			return fmt.Errorf("%w: tree %s exceeds %d bytes", core.ErrTooLarge, tree, maxTreeSize)
		}
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	if err := reserveBatch(ctx, &memory, k.instance, len(trees), contentSize); err != nil {
		return err
	}
	addDirectory := func(number protowire.Number, encoded []byte) error {
		if number != treeRootField && number != treeChildrenField {
			return nil
		}
		directory, directoryMemory := &remote.Directory{}, admission.NewReservation(ctx)
		defer directoryMemory.Release()
		if err := decodeMessage(ctx, encoded, directory, &directoryMemory); err != nil {
			return err
		}
		return k.addFiles(ctx, directory)
	}
	for _, loaded := range k.call.loadBlobs(ctx, k.instance, trees, false) {
		if err := cmp.Or(loaded.err, visitFields(loaded.data, addDirectory)); err != nil {
			return err
		}
	}
	return nil
}

func (k *blobKeeper) addFiles(ctx context.Context, directory *remote.Directory) error {
	for _, file := range directory.GetFiles() {
		blob, err := parseDigest(file.GetDigest())
		if err != nil {
			return fmt.Errorf("file %.200q: %w", file.GetName(), err)
		}
		k.pending = append(k.pending, blob)
	}
	if len(k.pending) < maxCheckLength {
		return nil
	}
	return k.flush(ctx)
}

func (k *blobKeeper) flush(ctx context.Context, otherPaths ...core.Path) error {
	blobs := k.pending
	k.pending = k.pending[:0]
	return k.call.requireBlobs(ctx, k.instance, blobs, otherPaths...)
}
