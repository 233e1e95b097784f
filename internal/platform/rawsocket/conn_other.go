//go:build !linux || race

package rawsocket

import "net"

// Conn is a plain TCP connection, because only Linux runs nodes. The race detector also needs package net, through
// which it learns that a write precedes the read of its bytes.
type Conn struct{ *net.TCPConn }

// Wrap takes ownership of tcp.
func Wrap(tcp *net.TCPConn) *Conn { return &Conn{tcp} }

// TryWrite writes nothing.
func (*Conn) TryWrite([]byte) (int, error) { return 0, nil }
