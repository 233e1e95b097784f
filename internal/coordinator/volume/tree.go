package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// This file writes the links of trees for package trees.

// maxConcurrentTreeLinks bounds the trees of one LinkAll that are checked at a time.
const maxConcurrentTreeLinks = 16

// ErrIsTree accompanies core.ErrInvalid in the refusal of a tree where a file is required.
var ErrIsTree = errors.New("names a directory tree, not a file")

// TreeLink is a tree whose members are durable.
type TreeLink struct {
	// Fingerprint and Size are those of the root node, and Epoch is that of the evidence for its subtree.
	Fingerprint core.Fingerprint
	Size        int64
	Epoch       core.Epoch
	Tree        core.Tree
	// Blobs has one of each node that has confirmed a member.
	Blobs []core.Location
}

// ValidateTarget returns the errors of LinkTree that depend only on target.
func (v *Volume) ValidateTarget(target *Target) error { return v.validateTarget(target) }

// LinkTree makes one attempt to point a valid target at a tree. After core.ErrFenced it has had no effect.
func (v *Volume) LinkTree(ctx context.Context, target *Target, link TreeLink) (SaveResult, error) {
	if err := v.checkReserve(ctx, target, link.Fingerprint); err != nil {
		return SaveResult{}, err
	}
	reservation, err := v.config.Quotas.Reserve(ctx, target.buildCharge(link.Tree.TotalSize))
	if err != nil {
		return SaveResult{}, err
	}
	call := target.buildLinkCall(core.File{Fingerprint: link.Fingerprint, Size: link.Size, Tree: &link.Tree}, link.Epoch)
	call.Evidence, call.Origin = namespace.Evidence{Blobs: link.Blobs}, target.buildOrigin(false)
	call.Caller, call.Precondition.MinSize = ctx, reservation.ReplacedSize
	result := v.namespace.LinkAll(ctx, []*namespace.LinkCall{&call})[0]
	v.logSave(ctx, target.Path, &result)
	if errors.Is(result.Err, core.ErrOutcomeUnknown) {
		reservation.FinishUnknown()
	} else {
		reservation.Finish(result.Err == nil)
	}
	switch {
	case errors.Is(result.Err, core.ErrConflict) && target.Precondition.ReadRef == core.RefID{}:
		return SaveResult{}, fmt.Errorf("%w: %s", core.ErrFenced, result.Err.Error()) // The replaced file has shrunk.
	case result.Err != nil:
		return SaveResult{}, result.Err
	}
	outcomes := []SaveOutcome{{SaveResult: newSaveResult(&result)}}
	if decodeEarlierAttributes(ctx, outcomes); !result.File.HasSameContent(&call.File) {
		return outcomes[0].SaveResult, cmp.Or(outcomes[0].Err, errKeyReused)
	}
	return outcomes[0].SaveResult, outcomes[0].Err
}

// GetIdempotentTreeResult returns the result of an earlier LinkTree of root with the idempotency key of target, or else absentErr. It
// records nothing.
func (v *Volume) GetIdempotentTreeResult(ctx context.Context, target *Target, root core.Fingerprint, absentErr error) (SaveResult, error) {
	outcome := v.GetIdempotentResults(ctx, []Refusal{{Target: *target, Fingerprint: root, Err: errNoEarlierLink}})[0]
	switch {
	case errors.Is(outcome.Err, errNoEarlierLink):
		return SaveResult{}, absentErr
	case outcome.Err == nil && outcome.File.Tree == nil:
		return SaveResult{}, errKeyReused
	}
	return outcome.SaveResult, outcome.Err
}

// errNoEarlierLink has no class, so it is not recorded.
var errNoEarlierLink = errors.New("no earlier attempt has linked the tree")

func (v *Volume) relinkTree(ctx context.Context, request *LinkRequest) (SaveResult, error) {
	if !request.AcceptsTree {
		return SaveResult{}, refuseTree(request.sourceTree)
	}
	return v.config.RelinkTree(ctx, &request.Target, request.sourceTree)
}

// refuseTree keeps the reads and copies of files from taking the bytes of a root node for its tree.
func refuseTree(file *core.File) error {
	if file.Tree != nil {
		return fmt.Errorf("%w: path %q %w", core.ErrInvalid, file.Path, ErrIsTree)
	}
	return nil
}

type minEpochKey struct{}

// RequireEpoch returns a context for the attempt that follows a fenced command of a tree. Its members renew evidence below
// minEpoch, because an audit can raise the floors above evidence that looks recent.
func RequireEpoch(ctx context.Context, minEpoch core.Epoch) context.Context {
	return context.WithValue(ctx, minEpochKey{}, minEpoch)
}

// IsRecent reports whether a command of a tree with epoch is unlikely to be fenced.
func (v *Volume) IsRecent(ctx context.Context, epoch core.Epoch) bool {
	minEpoch, _ := ctx.Value(minEpochKey{}).(core.Epoch)
	return epoch >= minEpoch && v.config.Watermark.IsRecent(epoch)
}

func (s *save) isRecent(epoch core.Epoch) bool {
	if s.isMember {
		return s.IsRecent(s.job.ctx, epoch)
	}
	return s.config.Watermark.IsRecent(epoch)
}
