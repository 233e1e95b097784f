package client

import (
	"context"
	"io"
	"net"
	"sync"
	"time"
)

const dialTimeout = 10 * time.Second

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// copyBulk is io.Copy with an eighth of its system calls.
func copyBulk(destination io.Writer, source io.Reader) (int64, error) {
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{destination}, source, buffer[:])
}

// bulkConn is a connection on which net/http sends a request body with copyBulk.
type bulkConn struct{ net.Conn }

func (c bulkConn) ReadFrom(source io.Reader) (int64, error) { return copyBulk(c.Conn, source) }

func dialEndpoint(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return bulkConn{conn}, nil
}
