//go:build !linux

package client

import "net"

func hasAcknowledgedCount(net.Conn) bool { return false }

func readAcknowledgedCount(net.Conn) int64 { return 0 }
