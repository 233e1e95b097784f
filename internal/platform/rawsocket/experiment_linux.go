package rawsocket

import (
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	_ "unsafe"
)

var switches atomic.Pointer[[]string]

// X reports whether an experiment is on.
func X(name string) bool { return slices.Contains(*switches.Load(), name) }

// The variants, separated by slashes, take turns by the second of the wall clock.
func init() {
	variants := strings.Split(os.Getenv("DEDUPVOL_EXPERIMENT"), "/")
	defaultCount := runtime.GOMAXPROCS(0)
	selectVariant := func() {
		names, microseconds := strings.Split(variants[time.Now().Unix()%int64(len(variants))], ","), 50
		switches.Store(&names)
		processorCount := defaultCount
		for _, name := range names {
			if text, ok := strings.CutPrefix(name, "procs"); ok {
				processorCount, _ = strconv.Atoi(text)
			}
			if text, ok := strings.CutPrefix(name, "slack"); ok {
				microseconds, _ = strconv.Atoi(text)
			}
		}
		runtime.GOMAXPROCS(processorCount)
		_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(1000*microseconds), 0)
	}
	if selectVariant(); len(variants) > 1 && slices.Contains(os.Args, "serve") {
		go func() {
			for {
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
				selectVariant()
			}
		}()
	} else if len(variants) > 1 {
		variants = []string{""}
		selectVariant()
	}
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// CallBlocking gives up the processor at once.
//
//go:nosplit
//go:uintptrescapes
func CallBlocking(number, a, b, c, d uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(number, a, b, c, d, 0, 0)
	exitsyscall()
	return result, errno
}
