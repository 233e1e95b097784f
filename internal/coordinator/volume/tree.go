package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// This file has the steps that package trees shares with the saves and reads of files.

// maxStagedMemberCount bounds the bodies that one call of EnsureMembers holds at a time.
const maxStagedMemberCount = 64

// Member is a nonempty content that a tree names: a file, or the bytes of a node.
type Member struct {
	Fingerprint core.Fingerprint
	Size        int64
	// Open, if not nil, supplies the bytes unless they are stored durably.
	Open func() (io.ReadCloser, error)
}

// MemberEvidence shows that the index lists a content until the watermark has passed Epoch.
type MemberEvidence struct {
	Epoch core.Epoch
	// Blobs were freshly sealed or confirmed, and survive the loss of any host.
	Blobs []core.Location
	Err   error
}

// EnsureMembers is a save of each of members without a link. owner is the path or the group that will name them. A
// member without Open that is not stored gets core.ErrContentMissing.
func (v *Volume) EnsureMembers(ctx context.Context, owner core.Path, members []Member) []MemberEvidence {
	target := &Target{Path: owner}
	saves := batching.Map(members, func(member Member) *save {
		s := v.newSave(target, bytesUnavailable, index.Claim{Fingerprint: member.Fingerprint}, member.Size)
		if s.isMember = true; member.Open != nil {
			s.source, s.acceptsStaleMiss = bytesOnRequest, true
		}
		return s
	})
	v.runSaves(ctx, saves...)
	evidence := batching.Map(saves, (*save).getMemberEvidence)
	var missing []int
	for position, member := range members {
		if member.Open != nil && errors.Is(evidence[position].Err, core.ErrContentMissing) {
			missing = append(missing, position)
		}
	}
	for positions := range slices.Chunk(missing, maxStagedMemberCount) {
		uploaded := v.uploadMembers(ctx, target, batching.Map(positions, func(position int) Member { return members[position] }))
		for rank, position := range positions {
			evidence[position] = uploaded[rank]
		}
	}
	return evidence
}

func (v *Volume) uploadMembers(ctx context.Context, target *Target, members []Member) []MemberEvidence {
	evidence := make([]MemberEvidence, len(members))
	var saves []*save
	var positions []int
	for position, member := range members {
		upload, err := v.stageMember(ctx, member)
		if evidence[position].Err = err; err != nil {
			continue
		}
		defer upload.Close()
		s := v.newStagedSave(target, upload, false)
		s.isMember = true
		saves, positions = append(saves, s), append(positions, position)
	}
	v.runStagedSaves(ctx, saves...)
	for rank, s := range saves {
		evidence[positions[rank]] = s.getMemberEvidence()
	}
	return evidence
}

func (v *Volume) stageMember(ctx context.Context, member Member) (*content.Upload, error) {
	body, err := member.Open()
	if err != nil {
		return nil, err
	}
	defer body.Close()
	upload, err := v.config.Content.StageNew(ctx, body, member.Size)
	if err != nil {
		return nil, err
	}
	if err := checkDeclaredHash(member.Fingerprint, upload); err != nil {
		upload.Close()
		return nil, err
	}
	return upload, nil
}

// acceptMemberCommit ends a save only once the index lists its blobs, because no acquisition of a tree names them.
func (s *save) acceptMemberCommit() step {
	switch s.commit.Outcome {
	case index.Listed:
		s.entries.Add(s.claim.Fingerprint, s.entry)
		return linked
	case index.PartlyListed:
		return stepRefresh
	case index.BelowFloor:
		return stepSeal
	}
	return s.fail(refuseUnknown(s.commit.Err))
}

func (s *save) getMemberEvidence() MemberEvidence {
	return MemberEvidence{Epoch: s.link.Epoch, Blobs: s.link.Evidence.Blobs, Err: s.getOutcome().Err}
}

// OpenMember reads stored content by its hash. Something must keep it, or the result may be core.ErrContentMissing.
func (v *Volume) OpenMember(ctx context.Context, fingerprint core.Fingerprint, selected Range) (io.ReadCloser, error) {
	return v.openContent(ctx, fingerprint, selected)
}

// TreeLink is a tree whose members have all been confirmed.
type TreeLink struct {
	// Fingerprint and Size are those of the root node, and Epoch is that of the evidence for its subtree.
	Fingerprint core.Fingerprint
	Size        int64
	Epoch       core.Epoch
	Tree        core.Tree
	// Blobs has one of each node that has sealed or confirmed a member.
	Blobs []core.Location
}

// LinkTree makes one attempt to point target at a tree. After core.ErrFenced it has had no effect.
func (v *Volume) LinkTree(ctx context.Context, target *Target, link TreeLink) (core.File, error) {
	versionErr := v.config.Router.Endpoint().Versions().Require(core.Version5, "trees")
	if err := cmp.Or(versionErr, v.validateTarget(target), v.checkReserve(ctx, target, link.Fingerprint)); err != nil {
		return core.File{}, err
	}
	reservation, err := v.config.Quotas.Reserve(ctx, target.buildCharge(link.Tree.TotalSize))
	if err != nil {
		return core.File{}, err
	}
	call := &namespace.LinkCall{
		Header: target.Idempotency.buildHeader("save", target.Path, link.Epoch),
		File: core.File{
			Fingerprint: link.Fingerprint, Size: link.Size, Tree: &link.Tree, Ref: core.NewID[core.RefID](),
			Attributes: target.Attributes,
		},
		Evidence: namespace.Evidence{Blobs: link.Blobs}, Precondition: target.Precondition, Lifetime: target.Lifetime,
	}
	call.Caller, call.Precondition.MinSize = ctx, reservation.ReplacedSize
	result := v.namespace.LinkAll(ctx, []*namespace.LinkCall{call})[0]
	v.logSave(ctx, target.Path, &result)
	if errors.Is(result.Err, core.ErrOutcomeUnknown) {
		reservation.FinishUnknown()
	} else {
		reservation.Finish(result.Err == nil)
	}
	if result.Err == nil && !result.File.HasSameContent(&call.File) {
		return core.File{}, errKeyReused
	}
	return result.File, result.Err
}

// refuseTree keeps the reads and copies of files from taking the bytes of a root node for its tree.
func refuseTree(file *core.File) error {
	if file.Tree != nil {
		return fmt.Errorf("%w: path %q names a directory tree, not a file", core.ErrInvalid, file.Path)
	}
	return nil
}
