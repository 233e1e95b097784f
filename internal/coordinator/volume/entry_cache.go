package volume

// ClearEntryCache forgets all past answers of the index. A forced recovery can lose entries whose blobs still exist.
func (v *Volume) ClearEntryCache() { v.entries.Purge() }
