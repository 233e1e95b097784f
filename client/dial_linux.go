package client

import (
	"net"

	"golang.org/x/sys/unix"
)

func hasAcknowledgedCount(conn net.Conn) bool {
	_, isTCP := conn.(*net.TCPConn)
	return isTCP
}

// readAcknowledgedCount returns the bytes that the peer has acknowledged, or zero. A socket's buffer can hold
// minutes of a slow upload.
func readAcknowledgedCount(conn net.Conn) (byteCount int64) {
	if !hasAcknowledgedCount(conn) {
		return 0
	}
	if socket, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				byteCount = int64(info.Bytes_acked)
			}
		})
	}
	return byteCount
}
