package faultinject

import (
	"bytes"
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/upgrade"
)

// Step names a call to a peer.
type Step string

// The steps of a save.
const (
	StepClaim  Step = "claim"
	StepSeal   Step = "seal"
	StepCommit Step = "commit"
	StepProbe  Step = "probe"
	StepLink   Step = "link"
	// StepCommitAndLink is both calls, which a save of new content makes in parallel.
	StepCommitAndLink Step = "commit and link"
)

// The steps of an encoding. StepProbe precedes the change of the index entry, and StepDelete follows it.
const (
	StepStartFragment  Step = "start fragment"
	StepSealFragment   Step = "seal fragment"
	StepVerifyFragment Step = "verify fragment"
	StepDelete         Step = "delete"
)

// StepPrepareUpgrade is the call of a finalization that ends the rollback of another node.
const StepPrepareUpgrade Step = "prepare upgrade"

// matchersByStep refers to the declaration of each call, so the removal of one is a compile error.
var matchersByStep = map[Step]func(request []byte) bool{
	StepClaim: index.IsClaimRequest,
	// A large cluster seals a single small body by an offer, and by a Put once that has timed out.
	StepSeal:   func(request []byte) bool { return upload.IsOfferRequest(request) || upload.IsPutRequest(request) },
	StepCommit: index.IsCommitRequest,
	StepProbe:  probe.IsProbeRequest,
	StepLink:   namespace.IsLinkRequest,
	StepCommitAndLink: func(request []byte) bool {
		return index.IsCommitRequest(request) || namespace.IsLinkRequest(request)
	},
	StepStartFragment:  upload.IsFragmentStart,
	StepSealFragment:   upload.IsFragmentSeal,
	StepVerifyFragment: upload.IsFragmentVerification,
	StepDelete:         blobrpc.IsDeleteRequest,
	StepPrepareUpgrade: upgrade.IsPrepareRequest,
}

// Breakpoint suspends the calls of one step that name Fingerprint, for as long as it is set. A call
// to the local node bypasses the transport and never reaches it.
type Breakpoint struct {
	Step Step
	// Fingerprint is zero to match any content.
	Fingerprint core.Fingerprint
	// IsAfter suspends the response instead of the request.
	IsAfter bool
}

func (i *Injector) waitAtBreakpoint(ctx context.Context, breakpoint Breakpoint, address string) error {
	return i.waitWhile(ctx, func(s *Settings) bool { return s.Breakpoint == breakpoint }, func(counters *Counters) {
		counters.BreakpointHitCount++
		counters.BreakpointPeer = address
		counters.ReachedStep = breakpoint.Step
	})
}

func (b *Breakpoint) matchRequest(request []byte) bool {
	if b.Step == "" {
		return false
	}
	return (b.Fingerprint.IsZero() || bytes.Contains(request, b.Fingerprint[:])) && matchersByStep[b.Step](request)
}
