package volume

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/service/content/probe"
)

// verificationTimeout bounds the wait for hosts that hash their blobs. Clients give up after 30 to 60 s.
const verificationTimeout = 15 * time.Second

type verifyDuplicatesKey struct{}

// VerifyDuplicates returns a context whose saves have the hosts hash the stored blobs of a duplicate, however many
// there are.
func VerifyDuplicates(ctx context.Context) context.Context {
	return context.WithValue(ctx, verifyDuplicatesKey{}, true)
}

// RequiresVerification reports whether ctx is a result of VerifyDuplicates.
func RequiresVerification(ctx context.Context) bool { return ctx.Value(verifyDuplicatesKey{}) != nil }

// chooseVerification returns the argument of stepProbe. A save whose client could replace damaged blobs needs their
// margin or their verdicts. If the client would wait without limit for another upload, it also waits long for the
// verdicts, which spares it an upload.
func (s *save) chooseVerification() probe.Verification {
	isRequired := RequiresVerification(s.job.ctx)
	if s.isVerified || s.source == bytesUnavailable && !isRequired {
		return probe.Verification{}
	}
	chosen := probe.Verification{Timeout: verificationTimeout, AcceptsMargin: !isRequired}
	longTimeout := verificationTimeout + probe.EstimateMaxReadDuration(s.size)
	switch {
	case s.maxVerificationWait > 0 && s.runCounts[stepAwaitClaim] == 0:
		chosen.Timeout = min(longTimeout, s.maxVerificationWait)
	case s.source == bytesUnavailable, s.source == bytesOnRequest && s.claim.Claimant != "" && s.claim.MaxWait == 0:
		chosen.Timeout = longTimeout
	}
	return chosen
}
