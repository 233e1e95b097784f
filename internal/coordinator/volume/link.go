package volume

import (
	"context"
	"errors"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// Link saves stored content by hash.
func (v *Volume) Link(ctx context.Context, request LinkRequest) (SaveResult, error) {
	outcome := v.LinkAll(ctx, []LinkRequest{request})[0]
	return outcome.SaveResult, outcome.Err
}

// LinkAll is Link for each of requests.
func (v *Volume) LinkAll(ctx context.Context, requests []LinkRequest) []SaveOutcome {
	outcomes := make([]SaveOutcome, len(requests))
	saves, positions := make([]*save, 0, len(requests)), make([]int, 0, len(requests))
	var treePositions []int
	for position := range requests {
		request := &requests[position]
		if request.sourceTree != nil {
			treePositions = append(treePositions, position)
		} else if outcomes[position].Err = v.validateTarget(&request.Target); outcomes[position].Err == nil {
			saves, positions = append(saves, v.newLinkSave(request)), append(positions, position)
		}
	}
	claiming, following := separateClaims(saves)
	v.runSaves(ctx, claiming...)
	if len(following) > 0 {
		v.runSaves(ctx, following...)
	}
	for itemIndex, s := range saves {
		outcomes[positions[itemIndex]] = s.getOutcome()
	}
	decodeEarlierAttributes(ctx, outcomes)
	batching.ProcessAll(treePositions, maxConcurrentTreeLinks, func(position int) {
		outcomes[position].SaveResult, outcomes[position].Err = v.relinkTree(ctx, &requests[position])
	})
	return outcomes
}

// separateClaims leaves the claim on each content to its first save. The others would wait for that claim, although no
// upload follows before the batch has ended.
func separateClaims(saves []*save) (claiming, following []*save) {
	isClaimed := map[core.Fingerprint]bool{}
	for _, s := range saves {
		switch {
		case s.claim.Claimant == "":
			claiming = append(claiming, s)
		case isClaimed[s.claim.Fingerprint]:
			s.claim.Claimant, following = "", append(following, s)
		default:
			isClaimed[s.claim.Fingerprint], claiming = true, append(claiming, s)
		}
	}
	return claiming, following
}

func (v *Volume) newLinkSave(request *LinkRequest) *save {
	source := bytesUnavailable
	if request.CanUpload || request.Claimant != "" {
		source = bytesOnRequest
	}
	claim := index.Claim{
		Fingerprint: request.Fingerprint, Claimant: request.Claimant,
		IsReentrant: request.IsReentrant, MaxWait: request.MaxWait,
	}
	s := v.newSave(&request.Target, source, claim, request.Size)
	s.acceptsStaleMiss, s.maxVerificationWait = request.IsAdvisory, request.MaxVerificationWait
	return s
}

// Copy links the content of source at a path. If that is source, it replaces only the version that it has read.
func (v *Volume) Copy(
	ctx context.Context, source core.Path, chooseTarget func(core.File) (Target, error),
) (SaveResult, error) {
	outcome := v.CopyAll(ctx, []CopyRequest{{Source: source, ChooseTarget: chooseTarget}})[0]
	return outcome.SaveResult, outcome.Err
}

// CopyAll is Copy for each of requests.
func (v *Volume) CopyAll(ctx context.Context, requests []CopyRequest) []SaveOutcome {
	outcomes := make([]SaveOutcome, len(requests))
	sources := batching.Map(requests, func(request CopyRequest) core.Path { return request.Source })
	errs := v.useContents(ctx, sources, func(uses []*contentUse) {
		links, linkedUses := make([]LinkRequest, 0, len(uses)), make([]*contentUse, 0, len(uses))
		for _, use := range uses {
			var target Target
			if target, use.err = requests[use.position].ChooseTarget(use.file); use.err != nil {
				continue
			}
			if target.Path == use.file.Path {
				target.Precondition.ReadRef = use.file.Ref
			}
			links, linkedUses = append(links, NewRelink(target, use.file)), append(linkedUses, use)
		}
		for resultIndex, outcome := range v.LinkAll(ctx, links) {
			use := linkedUses[resultIndex]
			outcomes[use.position].SaveResult = outcome.SaveResult
			if !errors.Is(outcome.Err, errKeyReused) { // or else an earlier attempt copied the source before it changed
				use.err = outcome.Err
			}
		}
	})
	for position, err := range errs {
		outcomes[position].Err = err
	}
	return outcomes
}
