//go:build linux

package main

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"
)

// headerSize covers a frame's method (1 byte), tag (4) and payload length (4).
const headerSize = 9

// callback receives a response, which is valid only during the call.
type callback func(response []byte)

// connection writes all queued frames at once, and runs handlers and callbacks on its reader.
type connection struct {
	wake chan struct{}

	mu      sync.Mutex
	queued  []byte
	lastTag uint32
	pending map[uint32]callback
}

func (n *node) connectPeers(first netip.AddrPort) {
	formatAddress := func(index int) string {
		return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(2*index)).String()
	}
	public, private, err := ed25519.GenerateKey(nil)
	requireSuccess(err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	requireSuccess(err)
	config := &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		InsecureSkipVerify: true, DynamicRecordSizingDisabled: true,
	}
	listener, err := tls.Listen("tcp", formatAddress(n.index), config)
	requireSuccess(err)
	go func() {
		for {
			conn, err := listener.Accept()
			requireSuccess(err)
			n.startConnection(conn)
		}
	}()
	for index := range nodeCount {
		for index != n.index && n.peers[index] == nil {
			if conn, err := tls.Dial("tcp", formatAddress(index), config); err == nil {
				n.peers[index] = n.startConnection(conn)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (n *node) startConnection(conn net.Conn) *connection {
	c := &connection{wake: make(chan struct{}, 1), pending: map[uint32]callback{}}
	go c.writeFrames(conn)
	go c.readFrames(n, bufio.NewReaderSize(conn, 64<<10))
	return c
}

// startCall does not wait for the response. request is not used after it returns.
func (n *node) startCall(target int, called method, request []byte, done callback) {
	if target == n.index {
		n.serveCall(called, request, done)
		return
	}
	c := n.peers[target]
	c.mu.Lock()
	c.lastTag++
	tag := c.lastTag
	c.pending[tag] = done
	c.mu.Unlock()
	c.sendFrame(called, tag, request)
}

func (n *node) callPeer(target int, called method, request []byte) []byte {
	result := make(chan []byte, 1)
	n.startCall(target, called, request, func(response []byte) { result <- slices.Clone(response) })
	return <-result
}

func (c *connection) sendFrame(called method, tag uint32, payload []byte) {
	c.mu.Lock()
	c.queued = binary.BigEndian.AppendUint32(append(c.queued, byte(called)), tag)
	c.queued = append(binary.BigEndian.AppendUint32(c.queued, uint32(len(payload))), payload...)
	c.mu.Unlock()
	sendSignal(c.wake)
}

func sendSignal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (c *connection) writeFrames(conn net.Conn) {
	var batch []byte
	for range c.wake {
		runtime.Gosched() // lets runnable senders join the batch
		c.mu.Lock()
		batch, c.queued = c.queued, batch[:0]
		c.mu.Unlock()
		if _, err := conn.Write(batch); err != nil {
			return
		}
	}
}

func (c *connection) readFrames(n *node, reader io.Reader) {
	header, payload := make([]byte, headerSize), []byte(nil)
	for {
		if _, err := io.ReadFull(reader, header); err != nil {
			return
		}
		tag, size := binary.BigEndian.Uint32(header[1:]), int(binary.BigEndian.Uint32(header[5:]))
		payload = slices.Grow(payload[:0], size)[:size]
		if _, err := io.ReadFull(reader, payload); err != nil {
			return
		}
		if called := method(header[0]); called != methodResponse {
			n.serveCall(called, payload, func(response []byte) { c.sendFrame(methodResponse, tag, response) })
			continue
		}
		c.mu.Lock()
		done := c.pending[tag]
		delete(c.pending, tag)
		c.mu.Unlock()
		done(payload)
	}
}
