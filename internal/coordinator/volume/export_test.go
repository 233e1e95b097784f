package volume

// CountCachedEntries returns the number of contents that the node has looked up or saved.
func (v *Volume) CountCachedEntries() int { return v.entries.Len() }
