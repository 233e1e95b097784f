package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/command/compare"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// treeRecord names the root node of a tree. All its nodes and files are contents, so versions share what is unchanged.
type treeRecord struct {
	client.File
	RootSize int64 `json:"root_size"`
}

func describeMember(fingerprint tree.Fingerprint, size int64) content {
	return content{SHA256: fingerprint.String(), Size: size}
}

// storedTree is a tree whose nodes were read from the store, and verified.
type storedTree struct {
	entries []tree.Entry
	// times has the size zero if the tree has none.
	times content
}

func (j *job) readTree(ctx context.Context, record *treeRecord) (stored storedTree, _ error) {
	root, err := j.readNode(ctx, content{SHA256: record.SHA256, Size: record.RootSize})
	if err != nil {
		return stored, err
	}
	if root.HasTimes {
		stored.times = describeMember(root.Times, root.EntryCount*tree.TimeSize)
	}
	reader, err := tree.NewReader(root, func(ctx context.Context, summaries []tree.Summary) ([]*tree.Node, error) {
		nodes := make([]*tree.Node, len(summaries))
		return nodes, j.runForItems(ctx, len(summaries), func(ctx context.Context, index int) (err error) {
			nodes[index], err = j.readNode(ctx, describeMember(summaries[index].Fingerprint, summaries[index].NodeSize))
			return err
		})
	})
	if err != nil {
		return stored, classifyTreeError(err)
	}
	for member, err := range reader.Walk(ctx, "") {
		if err != nil {
			return stored, classifyTreeError(err)
		}
		stored.entries = append(stored.entries, member.Entry)
	}
	return stored, nil
}

func (j *job) readNode(ctx context.Context, item content) (*tree.Node, error) {
	data, err := readVerified(ctx, j.Store, item)
	if err != nil {
		return nil, err
	}
	node, err := tree.Decode(data)
	return node, classifyTreeError(err)
}

func classifyTreeError(err error) error {
	if errors.Is(err, tree.ErrInvalid) || errors.Is(err, tree.ErrTooLarge) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

// runForTree bounds the trees that a run has in memory.
func (j *job) runForTree(ctx context.Context, action func() error) error {
	if err := j.openTrees.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.openTrees.Release(1)
	return action()
}

func (v *verifier) verifyTree(ctx context.Context, record *treeRecord) error {
	stored, err := v.readTree(ctx, record)
	if err != nil {
		return err
	}
	err = v.runForItems(ctx, len(stored.entries), func(_ context.Context, index int) error {
		entry := &stored.entries[index]
		if entry.Size == 0 {
			return nil
		}
		if err := v.verifyContent(ctx, describeMember(entry.Fingerprint, entry.Size)); err != nil {
			return fmt.Errorf("member %q: %w", entry.Path, err)
		}
		return nil
	})
	if err == nil && stored.times.Size > 0 {
		err = v.verifyContent(ctx, stored.times)
	}
	return err
}

// restoreTree also saves a tree that the cluster has, which replaces its damaged files and restarts its age.
func (r *restorer) restoreTree(ctx context.Context, record *treeRecord) error {
	source, err := r.openTree(ctx, record)
	if err != nil {
		return err
	}
	for range maxReadAttempts {
		options := &client.TreeSaveOptions{WriteOptions: *r.buildOptions(&record.File)}
		existing, err := compare.StatWithHeaders(ctx, r.remote, record.Path)
		switch difference := r.findDifference(existing, &record.File); {
		case errors.Is(err, client.ErrNotFound):
		case err != nil:
			return err
		case difference == "":
			options.IfNoneMatch, options.IfMatch, options.Modified = "", existing.SHA256, existing.Modified
		case !r.mode.Overwrites:
			return fmt.Errorf("%w: its %s differs", errDiffers, difference)
		default:
			options.IfNoneMatch = ""
		}
		if _, err = r.remote.SaveTree(ctx, record.Path, source, options); !errors.Is(err, client.ErrPrecondition) {
			return err
		}
	}
	return errUnstable
}

func (r *restorer) openTree(ctx context.Context, record *treeRecord) (*client.TreeSource, error) {
	stored, err := r.readTree(ctx, record)
	if err != nil {
		return nil, err
	}
	source := &client.TreeSource{Entries: stored.entries}
	source.Open = func(ctx context.Context, entry *client.TreeEntry) (io.ReadCloser, error) {
		return openContent(ctx, r.Store, describeMember(entry.Fingerprint, entry.Size))
	}
	if stored.times.Size > 0 {
		data, err := readVerified(ctx, r.Store, stored.times)
		if err != nil {
			return nil, err
		}
		source.Times = tree.DecodeTimes(data)
	}
	return source, nil
}

// contentReader reads one content of the store. A read that fails for that content alone gives errDamaged.
type contentReader struct {
	*io.SectionReader
	io.Closer
}

type classifyingReader struct{ object }

func (r classifyingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.object.ReadAt(buffer, offset)
	return count, classifyStoreError(err)
}

// openContent returns the stored bytes of item, which it does not verify.
func openContent(ctx context.Context, store Store, item content) (io.ReadCloser, error) {
	name, err := findContent(ctx, store, item)
	if err != nil {
		return nil, err
	}
	opened, err := store.openObject(ctx, name)
	if err != nil {
		return nil, classifyStoreError(err)
	}
	return contentReader{io.NewSectionReader(classifyingReader{opened}, 0, item.Size), opened}, nil
}
