package volume

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
)

// presenceTimeout bounds the wait of CheckContent for hosts of which none confirms its replica.
const presenceTimeout = time.Second

// CheckContent returns nil if hosts confirm enough blobs of fingerprint for a read, and
// core.ErrContentMissing only if too few can exist. While that depends on a silent host,
// it returns core.ErrUnavailable.
func (v *Volume) CheckContent(ctx context.Context, fingerprint core.Fingerprint) error {
	return v.checkContent(ctx, fingerprint, v.probeContent)
}

// VerifyContent is CheckContent for a caller that could upload the content. As for a save, the hosts hash their blobs
// unless those have the margin, and mark the damaged ones for repair. The timeout for that grows with the size, and
// gives core.ErrUnavailable.
func (v *Volume) VerifyContent(ctx context.Context, fingerprint core.Fingerprint) error {
	return v.checkContent(ctx, fingerprint, func(ctx context.Context, stored core.Content) core.Presence {
		ctx, cancel := context.WithTimeout(ctx, verificationTimeout+probe.EstimateMaxReadDuration(stored.Size))
		defer cancel()
		// Only ctx ends the wait, which leaves the blobs that are still being read core.Unknown.
		verification := probe.Verification{Timeout: math.MaxInt64, AcceptsMargin: !RequiresVerification(ctx)}
		return v.config.Content.Verify(ctx, stored, 1, verification).CombinePresence()
	})
}

func (v *Volume) checkContent(
	ctx context.Context, fingerprint core.Fingerprint, getPresence func(context.Context, core.Content) core.Presence,
) error {
	if fingerprint == core.EmptyFingerprint {
		return nil
	}
	probed, _ := v.entries.Get(fingerprint)
	for range maxAttempts {
		presence := getPresence(ctx, probed.ToContent(fingerprint))
		if presence == core.Present {
			return nil
		}
		switch current, err := v.refreshEntry(ctx, fingerprint); {
		case err != nil:
			return err
		case !slices.Equal(current.ListLocations(), probed.ListLocations()):
			probed = current
		case presence == core.Missing:
			return fmt.Errorf("%w: every replica of %s is lost", core.ErrContentMissing, fingerprint)
		default:
			return fmt.Errorf("%w: no host confirms a replica of %s", core.ErrUnavailable, fingerprint)
		}
	}
	return fmt.Errorf("%w: the replicas of %s changed %d times", core.ErrUnavailable, fingerprint, maxAttempts)
}

func (v *Volume) probeContent(ctx context.Context, stored core.Content) core.Presence {
	ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
	defer cancel()
	probed := redundancy.ProbeResult{Content: stored, Presence: v.config.Content.Probe(ctx, stored, 1)}
	return probed.CombinePresence()
}
