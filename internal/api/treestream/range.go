package treestream

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

func hasRange(selections []wire.TreeSelection) bool {
	return slices.ContainsFunc(selections, func(selection wire.TreeSelection) bool { return selection.Offset != 0 || selection.Length != 0 })
}

// readRange returns the frames of the range that selections name, followed by its SHA-256.
func readRange(ctx context.Context, version *trees.Version, selections []wire.TreeSelection) ([]byte, error) {
	selection := selections[0]
	if len(selections) > 1 || selection.EntryCount != 1 {
		return nil, fmt.Errorf("%w: a range needs one selection of one entry", core.ErrInvalid)
	}
	if selection.Length > wire.MaxTreeReadBytes {
		return nil, fmt.Errorf("%w: the range has %d bytes, over %d", core.ErrTooLarge, selection.Length, wire.MaxTreeReadBytes)
	}
	file, err := findContentByIndex(ctx, version, selection.FirstIndex)
	if err != nil {
		return nil, err
	}
	if selection.Offset < 0 || selection.Length <= 0 || selection.Length > file.Size-selection.Offset {
		return nil, fmt.Errorf("%w: %d bytes at offset %d are not within the %d bytes of entry %d",
			core.ErrInvalid, selection.Length, selection.Offset, file.Size, selection.FirstIndex)
	}
	return compressBlock(ctx, selection.Length+sha256.Size, func(data []byte) ([]byte, error) {
		body, err := version.OpenContent(ctx, file, volume.Range{Offset: selection.Offset, Length: selection.Length})
		if err != nil {
			return nil, err
		}
		defer body.Close()
		output, digest := bytes.NewBuffer(data), sha256.New()
		_, err = io.Copy(io.MultiWriter(digest, output), body)
		return digest.Sum(output.Bytes()), err
	})
}

func findContentByIndex(ctx context.Context, version *trees.Version, index int64) (file tree.Content, _ error) {
	reader, err := version.NewReader(ctx)
	if err != nil {
		return file, err
	}
	for member, err := range reader.WalkRange(ctx, index, 1) {
		if file = getContent(&member); err != nil {
			return file, err
		}
	}
	return file, nil
}
