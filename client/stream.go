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
	// chain is nil unless body hashes its own bytes.
	chain     *hashChain
	byteCount int64
	watchdog  *time.Timer
	// silenceLimit is how long a Read must be blocked before a failed probe aborts it.
	silenceLimit time.Duration
	// blockedSince is the start of the current Read or its last progress, or nil between reads.
	blockedSince atomic.Pointer[time.Time]
	// sampledSince is the value of blockedSince at the last check.
	sampledSince atomic.Pointer[time.Time]
}

// streamFailures describes the responses of one read that broke off.
type streamFailures struct {
	count  int
	recent []*attempt
}

func (f *streamFailures) addFailure(failed *stream) {
	failed.reply.endpoint.startQuarantine()
	f.count++
	f.recent = append(f.recent[max(len(f.recent)-maxEmptyResumptions, 0):], failed.reply)
}

func (c *Client) openStream(
	ctx context.Context, route, path string, options ReadOptions, failures *streamFailures,
) (File, *stream, error) {
	call := &request{
		method: http.MethodGet, route: route, header: http.Header{}, isStreamed: true, earlierFailures: failures.recent,
		firstEndpoint: options.firstEndpoint,
	}
	setCondition(call.header, "If-Match", options.IfMatch)
	if options.NeedsAllAttributes {
		call.header.Set(wire.DescribeFileHeader, "true")
	}
	switch {
	case options.Length > 0:
		call.header.Set("Range", fmt.Sprintf("bytes=%d-%d",
			options.Offset, uint64(options.Offset)+uint64(options.Length)-1))
	case options.Offset > 0:
		call.header.Set("Range", fmt.Sprintf("bytes=%d-", options.Offset))
	default:
		call.header.Set("Accept-Encoding", wire.ZstdEncoding+", "+wire.BlocksEncoding)
		call.header.Set(wire.AcceptFramesHeader, "true")
	}
	reply, err := c.sendRequest(ctx, call)
	if err != nil {
		return File{}, nil, err
	}
	s := c.newStream(reply, failures)
	file, offset, err := decodeFile(path, reply.response)
	if err == nil && offset != options.Offset {
		err = fmt.Errorf("the response starts at offset %d, expected %d", offset, options.Offset)
	}
	if err != nil {
		s.close()
	}
	if isFramed(reply.response) {
		frames := newFrameReader(s.body, file.Size)
		if offset == 0 && reply.response.Header.Get("Content-Encoding") == wire.BlocksEncoding {
			s.chain = frames.expectBlocks(file.Size)
		}
		s.body = frames
	}
	return file, s, err
}

// newStream takes over the body of reply. The caller must close the stream.
func (c *Client) newStream(reply *attempt, failures *streamFailures) *stream {
	c.activeCount.Add(1)
	s := &stream{client: c, reply: reply, body: reply.response.Body, silenceLimit: computeSilenceLimit(failures.count)}
	s.watchdog = time.AfterFunc(stallTimeout, s.checkStall)
	return s
}

// isFramed tells the server's encoding from a Content-Encoding that an S3 client has stored with the file.
func isFramed(response *http.Response) bool {
	coding := response.Header.Get("Content-Encoding")
	return response.Header[wire.SizeHeader] != nil && (coding == wire.ZstdEncoding || coding == wire.BlocksEncoding)
}

func (s *stream) Read(buffer []byte) (int, error) {
	s.blockedSince.Store(new(time.Now()))
	defer s.blockedSince.Store(nil)
	s.watchdog.Reset(probeTimeout)
	count, err := s.body.Read(buffer)
	s.byteCount += int64(count)
	return count, err
}

func (s *stream) checkStall() {
	since := s.blockedSince.Load()
	if since == nil {
		return
	}
	// One Read may need several frames. Its first sample includes the bytes of earlier reads.
	wasSampled := s.sampledSince.Swap(since) == since
	hadProgress := s.reply.traffic.sampleProgress() && wasSampled
	probe := <-s.client.probeEndpoint(s.reply.endpoint)
	silence := time.Since(*since)
	switch {
	case s.blockedSince.Load() != since:
	case s.reply.traffic.sampleProgress(), hadProgress:
		s.sampledSince.Store(new(time.Now()))
		s.blockedSince.CompareAndSwap(since, s.sampledSince.Load())
		s.watchdog.Reset(probeTimeout)
	case probe.Err != nil && silence >= s.silenceLimit || silence > stallTimeout:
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
