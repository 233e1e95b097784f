package oci

import (
	"cmp"
	"strconv"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// laterPushSource selects tagRank.laterPush. It is not UTF-8, and so differs from the source of every estimate.
const laterPushSource = "\xff"

// tagRank holds the times by which core.Policy.KeepLastCount orders a tag. The tag is kept if any makes it one of the
// newest. A stored tag has exact, estimate or both.
type tagRank struct {
	// exact is the time of the last push that is known.
	exact core.Timestamp
	// estimate is an upper bound for a later push, which a backup without times may have. Only the estimates of one
	// source are in the order of the pushes.
	estimate core.Timestamp
	source   string
	// laterPush is a backup's time for a tag that the repository already had. It displaces only other such times,
	// because the backup's cluster may have received the tag as a copy, long after its push.
	laterPush core.Timestamp
}

// parseTagRank is the inverse of tagRank.amendTarget.
func parseTagRank(modified core.Timestamp, metadata map[string]string) tagRank {
	parseTime := func(key string) core.Timestamp {
		value, _ := strconv.ParseInt(metadata[key], 10, 64) // zero if the key is absent
		return core.Timestamp(value)
	}
	rank := tagRank{exact: modified, laterPush: parseTime(keyLaterPushTime)}
	if source := metadata[keyEstimateSource]; source != "" && parseTime(keyEstimatedTime) >= modified {
		rank.estimate, rank.source = parseTime(keyEstimatedTime), source
		if metadata[keyHasExactTime] == "" {
			rank.exact = 0
		}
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
	if r.laterPush != 0 {
		metadata[keyLaterPushTime] = strconv.FormatInt(int64(r.laterPush), 10)
	}
	tag.Modified, tag.Attributes.Metadata = cmp.Or(r.exact, r.estimate), metadata
}

// merge returns the later of each time of both ranks. It drops those that the exact time has reached.
func (r tagRank) merge(other tagRank) tagRank {
	if r.exact = max(r.exact, other.exact); other.estimate > r.estimate {
		r.estimate, r.source = other.estimate, other.source
	}
	if r.estimate <= r.exact {
		r.estimate, r.source = 0, ""
	}
	if r.laterPush = max(r.laterPush, other.laterPush); r.laterPush <= r.exact {
		r.laterPush = 0
	}
	return r
}

// listSources returns the sources of the times other than exact.
func (r tagRank) listSources() (sources []string) {
	if r.source != "" {
		sources = append(sources, r.source)
	}
	if r.laterPush != 0 {
		sources = append(sources, laterPushSource)
	}
	return sources
}

// getTime returns the time by which the tag is compared with those of source, or zero if it cannot be. An empty source
// selects the exact time.
func (r tagRank) getTime(source string) core.Timestamp {
	switch {
	case source == laterPushSource:
		return cmp.Or(r.laterPush, r.exact)
	case source != "" && source == r.source:
		return r.estimate
	}
	return r.exact
}
