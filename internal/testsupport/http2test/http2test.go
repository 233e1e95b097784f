// Package http2test is an HTTP/2 client that never reads from its connection, like a process that was paused.
package http2test

import (
	"bytes"
	"io"
	"net"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// MaxWindowSize lets the server send until the socket is full.
	MaxWindowSize = 1 << 30
	maxFrameSize  = 16 << 10
)

// Request is the content of one stream.
type Request struct {
	Method, Path string
	// Headers alternates names in lower case and values.
	Headers []string
	// Body must fit into the server's flow-control window.
	Body       []byte
	IsComplete bool
}

// SendRequests opens a stream for each of requests, and then sends their bodies. windowSize bounds the body that the
// server can send on each.
func SendRequests(conn net.Conn, windowSize uint32, requests []Request) error {
	var block bytes.Buffer
	framer, encoder := http2.NewFramer(conn, nil), hpack.NewEncoder(&block)
	if _, err := io.WriteString(conn, http2.ClientPreface); err != nil {
		return err
	}
	if err := framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowSize}); err != nil {
		return err
	}
	if err := framer.WriteWindowUpdate(0, MaxWindowSize); err != nil {
		return err
	}
	for index, request := range requests {
		block.Reset()
		fields := []string{":method", request.Method, ":scheme", "http", ":authority", "node", ":path", request.Path}
		for pair := range slices.Chunk(append(fields, request.Headers...), 2) {
			_ = encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]}) // A bytes.Buffer never fails.
		}
		if err := framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: getStreamID(index), BlockFragment: block.Bytes(), EndHeaders: true,
			EndStream: request.IsComplete && len(request.Body) == 0,
		}); err != nil {
			return err
		}
	}
	for index, request := range requests {
		for body := request.Body; len(body) > 0; {
			size := min(len(body), maxFrameSize)
			if err := framer.WriteData(getStreamID(index), request.IsComplete && size == len(body), body[:size]); err != nil {
				return err
			}
			body = body[size:]
		}
	}
	return nil
}

func getStreamID(index int) uint32 { return uint32(2*index + 1) }
