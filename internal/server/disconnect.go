//go:build linux

package server

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/wutong-build/dedupvol/internal/core"
)

// attachCallerProbe lets core.CheckCaller cancel the requests of conn once its client has closed it.
func attachCallerProbe(ctx context.Context, conn net.Conn) context.Context {
	socket, err := unwrapConn(conn).(syscall.Conn).SyscallConn()
	if err != nil {
		return ctx // The connection is closed, so it gets no request.
	}
	return core.WithCallerProbe(ctx, func() bool { return isDisconnected(socket) })
}

// isDisconnected reports whether the kernel has received a FIN or a reset, even behind unread bytes.
func isDisconnected(socket syscall.RawConn) (hasEvent bool) {
	err := socket.Control(func(fd uintptr) {
		for {
			count, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			if hasEvent = count > 0; err != unix.EINTR {
				return
			}
		}
	})
	return hasEvent || err != nil
}
