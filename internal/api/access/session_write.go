package access

import (
	"context"
	"io"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

var _ Volume = (*Session)(nil)

// Put requires the write grant. Without the link grant it reads the whole body, and reveals no deduplication.
func (s *Session) Put(ctx context.Context, request volume.PutRequest) (volume.SaveResult, error) {
	if err := s.Authorize(auth.Write, request.Path); err != nil {
		return volume.SaveResult{}, err
	}
	mayLink := s.HasGrant(auth.Link, request.Path)
	if !mayLink {
		request.MaySkipBody, request.PrefixHash, request.SourcePrefix = false, core.Fingerprint{}, ""
	}
	result, err := s.gate.volume.Put(ctx, request)
	result.Deduplicated = result.Deduplicated && mayLink
	return result, err
}

// ClaimPath requires the write grant, and the read grant, because a wait reveals an upload.
func (s *Session) ClaimPath(ctx context.Context, path core.Path, body *io.Reader) (release func(), _ error) {
	if err := s.Authorize(auth.Read|auth.Write, path); err != nil {
		return nil, err
	}
	return s.gate.volume.ClaimPath(ctx, path, body)
}

// PutAll is Put for each of requests.
func (s *Session) PutAll(ctx context.Context, requests []volume.BufferedPut) []volume.SaveOutcome {
	outcomes := applyPermitted(ctx, requests, s.gate.volume.PutAll,
		func(request *volume.BufferedPut) error { return s.Authorize(auth.Write, request.Path) }, refuseSave)
	for index := range outcomes {
		outcomes[index].Deduplicated = outcomes[index].Deduplicated && s.HasGrant(auth.Link, requests[index].Path)
	}
	return outcomes
}

func refuseSave(err error) volume.SaveOutcome { return volume.SaveOutcome{Err: err} }

// Link requires the write grant. For content that is not empty, it also requires the read grant on request.Source or,
// without one, the link grant. PrepareWrite accepts a proof of possession too.
func (s *Session) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	if err := s.authorizeLink(&request); err != nil {
		return volume.SaveResult{}, err
	}
	return s.gate.volume.Link(ctx, request)
}

// LinkAll is Link for each of requests.
func (s *Session) LinkAll(ctx context.Context, requests []volume.LinkRequest) []volume.SaveOutcome {
	return applyPermitted(ctx, requests, s.gate.volume.LinkAll, s.authorizeLink, refuseSave)
}

func (s *Session) authorizeLink(request *volume.LinkRequest) error {
	switch err := s.Authorize(auth.Write, request.Path); {
	case err != nil || request.Fingerprint == core.EmptyFingerprint:
		return err
	case request.Source != "":
		return s.Authorize(auth.Read, request.Source)
	}
	return s.Authorize(auth.Link, request.Path)
}

// Copy requires the read grant on source, and the write grant on the target.
func (s *Session) Copy(
	ctx context.Context, source core.Path, chooseTarget func(core.File) (volume.Target, error),
) (volume.SaveResult, error) {
	if err := s.Authorize(auth.Read, source); err != nil {
		return volume.SaveResult{}, err
	}
	return s.gate.volume.Copy(ctx, source, s.guardTarget(chooseTarget))
}

// CopyAll is Copy for each of requests.
func (s *Session) CopyAll(ctx context.Context, requests []volume.CopyRequest) []volume.SaveOutcome {
	guarded := batching.Map(requests, func(request volume.CopyRequest) volume.CopyRequest {
		return volume.CopyRequest{Source: request.Source, ChooseTarget: s.guardTarget(request.ChooseTarget)}
	})
	return applyPermitted(ctx, guarded, s.gate.volume.CopyAll,
		func(request *volume.CopyRequest) error { return s.Authorize(auth.Read, request.Source) }, refuseSave)
}

func (s *Session) guardTarget(chooseTarget func(core.File) (volume.Target, error)) func(core.File) (volume.Target, error) {
	return func(file core.File) (volume.Target, error) {
		target, err := chooseTarget(file)
		if err != nil {
			return target, err
		}
		return target, s.Authorize(auth.Write, target.Path)
	}
}

// Concatenate requires the read grant on each of parts, and the write grant on target.
func (s *Session) Concatenate(ctx context.Context, target volume.Target, parts []core.File) (volume.SaveResult, error) {
	err := s.Authorize(auth.Write, target.Path)
	for index := 0; err == nil && index < len(parts); index++ {
		err = s.Authorize(auth.Read, parts[index].Path)
	}
	if err != nil {
		return volume.SaveResult{}, err
	}
	return s.gate.volume.Concatenate(ctx, target, parts)
}

// GetIdempotentResult requires the write grant.
func (s *Session) GetIdempotentResult(ctx context.Context, target volume.Target, refusal error) (volume.SaveResult, error) {
	if err := s.Authorize(auth.Write, target.Path); err != nil {
		return volume.SaveResult{}, err
	}
	return s.gate.volume.GetIdempotentResult(ctx, target, refusal)
}

// GetIdempotentResults requires the write grant for each refusal. The read grant suffices for one without a class, which is not recorded.
func (s *Session) GetIdempotentResults(ctx context.Context, refusals []volume.Refusal) []volume.SaveOutcome {
	return applyPermitted(ctx, refusals, s.gate.volume.GetIdempotentResults, func(refusal *volume.Refusal) error {
		if !core.IsClassified(refusal.Err) && s.HasGrant(auth.Read, refusal.Path) {
			return nil
		}
		return s.Authorize(auth.Write, refusal.Path)
	}, refuseSave)
}

// CheckQuota requires the write grant.
func (s *Session) CheckQuota(ctx context.Context, path core.Path, size int64) error {
	if err := s.Authorize(auth.Write, path); err != nil {
		return err
	}
	return s.gate.volume.CheckQuota(ctx, path, size)
}

// Delete requires the delete grant.
func (s *Session) Delete(ctx context.Context, request volume.DeleteRequest) error {
	if err := s.Authorize(auth.Delete, request.Path); err != nil {
		return err
	}
	return s.gate.volume.Delete(ctx, request)
}

// DeleteAll requires the delete grant for each request.
func (s *Session) DeleteAll(ctx context.Context, requests []volume.DeleteRequest) []error {
	return applyPermitted(ctx, requests, s.gate.volume.DeleteAll,
		func(request *volume.DeleteRequest) error { return s.Authorize(auth.Delete, request.Path) },
		func(err error) error { return err })
}

// PurgeTrashed requires the admin grant for a user's path.
func (s *Session) PurgeTrashed(ctx context.Context, path core.Path, ref core.RefID) error {
	grant := auth.Admin
	if path.IsHidden() {
		grant = auth.Delete
	}
	if err := s.Authorize(grant, path); err != nil {
		return err
	}
	return s.gate.volume.PurgeTrashed(ctx, path, ref)
}
