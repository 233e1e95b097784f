package client

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	dialTimeout = 10 * time.Second
	// maxUnobservedWriteSize applies where only the end of a write shows that bytes have moved.
	maxUnobservedWriteSize = 32 << 10
)

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// copyBulk is io.Copy with an eighth of its system calls.
func copyBulk(destination io.Writer, source io.Reader) (int64, error) {
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{destination}, source, buffer[:])
}

// bulkConn is a connection that counts its bytes, and on which net/http sends a request body with copyBulk.
type bulkConn struct {
	net.Conn
	// sentBytes includes the write in progress.
	sentBytes, receivedBytes atomic.Int64
}

func (c *bulkConn) ReadFrom(source io.Reader) (int64, error) { return copyBulk(c, source) }

func (c *bulkConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(count))
	return count, err
}

func (c *bulkConn) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		count := len(data) - total
		if !hasAcknowledgedCount(c.Conn) {
			count = min(count, maxUnobservedWriteSize)
		}
		c.sentBytes.Add(int64(count))
		count, err = c.Conn.Write(data[total : total+count])
		total += count
	}
	return total, err
}

func dialEndpoint(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &bulkConn{Conn: conn}, nil
}
