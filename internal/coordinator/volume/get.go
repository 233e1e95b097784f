package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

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
	refresh := func(ctx context.Context) (core.Content, error) { return v.refreshLocations(ctx, fingerprint) }
	stored, isCached := v.locations.Get(fingerprint)
	if !isCached {
		var err error
		if stored, err = refresh(ctx); err != nil {
			return nil, err
		}
	}
	return v.config.Content.Open(ctx, stored, selected.Offset, selected.Length, refresh)
}

// refreshLocations reads the entry of fingerprint linearizably, and updates the cache.
func (v *Volume) refreshLocations(ctx context.Context, fingerprint core.Fingerprint) (core.Content, error) {
	entry, err := v.index.Lookup(ctx, fingerprint)
	if err != nil {
		v.locations.Remove(fingerprint)
		return core.Content{}, err
	}
	v.locations.Add(fingerprint, entry.ToContent(fingerprint))
	return entry.ToContent(fingerprint), nil
}
