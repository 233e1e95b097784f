package core

import (
	"runtime/debug"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

//go:noinline
func useStack(kibibytes int) byte {
	var frame [1 << 10]byte
	if kibibytes > 1 {
		frame[kibibytes] = useStack(kibibytes - 1)
	}
	return frame[kibibytes/2]
}

func TestGrownStackDoesNotMoveAgain(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would shrink it.
	hasMoved := make(chan bool)
	go func() {
		GrowStack()
		var local byte
		address := uintptr(unsafe.Pointer(&local))
		useStack(10)
		hasMoved <- address != uintptr(unsafe.Pointer(&local))
	}()
	require.False(t, <-hasMoved)
}
