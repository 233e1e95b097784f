package oci

import (
	"cmp"
	"strconv"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// laterPushSource is the source of a backup's time for a tag that the repository already has. That time is no exact
// one, because the backup's cluster may have received the tag as a copy, long after its push.
const laterPushSource = "later-push"

// tagRank holds the times by which core.Policy.KeepLastCount orders a tag. The tag is kept if either makes it one of
// the newest. At least one is nonzero.
type tagRank struct {
	// exact is the time of the last push that is known.
	exact core.Timestamp
	// estimate is an upper bound for a later push, which a backup may have. Only the estimates of one source are in
	// the order of the pushes.
	estimate core.Timestamp
	source   string
}

// parseTagRank is the inverse of tagRank.amendTarget.
func parseTagRank(modified core.Timestamp, metadata map[string]string) tagRank {
	estimate, _ := strconv.ParseInt(metadata[keyEstimatedTime], 10, 64) // zero if the key is absent
	rank := tagRank{exact: modified, estimate: core.Timestamp(estimate), source: metadata[keyEstimateSource]}
	if rank.source == "" || rank.estimate < modified {
		return tagRank{exact: modified}
	} else if metadata[keyHasExactTime] == "" {
		rank.exact = 0
	}
	return rank
}

// amendTarget replaces the modification time of tag and all its metadata but the digest.
func (r tagRank) amendTarget(tag *volume.Target) {
	metadata := map[string]string{keyDigest: tag.Attributes.Metadata[keyDigest]}
	if r.source != "" {
		metadata[keyEstimateSource], metadata[keyEstimatedTime] = r.source, strconv.FormatInt(int64(r.estimate), 10)
		if r.exact != 0 {
			metadata[keyHasExactTime] = "true"
		}
	}
	tag.Modified, tag.Attributes.Metadata = cmp.Or(r.exact, r.estimate), metadata
}

// qualifyRepeatedPush returns what restored, a backup's rank for the same tag and manifest, adds to r. Its exact time
// becomes an estimate of laterPushSource, unless r has only an upper bound, which that time is within.
func (r tagRank) qualifyRepeatedPush(restored tagRank) tagRank {
	if restored.exact == 0 || r.exact == 0 && restored.exact <= r.estimate && r.source != laterPushSource {
		return restored
	}
	return tagRank{estimate: restored.exact, source: laterPushSource}
}

// merge returns the later exact time and the later estimate of both ranks. It drops an estimate that the exact time
// has reached.
func (r tagRank) merge(other tagRank) tagRank {
	if r.exact = max(r.exact, other.exact); other.estimate > r.estimate {
		r.estimate, r.source = other.estimate, other.source
	}
	if r.estimate <= r.exact {
		return tagRank{exact: r.exact}
	}
	return r
}

// getTime returns the time by which the tag is compared with the estimates of source, or zero if it cannot be. An empty
// source selects the exact time.
func (r tagRank) getTime(source string) core.Timestamp {
	if source != "" && source == r.source {
		return r.estimate
	}
	return r.exact
}
