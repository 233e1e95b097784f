package oci

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxLeaseExtension exceeds the lag of a coordinator's clock from which the namespace itself corrects an expiry.
const maxLeaseExtension = 20 * time.Minute

// computeLeaseExpiry is computeExpiry for a lifetime that clients rely on. It adds the error of the local clock.
func (r repository) computeLeaseExpiry(lifetime time.Duration) core.Timestamp {
	return computeExpiry(lifetime + min(r.volume.EstimateMaxAge(computeExpiry(0)), maxLeaseExtension))
}
