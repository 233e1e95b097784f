package disk

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	modelSeekTime       = time.Second / 150
	modelBytesPerSecond = 150e6
	modelBlockSize      = 1 << 20
)

// modelFile takes the time that a hard disk needs for each read: one seek, and the transfer.
type modelFile struct {
	vfs.File
	actuator chan struct{}
}

func (f modelFile) ReadAt(buffer []byte, _ int64) (int, error) {
	f.actuator <- struct{}{}
	time.Sleep(modelSeekTime + time.Duration(len(buffer))*time.Second/modelBytesPerSecond)
	<-f.actuator
	return len(buffer), nil
}

// newModelDisk returns a function that opens a file on one modeled disk.
func newModelDisk(windowSize int64) func(path string) *File {
	d, actuator := newDisk(&Config{HangTimeout: time.Minute, WindowSize: windowSize}, ""), make(chan struct{}, 1)
	return func(path string) *File { return &File{disk: d, path: path, raw: modelFile{actuator: actuator}} }
}

func describeBlock(offset int64, priority Priority) Load {
	return Load{Span: Span{Size: 1 << 40}, Offset: offset, Size: modelBlockSize, Priority: priority}
}

// measureShares returns the fractions of the bandwidth that 8 foreground readers and backgroundCount others get.
func measureShares(t *testing.T, windowSize int64, backgroundCount int) (foreground, background float64) {
	const duration = 30 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	openFile := newModelDisk(windowSize)
	var readBytes [Background + 1]atomic.Int64
	var readers sync.WaitGroup
	for index := range 8 + backgroundCount {
		file, priority := openFile(fmt.Sprint(index)), Priority(min(index/8, 1))
		readers.Go(func() {
			for offset := int64(0); file.LoadRange(ctx,
				describeBlock(offset, priority)) == nil; offset += modelBlockSize {
				readBytes[priority].Add(modelBlockSize)
			}
		})
	}
	readers.Wait()
	totalBytes := modelBytesPerSecond * duration.Seconds()
	return float64(readBytes[Foreground].Load()) / totalBytes, float64(readBytes[Background].Load()) / totalBytes
}

func TestSequentialReadersShareModeledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, blockCount := range []int64{1, 2, 4, 8, 16} {
			foreground, _ := measureShares(t, blockCount*modelBlockSize, 0)
			t.Logf("windows of %d MiB: %.0f%% of the bandwidth", blockCount, 100*foreground)
		}
		foreground, background := measureShares(t, 8*modelBlockSize, 8)
		t.Logf("beside 8 background readers: %.0f%% and %.0f%%", 100*foreground, 100*background)
		require.Greater(t, foreground, 0.7)
		require.Greater(t, background, 0.05)
	})
}

func TestRandomReadsLoadNoWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, start := newModelDisk(8*modelBlockSize)("file"), time.Now()
		for _, index := range []int64{50, 3, 20} {
			require.NoError(t, file.LoadRange(t.Context(), describeBlock(index*modelBlockSize, Foreground)))
		}
		require.Less(t, time.Since(start), 45*time.Millisecond)
	})
}
