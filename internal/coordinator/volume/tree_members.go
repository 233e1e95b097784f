package volume

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// This file stores and confirms the contents of trees, with the steps of a file's save.

// extraReplicaTimeout bounds the wait of a member for its third replica. Without that, the next save probes it again.
const extraReplicaTimeout = 500 * time.Millisecond

// Member is a nonempty content that a tree names: a file, or the bytes of a node.
type Member struct {
	Fingerprint core.Fingerprint
	Size        int64
	// CanUpload is that of LinkRequest.
	CanUpload bool
	// IsKept means that the caller has evidence for a tree above the member, and ignores MemberEvidence.Epoch.
	IsKept bool
}

// MemberEvidence shows that the index lists a content until the watermark has passed Epoch.
type MemberEvidence struct {
	Fingerprint core.Fingerprint
	Size        int64
	Epoch       core.Epoch
	// Blobs were freshly sealed or confirmed, and survive the loss of any host.
	Blobs []core.Location
	// HasMargin means that the listed blobs tolerate two failures.
	HasMargin bool
	Err       error
}

// ConfirmMembers is LinkAll without the links. group is the key of the rows that will name the members.
func (v *Volume) ConfirmMembers(ctx context.Context, group core.Path, members []Member) []MemberEvidence {
	target := &Target{Path: group}
	saves := batching.Map(members, func(member Member) *save {
		s := v.newSave(target, bytesUnavailable, index.Claim{Fingerprint: member.Fingerprint}, member.Size)
		if s.isMember, s.isKept = true, member.IsKept; member.CanUpload {
			s.source, s.acceptsStaleMiss = bytesOnRequest, true
		}
		return s
	})
	v.runSaves(ctx, saves...)
	return batching.Map(saves, (*save).getMemberEvidence)
}

// PutMembers is PutAll without the links, for distinct nonempty bodies.
func (v *Volume) PutMembers(ctx context.Context, group core.Path, bodies [][]byte) []MemberEvidence {
	evidence, target := make([]MemberEvidence, len(bodies)), &Target{Path: group}
	var saves []*save
	var smallPositions, largePositions []int
	for position, body := range bodies {
		if v.config.Content.IsSmall(int64(len(body))) {
			saves = append(saves, v.newMemberSave(target, v.config.Content.StageBytes(body)))
			smallPositions = append(smallPositions, position)
		} else {
			largePositions = append(largePositions, position)
		}
	}
	v.runStagedSaves(ctx, saves...)
	for itemIndex, s := range saves {
		evidence[smallPositions[itemIndex]] = s.getMemberEvidence()
	}
	batching.ProcessAll(largePositions, maxConcurrentPuts, func(position int) {
		body := bodies[position]
		evidence[position] = v.PutMember(ctx, group, core.Fingerprint{}, int64(len(body)), bytes.NewReader(body))
	})
	return evidence
}

// PutMember is Put without the link. declared may be zero, and size core.UnknownSize.
func (v *Volume) PutMember(
	ctx context.Context, group core.Path, declared core.Fingerprint, size int64, body io.Reader,
) MemberEvidence {
	upload, err := v.config.Content.StageNew(ctx, body, size)
	if err != nil {
		return MemberEvidence{Err: err}
	}
	defer upload.Close()
	if err := checkDeclaredHash(declared, upload); err != nil {
		return MemberEvidence{Err: err}
	}
	s := v.newMemberSave(&Target{Path: group}, upload)
	v.runStagedSaves(ctx, s)
	return s.getMemberEvidence()
}

func (v *Volume) newMemberSave(target *Target, upload *content.Upload) *save {
	s := v.newStagedSave(target, upload, false)
	s.isMember = true
	return s
}

// addExtraReplicas moves the third replicas that are sealed in time to the other blobs, so that one Commit lists all.
func addExtraReplicas(ctx context.Context, results []content.Sealed) {
	ctx, cancel := context.WithTimeout(ctx, extraReplicaTimeout)
	defer cancel()
	for position := range results {
		if sealed := &results[position]; sealed.Extra != nil && sealed.Extra.IsReady(ctx) {
			if added, epoch, isSealed := sealed.Extra.Wait(); isSealed {
				sealed.Blobs, sealed.Epoch = append(sealed.Blobs, added), min(sealed.Epoch, epoch)
			}
			sealed.Extra = nil
		}
	}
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
	isListed := func(core.Location) core.Presence { return core.Present }
	return MemberEvidence{
		Fingerprint: s.claim.Fingerprint, Size: s.size, Epoch: s.link.Epoch, Blobs: s.link.Evidence.Blobs,
		HasMargin: redundancy.NewProbeResult(s.entry.ToContent(s.claim.Fingerprint), isListed).HasMargin(s.config.Members),
		Err:       s.getOutcome().Err,
	}
}
