package trees

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

// Version reads the tree of one link. Its methods read by hash, so their arguments must come from its Reader, and never
// from a client. It is safe for concurrent use.
type Version struct {
	File core.File

	coordinator *Coordinator
	lease       *Lease // may be nil
}

// ResolveTree begins a read without a lease or a log write. That fails if the tree is deleted and reclaimed meanwhile.
func (c *Coordinator) ResolveTree(ctx context.Context, path core.Path) (*Version, error) {
	file, err := c.statTree(ctx, path)
	if err != nil {
		return nil, err
	}
	return &Version{File: file, coordinator: c}, nil
}

func getRootContent(link *core.File) tree.Content {
	return tree.Content{Fingerprint: tree.Fingerprint(link.Fingerprint), Size: link.Size}
}

// LoadRoot returns the root node.
func (v *Version) LoadRoot(ctx context.Context) (*tree.Node, error) {
	root, err := v.coordinator.nodes.loadRoot(ctx, getRootContent(&v.File))
	return root, v.classifyMiss(ctx, err)
}

// NewReader returns a reader of the entries.
func (v *Version) NewReader(ctx context.Context) (*tree.Reader, error) {
	root, err := v.LoadRoot(ctx)
	if err != nil {
		return nil, err
	}
	return tree.NewReader(root, v.LoadNodes)
}

// LoadNodes is a tree.Loader.
func (v *Version) LoadNodes(ctx context.Context, summaries []tree.Summary) ([]*tree.Node, error) {
	nodes, err := v.coordinator.nodes.loadNodes(ctx, summaries)
	return nodes, v.classifyMiss(ctx, err)
}

// OpenContent reads a range of one file.
func (v *Version) OpenContent(ctx context.Context, file tree.Content, selected volume.Range) (io.ReadCloser, error) {
	body, err := v.coordinator.config.Volume.OpenMember(ctx, core.Fingerprint(file.Fingerprint), selected)
	return body, v.classifyMiss(ctx, err)
}

// ReadContents is volume.Volume.GetAll for files.
func (v *Version) ReadContents(ctx context.Context, files []tree.Content, acceptsZstd bool) iter.Seq2[int, volume.ReadOutcome] {
	return func(yield func(int, volume.ReadOutcome) bool) {
		for position, outcome := range v.coordinator.config.Volume.ReadMembers(ctx, batching.Map(files, newMember), acceptsZstd) {
			if outcome.Err = v.classifyMiss(ctx, outcome.Err); !yield(position, outcome) {
				return
			}
		}
	}
}

func newMember(content tree.Content) volume.Member {
	return volume.Member{Fingerprint: core.Fingerprint(content.Fingerprint), Size: content.Size}
}

// classifyMiss turns core.ErrContentMissing into core.ErrCorrupt, if the lease or the link still keeps the tree.
func (v *Version) classifyMiss(ctx context.Context, missErr error) error {
	if !errors.Is(missErr, core.ErrContentMissing) {
		return missErr
	}
	client := v.coordinator.namespace
	if v.lease != nil {
		if _, err := client.FindHolds(ctx, v.lease.key, nil); err != nil {
			return classifyLeaseError(err)
		}
	} else if resolved, err := client.ResolveRefs(ctx, []core.Path{v.File.Path}, []core.RefID{v.File.Ref}); err != nil {
		return err
	} else if resolved[0].File.Tree == nil {
		return fmt.Errorf("%w: tree %q was replaced or deleted during the read", core.ErrUnavailable, v.File.Path)
	}
	return fmt.Errorf("%w: no intact replica of a member of tree %q is reachable (%s)", core.ErrCorrupt, v.File.Path, missErr.Error())
}
