package volume

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// Stat returns the file at path. The index has an entry for its content by then.
func (v *Volume) Stat(ctx context.Context, path core.Path) (core.File, error) {
	if err := path.Validate(); err != nil {
		return core.File{}, err
	}
	resolved, err := v.namespace.Resolve(ctx, path)
	if errors.Is(err, core.ErrNotFound) {
		err = cmp.Or(v.checkPeers(), err)
	}
	if err == nil && resolved.Acquisition != nil {
		err = v.completeCommit(ctx, &resolved)
	}
	if err == nil && !path.IsHidden() {
		err = v.RecordRead(ctx, resolved.File)
	}
	return resolved.File, err
}

// completeCommit lists the blobs of a link that has overtaken its Commit, or whose coordinator died
// before that. Whoever sees the link can then find the content by its hash.
func (v *Volume) completeCommit(ctx context.Context, link *namespace.Resolution) error {
	sealed := link.Acquisition.Content
	if len(sealed.Replicas) == 0 {
		return nil
	}
	entry, err := v.findEntry(ctx, sealed.Fingerprint)
	if slices.Contains(entry.Replicas, sealed.Replicas[0]) || err != nil && !errors.Is(err, core.ErrContentMissing) {
		return err
	}
	coverage.Mark("read completed a commit")
	v.entries.Remove(sealed.Fingerprint)
	ref := index.Ref{Fingerprint: sealed.Fingerprint, ID: link.File.Ref, Epoch: link.Acquisition.Epoch}
	_, err = v.index.Commit(ctx, index.Acquisition{Ref: ref, Sealed: sealed})
	return refuseUnknown(err)
}

// Get opens the bytes of path that selectRange chooses.
func (v *Volume) Get(ctx context.Context, path core.Path, selectRange RangeSelector) (core.File, io.ReadCloser, error) {
	var opened io.ReadCloser
	var resolved core.File
	err := v.useContent(ctx, path, func(file core.File) (err error) {
		resolved = file
		selected := Range{Length: file.Size}
		if selectRange != nil {
			if selected, err = selectRange(file); err != nil {
				return err
			}
		}
		opened, err = v.openContent(ctx, file.Fingerprint, selected)
		return err
	})
	return resolved, opened, err
}

// useContent calls use with the file at path. If its content turns out to be gone because the path
// has changed meanwhile, it resolves the path again.
func (v *Volume) useContent(ctx context.Context, path core.Path, use func(core.File) error) error {
	var previous core.RefID
	for range maxAttempts {
		file, err := v.Stat(ctx, path)
		if err != nil {
			return err
		}
		if err := use(file); !errors.Is(err, core.ErrContentMissing) {
			return err
		}
		if file.Ref == previous {
			return fmt.Errorf("%w: no intact replica of path %q (SHA-256 %s) is reachable", core.ErrCorrupt, path, file.Fingerprint)
		}
		coverage.Mark("read resolved its path again")
		previous = file.Ref
	}
	return fmt.Errorf("%w: path %q changed %d times during the operation", core.ErrUnavailable, path, maxAttempts)
}

func (v *Volume) openContent(ctx context.Context, fingerprint core.Fingerprint, selected Range) (io.ReadCloser, error) {
	if selected.Length == 0 {
		return io.NopCloser(bytes.NewReader(nil)), nil
	}
	entry, err := v.findEntry(ctx, fingerprint)
	if err != nil {
		return nil, err
	}
	refresh := func(ctx context.Context) (core.Content, error) {
		current, err := v.refreshEntry(ctx, fingerprint)
		return current.ToContent(fingerprint), err
	}
	if selected.AcceptsZstd {
		return v.config.Content.OpenFrames(ctx, entry.ToContent(fingerprint), refresh)
	}
	return v.config.Content.Open(ctx, entry.ToContent(fingerprint), selected.Offset, selected.Length, refresh)
}

// findEntry returns an entry that may be stale. Its core.ErrContentMissing is not.
func (v *Volume) findEntry(ctx context.Context, fingerprint core.Fingerprint) (index.Entry, error) {
	if cached, isCached := v.entries.Get(fingerprint); isCached {
		return cached, nil
	}
	switch found, err := v.index.FindOrClaim(ctx, index.Claim{Fingerprint: fingerprint}); {
	case err != nil:
		return index.Entry{}, err
	case found != nil:
		v.entries.Add(fingerprint, *found)
		return *found, nil
	}
	return v.refreshEntry(ctx, fingerprint)
}

// refreshEntry reads the entry of fingerprint linearizably, and updates the cache.
func (v *Volume) refreshEntry(ctx context.Context, fingerprint core.Fingerprint) (index.Entry, error) {
	entry, err := v.index.Lookup(ctx, fingerprint)
	if err != nil {
		v.entries.Remove(fingerprint)
		return index.Entry{}, err
	}
	v.entries.Add(fingerprint, entry)
	return entry, nil
}
