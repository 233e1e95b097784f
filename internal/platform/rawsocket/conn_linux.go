//go:build !race

package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxRawBytes bounds the time for which a call delays the scheduler and the garbage collector.
const maxRawBytes = 128 << 10

// Conn is a TCP connection whose small reads and writes bypass the scheduler.
type Conn struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer holds the state of the current call in one direction, so that a call allocates no closure.
type transfer struct {
	mu sync.Mutex
	// attempt is called whenever the socket may be ready, until it returns true.
	attempt func(fd uintptr) bool
	buffer  []byte
	mayWait bool
	count   int
	errno   syscall.Errno
}

// Wrap takes ownership of tcp.
func Wrap(tcp *net.TCPConn) *Conn {
	c := &Conn{TCPConn: tcp}
	c.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
	c.reader.attempt, c.writer.attempt = c.reader.attemptRead, c.writer.attemptWrite
	return c
}

func (t *transfer) callKernel(number, fd uintptr) {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		var count uintptr
		remaining := t.buffer[t.count:]
		count, _, t.errno = syscall.RawSyscall(
			number, fd, uintptr(unsafe.Pointer(&remaining[0])), uintptr(len(remaining)))
		if t.errno == 0 {
			t.count += int(count)
		}
	}
}

func (t *transfer) attemptRead(fd uintptr) (isDone bool) {
	t.callKernel(syscall.SYS_READ, fd)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) attemptWrite(fd uintptr) (isDone bool) {
	for t.errno = 0; t.errno == 0 && t.count < len(t.buffer); {
		t.callKernel(syscall.SYS_WRITE, fd)
	}
	return t.errno != syscall.EAGAIN || !t.mayWait
}

// runTransfer returns the errors that package net would, which net/http tells apart by their operation.
func (c *Conn) runTransfer(t *transfer, operation string, buffer []byte, mayWait bool) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buffer, t.mayWait, t.count, t.errno = buffer, mayWait, 0, 0
	var err error
	if t == &c.reader {
		err = c.raw.Read(t.attempt)
	} else {
		err = c.raw.Write(t.attempt)
	}
	t.buffer = nil
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		failure.Op = operation
	} else if err == nil && t.errno != 0 && t.errno != syscall.EAGAIN {
		err = &net.OpError{
			Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(),
			Err: os.NewSyscallError(operation, t.errno),
		}
	}
	return t.count, err
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxRawBytes {
		return c.TCPConn.Read(buffer)
	}
	count, err := c.runTransfer(&c.reader, "read", buffer, true)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *Conn) Write(data []byte) (int, error) {
	if len(data) > maxRawBytes {
		return c.TCPConn.Write(data)
	}
	return c.runTransfer(&c.writer, "write", data, true)
}

// TryWrite writes as much of data as the socket takes at once. It must not be called during a Write.
func (c *Conn) TryWrite(data []byte) (int, error) {
	return c.runTransfer(&c.writer, "write", data, false)
}
