package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// stream is one response body. Its watchdog aborts a Read that is blocked on a failed node.
type stream struct {
	client   *Client
	isClosed bool
	reply    *attempt
	body     io.Reader // decoded
	watchdog *time.Timer
	// blockedSince is the start of the current Read, or nil between reads.
	blockedSince atomic.Pointer[time.Time]
}

func (c *Client) openStream(ctx context.Context, route, path string, options ReadOptions) (File, *stream, error) {
	call := &request{method: http.MethodGet, route: route, header: http.Header{}, isStreamed: true}
	setCondition(call.header, "If-Match", options.IfMatch)
	switch {
	case options.Length > 0:
		call.header.Set("Range", fmt.Sprintf("bytes=%d-%d",
			options.Offset, uint64(options.Offset)+uint64(options.Length)-1))
	case options.Offset > 0:
		call.header.Set("Range", fmt.Sprintf("bytes=%d-", options.Offset))
	default:
		call.header.Set("Accept-Encoding", wire.ZstdEncoding)
		call.header.Set(wire.AcceptFramesHeader, "true")
	}
	reply, err := c.sendRequest(ctx, call)
	if err != nil {
		return File{}, nil, err
	}
	s := c.newStream(reply)
	file, offset, err := decodeFile(path, reply.response)
	if err == nil && offset != options.Offset {
		err = fmt.Errorf("the response starts at offset %d, expected %d", offset, options.Offset)
	}
	if err != nil {
		s.close()
	}
	if isFramed(reply.response) {
		s.body = newFrameReader(s.body, file.Size)
	}
	return file, s, err
}

// newStream takes over the body of reply. The caller must close the stream.
func (c *Client) newStream(reply *attempt) *stream {
	c.activeCount.Add(1)
	s := &stream{client: c, reply: reply, body: reply.response.Body}
	s.watchdog = time.AfterFunc(stallTimeout, s.checkStall)
	return s
}

// isFramed tells the server's encoding from a Content-Encoding that an S3 client has stored with the file.
func isFramed(response *http.Response) bool {
	return response.Header[wire.SizeHeader] != nil && response.Header.Get("Content-Encoding") == wire.ZstdEncoding
}

func (s *stream) Read(buffer []byte) (int, error) {
	s.blockedSince.Store(new(time.Now()))
	defer s.blockedSince.Store(nil)
	s.watchdog.Reset(probeTimeout)
	return s.body.Read(buffer)
}

func (s *stream) checkStall() {
	since := s.blockedSince.Load()
	if since == nil {
		return
	}
	switch probe := <-s.client.probeEndpoint(s.reply.endpoint); {
	case s.blockedSince.Load() != since:
	case probe.Err != nil || time.Since(*since) > stallTimeout:
		s.reply.endpoint.startQuarantine()
		s.reply.cancel()
	default:
		s.watchdog.Reset(probeTimeout)
	}
}

func (s *stream) close() {
	if s.isClosed {
		return
	}
	s.isClosed = true
	s.client.activeCount.Add(-1)
	s.watchdog.Stop()
	_ = s.reply.response.Body.Close()
	s.reply.cancel()
}
