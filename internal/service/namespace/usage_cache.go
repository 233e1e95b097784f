package namespace

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Once in each refreshInterval, a UsageCache measures the next refreshPartCount parts without a cause. It thus finds the
// deletes, and the saves of a node that has stopped before it reported them. Once it has passed all parts since the last
// known change, and for at least minActiveRefreshCount intervals, it takes only idleRefreshPartCount.
const (
	refreshInterval       = time.Second
	refreshPartCount      = 32
	idleRefreshPartCount  = 2
	minActiveRefreshCount = 10
)

// UsageCache measures prefixes with calls that follow the changed paths, and not the number of shards. It keeps the usage
// of each *part*: the keys of one range of a prefix in one shard. It is not safe for concurrent use.
type UsageCache struct {
	client        Client
	parts         map[keyRange]Usage
	refreshedAt   time.Time
	refreshCursor int
	// activeRefreshCount is the number of refreshes that are left before the idle ones.
	activeRefreshCount int
}

// NewUsageCache returns an empty UsageCache.
func (c Client) NewUsageCache() *UsageCache { return &UsageCache{client: c} }

// Measure returns the usage of those of prefixes whose shards have all answered. It includes every write that was
// acknowledged before the call, if that was to one of changedPaths or is under one of exactPrefixes.
func (u *UsageCache) Measure(ctx context.Context, prefixes, exactPrefixes, changedPaths []core.Path) map[core.Path]Usage {
	partsByPrefix := u.listParts(prefixes)
	u.dropOutdatedParts(partsByPrefix, changedPaths)
	for _, parts := range u.listParts(exactPrefixes) {
		for _, part := range parts {
			delete(u.parts, part)
		}
	}
	// The answers may reveal a striped range, and so further parts.
	for isAsked := map[keyRange]bool{}; u.measureMissingParts(ctx, partsByPrefix, isAsked); {
		partsByPrefix = u.listParts(prefixes)
	}
	totals := map[core.Path]Usage{}
	for index, parts := range partsByPrefix {
		var total Usage
		isComplete := true
		for _, part := range parts {
			usage, isMeasured := u.parts[part]
			total.Add(usage)
			isComplete = isComplete && isMeasured
		}
		if isComplete {
			totals[prefixes[index]] = total
		}
	}
	return totals
}

// listParts returns the parts of each of prefixes, by the current shard map.
func (u *UsageCache) listParts(prefixes []core.Path) [][]keyRange {
	shards, partsByPrefix := u.client.router.Map().List(shard.Namespace), make([][]keyRange, len(prefixes))
	for index, prefix := range prefixes {
		for _, paths := range slices.Concat(listCoveredRanges(prefix), listUploadRanges(prefix)) {
			for _, keys := range append(u.client.listStripedParts(paths), paths) {
				partsByPrefix[index] = append(partsByPrefix[index], keys.splitByShards(shards)...)
			}
		}
	}
	return partsByPrefix
}

// dropOutdatedParts keeps only those of partsByPrefix that can hold none of changedPaths, and are not due for a refresh.
func (u *UsageCache) dropOutdatedParts(partsByPrefix [][]keyRange, changedPaths []core.Path) {
	var changedKeys []shard.Key
	for _, path := range changedPaths {
		changedKeys = append(changedKeys, shard.Key(path), shard.Key(path.AddStripe()))
	}
	slices.Sort(changedKeys)
	parts, kept := slices.Concat(partsByPrefix...), map[keyRange]Usage{}
	for _, part := range parts {
		next, _ := slices.BinarySearch(changedKeys, part.start)
		if usage, isMeasured := u.parts[part]; isMeasured && (next == len(changedKeys) || changedKeys[next] >= part.end) {
			kept[part] = usage
		}
	}
	if u.parts = kept; slices.ContainsFunc(parts, u.isMissing) {
		u.activeRefreshCount = max(len(parts)/refreshPartCount+1, minActiveRefreshCount)
	}
	if time.Since(u.refreshedAt) < refreshInterval {
		return
	}
	partCount := idleRefreshPartCount
	if u.refreshedAt = time.Now(); u.activeRefreshCount > 0 {
		partCount, u.activeRefreshCount = refreshPartCount, u.activeRefreshCount-1
	}
	for range min(partCount, len(parts)) {
		u.refreshCursor = (u.refreshCursor + 1) % len(parts)
		delete(u.parts, parts[u.refreshCursor])
	}
}

func (u *UsageCache) isMissing(part keyRange) bool {
	_, isMeasured := u.parts[part]
	return !isMeasured
}

// measureMissingParts calls the shards of the parts that have no usage and are not in isAsked, and reports whether there
// was any.
func (u *UsageCache) measureMissingParts(ctx context.Context, partsByPrefix [][]keyRange, isAsked map[keyRange]bool) bool {
	var missing []keyRange
	for _, part := range slices.Concat(partsByPrefix...) {
		if u.isMissing(part) && !isAsked[part] {
			missing, isAsked[part] = append(missing, part), true
		}
	}
	responses, errs := newUsageOperation(totalQuery, usageRequest{}).callRanges(ctx, u.client.router, missing)
	for index, part := range missing {
		var total Usage
		for _, response := range responses[index] {
			total.Add(response.Total)
		}
		if errs[index] == nil {
			u.parts[part] = total
		}
	}
	return len(missing) > 0
}
