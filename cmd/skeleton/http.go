//go:build linux

package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

var bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}

func findIndexLeader(key fingerprint) int { return int(key[0]) % nodeCount }

func writeNotFound(w http.ResponseWriter, code string) {
	w.WriteHeader(http.StatusNotFound)
	_, _ = fmt.Fprintf(w, `{"code":%q}`, code)
}

func (n *node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch path, isFile := strings.CutPrefix(r.URL.Path, wire.FilesRoute+"/"); {
	case !isFile: // a readiness probe
	case r.Method == http.MethodPut:
		n.saveFile(w, r, path)
	case r.Method == http.MethodDelete:
		n.callPeer(namespaceLeader, methodSetRows, appendRow(nil, path, nil))
		w.WriteHeader(http.StatusNoContent)
	default:
		n.readFile(w, path)
	}
}

// findHosts returns the two nodes that store the content, or nothing.
func (n *node) findHosts(key fingerprint) []byte {
	if cached, isCached := n.entries.Load(key); isCached {
		return cached.([]byte)
	}
	hosts := n.callPeer(findIndexLeader(key), methodGetRow, key[:])
	if len(hosts) > 0 {
		n.entries.Store(key, hosts)
	}
	return hosts
}

func (n *node) saveFile(w http.ResponseWriter, r *http.Request, path string) {
	buffer, size := bodyBuffers.Get().(*[]byte), int(r.ContentLength)
	defer bodyBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], sha256.Size+size)
	record := (*buffer)[:sha256.Size+size]
	_, _ = hex.Decode(record, []byte(r.Header.Get(wire.ChecksumHeader)))
	key, body := fingerprint(record), record[sha256.Size:]
	if _, err := io.ReadFull(r.Body, body); err != nil || size > 0 && sha256.Sum256(body) != key {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	var calls sync.WaitGroup
	startCall := func(target int, called method, request []byte) {
		calls.Add(1)
		n.startCall(target, called, request, func(response []byte) {
			if called == methodProbe && len(response) == 0 {
				log.Fatalf("node %d lacks content %x", target, key)
			}
			calls.Done()
		})
	}
	switch hosts := n.findHosts(key); {
	case len(hosts) > 0:
		startCall(int(hosts[0]), methodProbe, key[:])
		startCall(int(hosts[1]), methodProbe, key[:])
	case size == 0:
		writeNotFound(w, "content_missing")
		return
	default:
		other := (n.index + 1 + rand.IntN(nodeCount-1)) % nodeCount
		startCall(other, methodSeal, record)
		startCall(n.index, methodSeal, record)
		calls.Wait()
		startCall(findIndexLeader(key), methodSetRows, appendRow(nil, string(key[:]), []byte{byte(n.index), byte(other)}))
	}
	startCall(namespaceLeader, methodSetRows, appendRow(nil, path, key[:]))
	calls.Wait()
	n.mu.Lock()
	queue := &n.acquisitions[findIndexLeader(key)]
	*queue = appendRow(*queue, string(key[:])+path, nil)
	n.mu.Unlock()
	if size == 0 {
		size, _ = strconv.Atoi(r.Header.Get(wire.SizeHeader))
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusCreated)
	_, _ = fmt.Fprintf(w, `{"path":%q,"size":%d,"sha256":"%x"}`, path, size, key[:])
}

func (n *node) readFile(w http.ResponseWriter, path string) {
	witness, confirmed := n.index, make(chan struct{})
	if n.index == namespaceLeader || n.index >= replicaCount {
		witness = 1 + rand.IntN(replicaCount-1)
	}
	n.startCall(witness, methodGetTerm, nil, func([]byte) { close(confirmed) })
	link := n.callPeer(namespaceLeader, methodGetRow, []byte(path))
	<-confirmed
	if len(link) == 0 {
		writeNotFound(w, "not_found")
		return
	}
	data := n.readContent(fingerprint(link))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	w.Header().Set(wire.ChecksumHeader, hex.EncodeToString(link))
	_, _ = w.Write(data)
}

func (n *node) readContent(key fingerprint) []byte {
	cached, isRepeated := n.contents.LoadOrStore(key, []byte(nil))
	if data := cached.([]byte); data != nil {
		return data
	}
	hosts := n.findHosts(key)
	host := hosts[max(bytes.IndexByte(hosts, byte(n.index)), 0)]
	data := n.callPeer(int(host), methodGetBlob, key[:])
	if sha256.Sum256(data) != key {
		log.Fatalf("content %x is corrupt on node %d", key, host)
	}
	if isRepeated { // The cache has no eviction, so it omits what is read once.
		n.contents.Store(key, data)
	}
	return data
}
