package index

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// LookupAll returns the current entry of each fingerprint, with one request for each shard. The
// entry is empty if there is none, and nil if its shard did not answer.
func (c *Client) LookupAll(ctx context.Context, fingerprints []core.Fingerprint) []*Entry {
	answers := c.LookupEach(ctx, fingerprints)
	entries := make([]*Entry, len(answers))
	for index := range answers {
		if err := answers[index].Err; err == nil || errors.Is(err, core.ErrContentMissing) {
			entries[index] = &answers[index].Entry
		}
	}
	return entries
}

// LookupAllStale is LookupAll that a deposed leader may answer. It needs no witnesses.
func (c *Client) LookupAllStale(ctx context.Context, fingerprints []core.Fingerprint) []*Entry {
	claims := batching.Map(fingerprints, func(fingerprint core.Fingerprint) Claim { return Claim{Fingerprint: fingerprint} })
	return batching.Map(c.RequestClaims(ctx, claims), func(answer ClaimAnswer) *Entry {
		if answer.Err != nil {
			return nil
		}
		return cmp.Or(answer.Entry, &Entry{})
	})
}

// MeasureUnreferencedBytes returns the total size of the leader's entries that have lost their last ref.
func MeasureUnreferencedBytes(leader *multiraft.Leader) (byteCount int64, err error) {
	err = leader.Read(func(reader *fsm.Reader) {
		for row := range reader.Scan(fsm.Row{Table: unreferencedTable}) {
			if entry, _ := getEntry(reader, row.Key); !entry.IsNew {
				byteCount += entry.Size
			}
		}
	})
	return byteCount, err
}

// FindWrongRefCounts compares up to limit entries from the key first onward with their refs. It
// returns the keys that differ, in order, and the key at which to continue, or "" at the shard's end.
// A ref that is added during the read while another is released can cause a false result.
func FindWrongRefCounts(reader *fsm.Reader, first shard.Key, limit int) (wrong []shard.Key, next shard.Key) {
	recordedCounts, actualCounts := map[shard.Key]int64{}, map[shard.Key]int64{}
	for row, value := range reader.Scan(fsm.Row{Table: entryTable, Key: first}) {
		if len(recordedCounts) == limit {
			next = row.Key
			break
		}
		var entry Entry
		reader.Decode(value, &entry)
		recordedCounts[row.Key], actualCounts[row.Key] = entry.RefCount, 0
	}
	for row := range reader.Scan(fsm.Row{Table: refTable, Key: first}) {
		if next != "" && row.Key >= next {
			break
		}
		actualCounts[row.Key]++
	}
	for key, actualCount := range actualCounts {
		if actualCount == recordedCounts[key] {
			continue
		}
		if current, _ := getEntry(reader, key); current.RefCount == recordedCounts[key] {
			wrong = append(wrong, key)
		}
	}
	slices.Sort(wrong)
	return wrong, next
}
