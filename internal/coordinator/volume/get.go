package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

// maxConflictAttempts bounds the attempts of a copy onto itself, of which only one on a path succeeds at a time.
const maxConflictAttempts = 48

var conflictBackoff = core.Backoff{Min: 2 * time.Millisecond, Max: 500 * time.Millisecond}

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
		opened, err = v.openFile(ctx, &file, selected)
		return err
	})
	return resolved, opened, err
}

// contentUse is one path of useContents.
type contentUse struct {
	position int
	file     core.File
	err      error
	// previousRef is that of the file whose content was missing in the last attempt.
	previousRef core.RefID
}

// useContent is useContents for one path.
func (v *Volume) useContent(ctx context.Context, path core.Path, use func(core.File) error) error {
	return v.useContents(ctx, []core.Path{path}, func(uses []*contentUse) {
		for _, only := range uses {
			if only.err = refuseTree(&only.file); only.err == nil {
				only.err = use(only.file)
			}
		}
	})[0]
}

// useContents calls use with the files at paths, and returns the errors that it sets. If a content turns out to be
// gone because its path has changed meanwhile, or after core.ErrConflict, it resolves that path again.
func (v *Volume) useContents(ctx context.Context, paths []core.Path, use func([]*contentUse)) []error {
	errs, pending := make([]error, len(paths)), make([]*contentUse, len(paths))
	for position := range pending {
		pending[position] = &contentUse{position: position}
	}
	var maxDelay time.Duration
	attemptLimit := maxAttempts
	hasConflict := func(current *contentUse) bool { return errors.Is(current.err, core.ErrConflict) }
	for attempt := 0; attempt < attemptLimit && len(pending) > 0; attempt++ {
		if slices.ContainsFunc(pending, hasConflict) {
			attemptLimit, maxDelay = maxConflictAttempts, conflictBackoff.GetNextDelay(maxDelay)
			core.Sleep(ctx, rand.N(maxDelay)) // If ctx ends, statPaths fails.
		}
		var resolved []*contentUse
		pendingPaths := batching.Map(pending, func(current *contentUse) core.Path { return paths[current.position] })
		for resultIndex, outcome := range v.statPaths(ctx, pendingPaths, copyMemoryFactor) {
			current := pending[resultIndex]
			if errs[current.position] = outcome.Err; errs[current.position] == nil {
				current.file, current.err = outcome.File, nil
				resolved = append(resolved, current)
			}
		}
		use(resolved)
		pending = nil
		for _, current := range resolved {
			switch file := &current.file; {
			case errors.Is(current.err, core.ErrConflict):
				pending = append(pending, current)
			case !errors.Is(current.err, core.ErrContentMissing):
				errs[current.position] = current.err
			case file.Ref == current.previousRef:
				errs[current.position] = fmt.Errorf("%w: no intact replica of path %q (SHA-256 %s) is reachable",
					core.ErrCorrupt, file.Path, file.Fingerprint)
			default:
				coverage.Mark("read resolved its path again")
				current.previousRef, pending = file.Ref, append(pending, current)
			}
		}
	}
	for _, current := range pending {
		errs[current.position] = fmt.Errorf("%w: path %q changed %d times during the operation",
			core.ErrUnavailable, current.file.Path, attemptLimit)
	}
	return errs
}

func (v *Volume) openContent(ctx context.Context, fingerprint core.Fingerprint, selected Range) (io.ReadCloser, error) {
	if selected.Length == 0 {
		return io.NopCloser(bytes.NewReader(nil)), nil
	}
	defer tracing.StartStep(ctx, "open").End()
	found := v.findEntries(ctx, []core.Fingerprint{fingerprint})[0]
	if found.Err != nil {
		return nil, found.Err
	}
	refresh := func(ctx context.Context) (core.Content, error) {
		current, err := v.refreshEntry(ctx, fingerprint)
		return current.ToContent(fingerprint), err
	}
	return v.openBlobs(ctx, found.Entry.ToContent(fingerprint), selected, refresh)
}

func (v *Volume) openBlobs(
	ctx context.Context, stored core.Content, selected Range, refresh func(context.Context) (core.Content, error),
) (io.ReadCloser, error) {
	if selected.YieldsBlocks {
		return v.config.Content.OpenBlocks(ctx, stored, refresh)
	}
	if selected.keepsFrames {
		return v.config.Content.OpenSource(ctx, stored, refresh)
	}
	if selected.AcceptsZstd {
		return v.config.Content.OpenFrames(ctx, stored, refresh)
	}
	return v.config.Content.Open(ctx, stored, selected.Offset, selected.Length, refresh)
}
