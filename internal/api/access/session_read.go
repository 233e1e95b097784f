package access

import (
	"context"
	"io"
	"iter"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// Stat requires the read grant.
func (s *Session) Stat(ctx context.Context, path core.Path) (core.File, error) {
	if err := s.Authorize(auth.Read, path); err != nil {
		return core.File{}, err
	}
	return s.gate.volume.Stat(ctx, path)
}

// StatAll requires the read grant for each path.
func (s *Session) StatAll(ctx context.Context, paths []core.Path) []volume.StatOutcome {
	return applyPermitted(ctx, paths, s.gate.volume.StatAll,
		func(path *core.Path) error { return s.Authorize(auth.Read, *path) },
		func(err error) volume.StatOutcome { return volume.StatOutcome{Err: err} })
}

// KeepAll requires the read grant for each path.
func (s *Session) KeepAll(ctx context.Context, paths []core.Path) []volume.KeepOutcome {
	return applyPermitted(ctx, paths, s.gate.volume.KeepAll,
		func(path *core.Path) error { return s.Authorize(auth.Read, *path) },
		func(err error) volume.KeepOutcome { return volume.KeepOutcome{Err: err} })
}

// Get requires the read grant.
func (s *Session) Get(ctx context.Context, path core.Path, selectRange volume.RangeSelector) (core.File, io.ReadCloser, error) {
	if err := s.Authorize(auth.Read, path); err != nil {
		return core.File{}, nil, err
	}
	return s.gate.volume.Get(ctx, path, selectRange)
}

// GetAll requires the read grant for each path, which must be a user's.
func (s *Session) GetAll(ctx context.Context, request volume.GetAllRequest) iter.Seq2[int, volume.ReadOutcome] {
	return func(yield func(int, volume.ReadOutcome) bool) {
		errs, indexes := make([]error, len(request.Paths)), make([]int, 0, len(request.Paths))
		permitted := volume.GetAllRequest{Paths: make([]core.Path, 0, len(request.Paths)), AcceptsZstd: request.AcceptsZstd}
		for index, path := range request.Paths {
			if _, errs[index] = s.AuthorizePath(auth.Read, string(path)); errs[index] == nil {
				permitted.Paths, indexes = append(permitted.Paths, path), append(indexes, index)
			}
		}
		if request.IsSkipped != nil {
			permitted.IsSkipped = func(index int, file core.File) bool { return request.IsSkipped(indexes[index], file) }
		}
		nextIndex := 0
		yieldRefused := func(endIndex int) bool {
			for ; nextIndex < endIndex; nextIndex++ {
				if !yield(nextIndex, volume.ReadOutcome{Err: errs[nextIndex]}) {
					return false
				}
			}
			return true
		}
		for index, outcome := range s.gate.volume.GetAll(ctx, permitted) {
			if !yieldRefused(indexes[index]) || !yield(nextIndex, outcome) {
				return
			}
			nextIndex++
		}
		yieldRefused(len(errs))
	}
}

// List requires the read grant on the prefix.
func (s *Session) List(ctx context.Context, request core.ListRequest) (core.Listing, error) {
	if err := s.Authorize(auth.Read, request.Prefix); err != nil {
		return core.Listing{}, err
	}
	return s.gate.volume.List(ctx, request)
}

// ResolveMD5 requires the read grant.
func (s *Session) ResolveMD5(ctx context.Context, file core.File) (core.File, core.MD5, error) {
	if err := s.Authorize(auth.Read, file.Path); err != nil {
		return core.File{}, core.MD5{}, err
	}
	return s.gate.volume.ResolveMD5(ctx, file)
}

// RecordRead requires the read grant.
func (s *Session) RecordRead(ctx context.Context, file core.File) error {
	if err := s.Authorize(auth.Read, file.Path); err != nil {
		return err
	}
	return s.gate.volume.RecordRead(ctx, file)
}

// CheckContent requires OpenState, because only a link of that state may supply fingerprint.
func (s *Session) CheckContent(ctx context.Context, fingerprint core.Fingerprint) error {
	if err := s.requireState(); err != nil {
		return err
	}
	return s.gate.volume.CheckContent(ctx, fingerprint)
}

// VerifyContent has the requirement of CheckContent.
func (s *Session) VerifyContent(ctx context.Context, fingerprint core.Fingerprint) error {
	if err := s.requireState(); err != nil {
		return err
	}
	return s.gate.volume.VerifyContent(ctx, fingerprint)
}

func (s *Session) requireState() error {
	return s.Authorize(auth.Read, max(s.state.Prefix, core.HiddenPrefix))
}

// ListTrash requires the read grant on prefix.
func (s *Session) ListTrash(
	ctx context.Context, prefix core.Path, cursor namespace.TrashCursor,
) ([]namespace.TrashedFile, namespace.TrashCursor, error) {
	if err := s.Authorize(auth.Read, prefix); err != nil {
		return nil, namespace.TrashCursor{}, err
	}
	return s.gate.volume.ListTrash(ctx, prefix, cursor)
}

// StatTrashed requires the read grant.
func (s *Session) StatTrashed(ctx context.Context, path core.Path, ref core.RefID) (core.File, error) {
	if err := s.Authorize(auth.Read, path); err != nil {
		return core.File{}, err
	}
	return s.gate.volume.StatTrashed(ctx, path, ref)
}

// applyPermitted calls apply once, for the requests that authorize accepts. It returns the outcomes of all, in order.
func applyPermitted[Request, Outcome any](
	ctx context.Context, requests []Request, apply func(context.Context, []Request) []Outcome,
	authorize func(*Request) error, refuse func(error) Outcome,
) []Outcome {
	refusals := map[int]error{}
	for index := range requests {
		if err := authorize(&requests[index]); err != nil {
			refusals[index] = err
		}
	}
	if len(refusals) == 0 {
		return apply(ctx, requests)
	}
	var permitted []Request
	for index, request := range requests {
		if refusals[index] == nil {
			permitted = append(permitted, request)
		}
	}
	applied, outcomes := apply(ctx, permitted), make([]Outcome, len(requests))
	for index := range outcomes {
		if refusals[index] != nil {
			outcomes[index] = refuse(refusals[index])
		} else {
			outcomes[index], applied = applied[0], applied[1:]
		}
	}
	return outcomes
}
