package access

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
)

const (
	// leaseCacheLifetime covers the read of a typical tree, which sends each node many requests.
	leaseCacheLifetime = 10 * time.Second
	maxCachedBaseCount = 1024
)

// leaseKey includes the token, whose grants never change. Each request has authenticated it anew.
type leaseKey struct{ token, lease string }

// baseCache spares a reader's requests the linearizable read of its lease. An entry is no evidence that the lease still keeps
// the base: a read that misses content asks the lease's shard.
type baseCache struct {
	entries *lru.Cache[leaseKey, *cachedBase]
}

// cachedBase has its base, or nil after a failure, before done is closed.
type cachedBase struct {
	start time.Time
	done  chan struct{}
	base  *trees.Version
}

func newBaseCache() *baseCache {
	entries, _ := lru.New[leaseKey, *cachedBase](maxCachedBaseCount) // fails only for a size below 1
	return &baseCache{entries}
}

// getBase calls resume, unless a recent or concurrent call for key succeeds.
func (c *baseCache) getBase(ctx context.Context, key leaseKey, resume func() (*trees.Version, error)) (_ *trees.Version, err error) {
	own := &cachedBase{start: time.Now(), done: make(chan struct{})}
	defer close(own.done)
	if found, exists, _ := c.entries.PeekOrAdd(key, own); exists {
		select {
		case <-found.done:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if found.base != nil && time.Since(found.start) < leaseCacheLifetime {
			return found.base, nil
		}
		c.entries.Add(key, own)
	}
	if own.base, err = resume(); err != nil {
		c.entries.Remove(key)
	}
	return own.base, err
}
