package treestream

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
)

// ReadBlock returns the concatenated bytes that selections name in version, as zstd frames that nobody may change. The
// versions of a tree share each block whose contents are the same in them.
func (c *Cache) ReadBlock(ctx context.Context, version *trees.Version, selections []wire.TreeSelection) ([]byte, error) {
	if err := checkSelections(selections, version.File.Tree.EntryCount); err != nil {
		return nil, err
	}
	request := append([]byte("selections"), version.File.Fingerprint[:]...)
	for index := range selections {
		request, _ = selections[index].MarshalMsg(request) // never fails for this type
	}
	if hasRange(selections) {
		return c.getBlock(ctx, sha256.Sum256(request), func() ([]byte, error) { return readRange(ctx, version, selections) })
	}
	// The key of the contents is cached by the request, so only one of the readers of a block loads any nodes.
	key, _, err := c.getValue(ctx, sha256.Sum256(request), func() ([]byte, error) {
		contents, _, err := selectContents(ctx, version, selections)
		if err != nil {
			return nil, err
		}
		digest := sha256.New()
		digest.Write([]byte("contents"))
		for index := range contents {
			digest.Write(contents[index].Fingerprint[:])
		}
		return digest.Sum(nil), nil
	})
	if err != nil {
		return nil, err
	}
	return c.getBlock(ctx, blockKey(key), func() ([]byte, error) { return buildBlock(ctx, version, selections) })
}

func buildBlock(ctx context.Context, version *trees.Version, selections []wire.TreeSelection) ([]byte, error) {
	contents, size, err := selectContents(ctx, version, selections)
	if err != nil {
		return nil, err
	}
	if len(contents) == 1 && size > wire.MaxPackedFileSize {
		return readStoredFrames(ctx, version, contents[0])
	}
	return compressBlock(ctx, size, func(data []byte) ([]byte, error) {
		output := bytes.NewBuffer(data)
		for _, outcome := range version.ReadContents(ctx, contents, false) {
			if err := writeOutcome(output, &outcome); err != nil {
				return nil, err
			}
		}
		return output.Bytes(), nil
	})
}

// readStoredFrames returns the frames of file without compressing it again.
func readStoredFrames(ctx context.Context, version *trees.Version, file tree.Content) ([]byte, error) {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	if err := memory.Grow(ctx, file.Size); err != nil {
		return nil, err
	}
	body, err := version.OpenContent(ctx, file, volume.Range{Length: file.Size, AcceptsZstd: true})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	_, isFramed := body.(volume.FrameReader).DescribeFrames()
	pooled := buffer.New(int(file.Size))
	defer pooled.Release()
	output := bytes.NewBuffer(pooled.Data[:0])
	if _, err := io.Copy(output, body); err != nil {
		return nil, err
	}
	if isFramed {
		return bytes.Clone(output.Bytes()), nil
	}
	return slices.Concat(compression.FrameRawBlock(output.Bytes())...), nil
}

func writeOutcome(output io.Writer, outcome *volume.ReadOutcome) (err error) {
	switch {
	case outcome.Err != nil:
		return outcome.Err
	case outcome.Body != nil:
		_, err = io.Copy(output, outcome.Body)
	default:
		_, err = output.Write(outcome.Data)
	}
	return err
}

// selectContents returns the nonempty files and the nodes that selections name, and their total size.
func selectContents(
	ctx context.Context, version *trees.Version, selections []wire.TreeSelection,
) (contents []tree.Content, size int64, _ error) {
	reader, err := version.NewReader(ctx)
	if err != nil {
		return nil, 0, err
	}
	for _, selection := range selections {
		if selection.EntryCount == 0 {
			node, err := reader.FindNode(ctx, selection.Level, selection.Path)
			if err != nil {
				return nil, 0, classifyAbsence(err, version, selection.Path)
			}
			contents, size = append(contents, tree.Content{Fingerprint: node.Fingerprint, Size: node.NodeSize}), size+node.NodeSize
			continue
		}
		for member, err := range reader.WalkRange(ctx, selection.FirstIndex, selection.EntryCount) {
			switch {
			case err != nil:
				return nil, 0, err
			case member.Size > wire.MaxPackedFileSize && (len(selections) > 1 || selection.EntryCount > 1):
				return nil, 0, fmt.Errorf("%w: member %q has %d bytes, and a file of over %d must be selected alone",
					core.ErrTooLarge, member.Path, member.Size, wire.MaxPackedFileSize)
			case member.Size > 0:
				contents, size = append(contents, getContent(&member)), size+member.Size
			}
		}
	}
	maxSize := int64(wire.MaxTreeReadBytes)
	if len(contents) == 1 {
		maxSize = wire.MaxTreeReadFileSize
	}
	if size > maxSize {
		return nil, 0, fmt.Errorf("%w: the selections have %d bytes, over %d", core.ErrTooLarge, size, maxSize)
	}
	return contents, size, nil
}

func checkSelections(selections []wire.TreeSelection, entryCount int64) error {
	var itemCount int64
	for index, selection := range selections {
		if selection.FirstIndex < 0 || selection.EntryCount < 0 || selection.EntryCount > entryCount-selection.FirstIndex {
			return fmt.Errorf("%w: selection %d has %d entries from index %d, but the tree has %d",
				core.ErrInvalid, index+1, selection.EntryCount, selection.FirstIndex, entryCount)
		}
		if itemCount += max(selection.EntryCount, 1); itemCount > wire.MaxTreeItems {
			return fmt.Errorf("%w: the selections have over %d entries and nodes", core.ErrTooLarge, wire.MaxTreeItems)
		}
	}
	return nil
}

func getContent(member *tree.Member) tree.Content {
	return tree.Content{Fingerprint: member.Fingerprint, Size: member.Size}
}

func classifyAbsence(err error, version *trees.Version, path string) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: tree %q has no member %.200q", core.ErrNotFound, version.File.Path, path)
	}
	return err
}

// FindMember returns the member at path, or core.ErrNotFound. It follows no symbolic link.
func FindMember(ctx context.Context, version *trees.Version, path string) (tree.Member, error) {
	reader, err := version.NewReader(ctx)
	if err != nil {
		return tree.Member{}, err
	}
	member, err := reader.Lookup(ctx, path)
	return member, classifyAbsence(err, version, path)
}
