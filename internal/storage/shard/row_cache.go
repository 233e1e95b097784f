package shard

// maxCachedRows bounds each generation of a rowCache.
const maxCachedRows = 2048

// rowCache holds the rows of one table that a replica's commands have used recently, nil for an absent
// one. It belongs to the replica's goroutine. Transaction writes through it, so it is never stale.
type rowCache struct {
	recent, previous map[Key][]byte
}

func (c *rowCache) getValue(key Key) (value []byte, isCached bool) {
	if value, isCached = c.recent[key]; isCached {
		return value, true
	}
	value, isCached = c.previous[key]
	return value, isCached
}

func (c *rowCache) setValue(key Key, value []byte) {
	if c.recent == nil || len(c.recent) == maxCachedRows {
		c.previous, c.recent = c.recent, map[Key][]byte{}
	}
	c.recent[key] = value
}

// clearCaches frees their memory. It must follow any write of rows that bypasses Transaction.
func (r *replica) clearCaches() {
	r.results, r.rows, r.setting = resultFilter{}, rowCache{}, settingCache{}
}
