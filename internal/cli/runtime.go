package cli

// heapBallast is never touched, so it takes no physical memory. It makes the garbage collector
// wait for this much garbage even while the live heap is small, which Go has no setting for.
// See journal/small-save-latency.md.
var heapBallast = make([]byte, 64<<20) //nolint:unused // only its size matters
