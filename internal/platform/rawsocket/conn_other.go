//go:build !linux

package rawsocket

import "net"

// Conn is a plain TCP connection, because only Linux runs nodes.
type Conn struct{ *net.TCPConn }

// Wrap takes ownership of tcp.
func Wrap(tcp *net.TCPConn) *Conn { return &Conn{tcp} }

// TryWrite writes nothing.
func (*Conn) TryWrite([]byte) (int, error) { return 0, nil }
