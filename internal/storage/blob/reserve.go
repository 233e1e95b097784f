package blob

// IsReserveExhausted reports whether Config.Directory has less than an eighth of its reserve left.
func (t *mountTable) IsReserveExhausted() bool {
	usage, err := t.config.FS.GetDiskUsage(t.config.Directory)
	return err == nil && int64(usage.AvailBytes) < min(t.config.getReserve(usage), maxDefaultReserveBytes)/8
}
