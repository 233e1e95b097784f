package cli

import (
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// preallocatedDescriptorCount costs 8 bytes of kernel memory each.
const preallocatedDescriptorCount = 16 << 10

// growDescriptorTable sizes the kernel's file descriptor table in advance. Each doubling blocks every
// accept, connect and open of the process for tens of milliseconds, and a burst of connections causes
// several. A failure costs only that time.
func growDescriptorTable() {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	highest := int(min(limit.Cur, preallocatedDescriptorCount)) - 1
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(descriptor)
	}
}

// timerSlack is how much later than requested the kernel may end a sleep. Go's timers have a resolution of 1 ms anyway.
const timerSlack = 500 * time.Microsecond

// raiseTimerSlack lengthens the runtime's sleeps of a few microseconds. Its monitor thread polls with them whenever any
// goroutine runs or is in a system call, which was two thirds of a node's context switches and a fifth of its CPU time.
// In exchange, the processor of a blocked thread is taken over up to 1 ms later. See journal/request-cost.md.
//
// Later threads inherit the value. A failure, as in a build with cgo, costs only that CPU time.
func raiseTimerSlack() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// mapExecutableHuge asks the kernel to map the program's code and constants with huge pages. A node that sleeps between
// messages otherwise spends several percent of its CPU time on their page tables. The pages belong to the page cache, so
// the processes of a host share them. A kernel that refuses costs only that time. See journal/request-wakeups.md.
func mapExecutableHuge() {
	for _, mapping := range listExecutableMappings() {
		// The first lets the kernel try again later, as it must for a file that has not reached its disk yet.
		for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, advice)
		}
	}
}

// listExecutableMappings returns the read-only mappings of the program's file, or none after an error.
func listExecutableMappings() []*procfs.ProcMap {
	path, pathErr := os.Executable()
	process, processErr := procfs.Self()
	if pathErr != nil || processErr != nil {
		return nil
	}
	mappings, _ := process.ProcMaps()
	return slices.DeleteFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.Pathname != path || mapping.Perms.Write
	})
}
