package core

// reservedStackBytes makes the runtime choose 16 KiB, the largest stack that it caches for each processor.
const reservedStackBytes = 10 << 10

// GrowStack gives a new goroutine the stack that a call to a peer needs. The runtime would otherwise double it three
// times, and adjust dozens of frames each time. See journal/request-cost.md.
func GrowStack() { reserveFrame(false, 0) }

// reserveFrame has a large frame, which it leaves untouched unless isUsed.
//
//go:noinline
func reserveFrame(isUsed bool, index int) byte {
	if !isUsed {
		return 0
	}
	var frame [reservedStackBytes]byte
	frame[index] = 1
	return frame[len(frame)-1-index]
}
