package treestream

import (
	"context"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// MemberSource is an access.FileSource for one content of a tree, whatever path it is given.
type MemberSource struct {
	version *trees.Version
	content tree.Content
}

// OpenMember returns the source of the file at path.
func OpenMember(ctx context.Context, version *trees.Version, path string) (MemberSource, error) {
	member, err := FindMember(ctx, version, path)
	if err == nil && member.Type != tree.File {
		err = fmt.Errorf("%w: member %q of tree %q is a %s, not a file", core.ErrInvalid, path, version.File.Path, member.Type)
	}
	return MemberSource{version, getContent(&member)}, err
}

// OpenTimes returns the source of the file of modification times.
func OpenTimes(ctx context.Context, version *trees.Version) (MemberSource, error) {
	root, err := version.LoadRoot(ctx)
	if err != nil {
		return MemberSource{}, err
	}
	if !root.HasTimes {
		return MemberSource{}, fmt.Errorf("%w: tree %q was saved without modification times", core.ErrNotFound, version.File.Path)
	}
	return MemberSource{version, getTimesContent(root)}, nil
}

func getTimesContent(root *tree.Node) tree.Content {
	return tree.Content{Fingerprint: root.Times, Size: root.EntryCount * tree.TimeSize}
}

// Stat describes the content, with the path and the times of the tree's link.
func (s MemberSource) Stat(context.Context, core.Path) (core.File, error) {
	link := &s.version.File
	return core.File{
		Path: link.Path, Fingerprint: core.Fingerprint(s.content.Fingerprint), Size: s.content.Size,
		Modified: link.Modified, LastWrite: link.LastWrite,
	}, nil
}

// Get opens the bytes that selectRange chooses, or all for nil.
func (s MemberSource) Get(ctx context.Context, path core.Path, selectRange volume.RangeSelector) (core.File, io.ReadCloser, error) {
	file, err := s.Stat(ctx, path)
	selected := volume.Range{Length: file.Size}
	if err == nil && selectRange != nil {
		selected, err = selectRange(file)
	}
	if err != nil {
		return file, nil, err
	}
	body, err := s.version.OpenContent(ctx, s.content, selected)
	return file, body, err
}
