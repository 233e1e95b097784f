package volume

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content"
)

// presenceTimeout bounds the wait of CheckContent for hosts of which none confirms its replica.
const presenceTimeout = time.Second

// CheckContent returns nil if a host confirms a replica of fingerprint, and core.ErrContentMissing
// only if none can exist. While a host that may have one is silent, it returns core.ErrUnavailable.
func (v *Volume) CheckContent(ctx context.Context, fingerprint core.Fingerprint) error {
	if fingerprint == core.EmptyFingerprint {
		return nil
	}
	probed, _ := v.entries.Get(fingerprint)
	for range maxAttempts {
		presence := v.probeContent(ctx, probed.ToContent(fingerprint))
		if presence == content.Present {
			return nil
		}
		switch current, err := v.refreshEntry(ctx, fingerprint); {
		case err != nil:
			return err
		case !slices.Equal(current.Replicas, probed.Replicas):
			probed = current
		case presence == content.Missing:
			return fmt.Errorf("%w: every replica of %s is lost", core.ErrContentMissing, fingerprint)
		default:
			return fmt.Errorf("%w: no host confirms a replica of %s", core.ErrUnavailable, fingerprint)
		}
	}
	return fmt.Errorf("%w: the replicas of %s changed %d times", core.ErrUnavailable, fingerprint, maxAttempts)
}

// probeContent combines the answers for the replicas of stored. One on a removed node is missing.
func (v *Volume) probeContent(ctx context.Context, stored core.Content) content.Presence {
	ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
	defer cancel()
	stored.Replicas = slices.DeleteFunc(slices.Clone(stored.Replicas), func(replica core.Location) bool {
		member, _ := v.config.Members.GetMember(replica.Node)
		return member.Role == core.Removed
	})
	switch answers := v.config.Content.Probe(ctx, stored, 1); {
	case slices.Contains(answers, content.Present):
		return content.Present
	case slices.Contains(answers, content.Unknown):
		return content.Unknown
	}
	return content.Missing
}
