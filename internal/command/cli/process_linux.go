package cli

import "golang.org/x/sys/unix"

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
