package volume

// These do nothing, and remain until md5.go stops calling them.

func (*Volume) beginTransfer() error { return nil }
func (*Volume) endTransfer()         {}
