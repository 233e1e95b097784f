package s3

import (
	"math/bits"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// invocationHeader has the same random value in all attempts of one call of an AWS SDK.
	invocationHeader = "Amz-Sdk-Invocation-Id"
	// attemptHeader has fields such as "attempt=2; max=3".
	attemptHeader = "Amz-Sdk-Request"

	// minRetrySpan is the time within which the attempts of a write are one operation. It doubles for a body of
	// retrySpanSize bytes, and with each further doubling, so that it covers an upload at 5 kB/s.
	minRetrySpan          = 15 * time.Minute
	retrySpanSize         = 4 << 20
	maxRetrySpanDoublings = 7
)

// getIdempotency makes the attempts of this request one write to path. bodySize may be core.UnknownSize.
// An SDK may refresh a derived token between them, so the key names the stored one.
//
// The attempts share no expiry, and each has its own time of signing. That time is therefore rounded to a window
// of two retry spans. Any attempt within one span is in the same window or in the nearer adjacent one.
func (c *call) getIdempotency(path core.Path, bodySize int64) volume.Idempotency {
	invocation := c.request.Header.Get(invocationHeader)
	if invocation == "" || c.signedAt.IsZero() {
		return volume.Idempotency{}
	}
	span := minRetrySpan << min(bits.Len64(uint64(bodySize)/retrySpanSize), maxRetrySpanDoublings)
	computeExpiry := func(signedAt time.Time) core.Timestamp {
		windowEnd := signedAt.Truncate(2 * span).Add(2 * span)
		return core.NewTimestamp(windowEnd.Add(span + maxClockSkew))
	}
	idempotency := volume.Idempotency{
		Key:              c.token.GetStoredID() + "\x00s3\x00" + string(path) + "\x00" + invocation,
		Expires:          computeExpiry(c.signedAt),
		AlternateExpires: computeExpiry(c.signedAt.Add(span)),
		Attempt:          c.parseAttempt(),
	}
	if idempotency.AlternateExpires == idempotency.Expires {
		idempotency.AlternateExpires = computeExpiry(c.signedAt.Add(-span))
	}
	return idempotency
}

func (c *call) parseAttempt() volume.Attempt {
	for field := range strings.SplitSeq(c.request.Header.Get(attemptHeader), ";") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); {
		case name != "attempt":
		case value == "1":
			return volume.FirstAttempt
		default:
			return volume.RepeatedAttempt
		}
	}
	return volume.UnknownAttempt
}
