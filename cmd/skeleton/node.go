//go:build linux

package main

import (
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type method byte

const (
	methodResponse method = iota
	methodGetRow          // key → value, at a leader
	methodSetRows         // encoded rows → nothing, at a leader
	methodAppend          // encoded rows → nothing, at each replica
	methodGetTerm         // nothing → nothing, at a follower
	methodSeal            // fingerprint and bytes → nothing
	methodProbe           // fingerprint → one byte if present
	methodGetBlob         // fingerprint → bytes
)

const (
	replicaCount = 3
	// namespaceLeader leads all paths, because a workload has one prefix. Every node leads an index shard.
	namespaceLeader = 0
	outboxInterval  = 250 * time.Millisecond
)

type (
	fingerprint = [sha256.Size]byte
	extent      struct{ offset, size int64 }
)

type node struct {
	index            int
	peers            [nodeCount]*connection
	raftLog, segment *syncedLog
	// rows is the applied state and blobs the catalog. entries and contents are the coordinator's caches.
	rows, blobs, entries, contents sync.Map
	wake                           chan struct{}

	mu        sync.Mutex
	proposed  []byte
	proposers []callback
	// acquisitions holds the refs that each index leader has yet to log.
	acquisitions [nodeCount][]byte
}

func newNode(index int, directory string) *node {
	n := &node{index: index, wake: make(chan struct{}, 1)}
	n.raftLog, n.segment = openLog(directory+"/log", 256<<20), openLog(directory+"/segment", 512<<20)
	go n.proposeEntries()
	go n.deliverAcquisitions()
	return n
}

func appendRow(rows []byte, key string, value []byte) []byte {
	return append(append(append(rows, byte(len(key)), byte(len(value))), key...), value...)
}

func (n *node) applyRows(rows []byte) {
	for len(rows) > 0 {
		keyEnd := 2 + int(rows[0])
		valueEnd := keyEnd + int(rows[1])
		n.rows.Store(string(rows[2:keyEnd]), rows[keyEnd:valueEnd])
		rows = rows[valueEnd:]
	}
}

func (n *node) serveCall(called method, request []byte, reply callback) {
	switch called {
	case methodGetRow:
		found, _ := n.rows.Load(string(request))
		value, _ := found.([]byte)
		reply(value)
	case methodSetRows:
		n.mu.Lock()
		n.proposed, n.proposers = append(n.proposed, request...), append(n.proposers, reply)
		n.mu.Unlock()
		sendSignal(n.wake)
	case methodAppend:
		rows := slices.Clone(request)
		n.applyRows(rows) // No entry is ever lost here, so it need not wait for the commit.
		n.raftLog.appendRecord(rows, func(int64) { reply(nil) })
	case methodSeal:
		key, size := fingerprint(request), int64(len(request)-sha256.Size)
		n.segment.appendRecord(request, func(offset int64) {
			n.blobs.Store(key, extent{offset + sha256.Size, size})
			reply(nil)
		})
	case methodProbe:
		var presence []byte
		if _, isPresent := n.blobs.Load(fingerprint(request)); isPresent {
			presence = []byte{1}
		}
		reply(presence)
	case methodGetBlob:
		found, _ := n.blobs.Load(fingerprint(request))
		go func() {
			data := make([]byte, found.(extent).size)
			_, err := n.segment.reader.ReadAt(data, found.(extent).offset)
			requireSuccess(err)
			reply(data)
		}()
	default:
		reply(nil)
	}
}

// proposeEntries turns the queued commands into one entry, and answers them once a majority has synced it.
func (n *node) proposeEntries() {
	for range n.wake {
		n.mu.Lock()
		entry, proposers := n.proposed, n.proposers
		n.proposed, n.proposers = nil, nil
		n.mu.Unlock()
		var syncedCount atomic.Int32
		for offset := 0; offset < replicaCount && len(entry) > 0; offset++ {
			n.startCall((n.index+offset)%nodeCount, methodAppend, entry, func([]byte) {
				if syncedCount.Add(1) == replicaCount/2+1 {
					for _, reply := range proposers {
						reply(nil)
					}
				}
			})
		}
	}
}

func (n *node) deliverAcquisitions() {
	for range time.Tick(outboxInterval) {
		n.mu.Lock()
		queued := n.acquisitions
		clear(n.acquisitions[:])
		n.mu.Unlock()
		for leader, rows := range queued {
			if len(rows) > 0 {
				n.callPeer(leader, methodSetRows, rows)
			}
		}
	}
}
