//go:build linux

package main

import (
	"os"
	"sync"
	"syscall"

	"github.com/wutong-build/dedupvol/internal/platform/directio"
)

const chunkSize = 4 << 20

// syncedLog appends with one direct write and one fdatasync for all that is queued. Its file is filled
// beforehand, so that a sync writes no file system metadata.
type syncedLog struct {
	writer, reader *os.File
	wake           chan struct{}

	mu      sync.Mutex
	offset  int64 // of queued
	queued  []byte
	waiters []func()
}

func openLog(path string, filledSize int) *syncedLog {
	writer, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|syscall.O_DIRECT, 0o600)
	requireSuccess(err)
	reader, err := os.Open(path)
	requireSuccess(err)
	chunk := directio.MakeBuffer(chunkSize)
	for range filledSize / chunkSize {
		_, err := writer.Write(chunk)
		requireSuccess(err)
	}
	requireSuccess(writer.Sync())
	l := &syncedLog{writer: writer, reader: reader, wake: make(chan struct{}, 1)}
	go l.writeBatches(chunk)
	return l
}

// appendRecord calls done once data is durable.
func (l *syncedLog) appendRecord(data []byte, done func(offset int64)) {
	l.mu.Lock()
	offset := l.offset + int64(len(l.queued))
	l.queued = append(l.queued, data...)
	l.waiters = append(l.waiters, func() { done(offset) })
	l.mu.Unlock()
	sendSignal(l.wake)
}

func (l *syncedLog) writeBatches(chunk []byte) {
	var batch []byte
	var waiters []func()
	for range l.wake {
		l.mu.Lock()
		batch, l.queued = l.queued, batch[:0]
		waiters, l.waiters = l.waiters, waiters[:0]
		offset := l.offset
		l.offset += int64(directio.RoundUp(len(batch)))
		l.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		for start := 0; start < len(batch); start += chunkSize {
			size := directio.RoundUp(copy(chunk, batch[start:]))
			_, err := l.writer.WriteAt(chunk[:size], offset+int64(start))
			requireSuccess(err)
		}
		requireSuccess(syscall.Fdatasync(int(l.writer.Fd())))
		for _, done := range waiters {
			done()
		}
	}
}
