package blob

import (
	"sync"

	"github.com/wutong-build/dedupvol/internal/core/experiment"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
)

var alignedBuffers = sync.Pool{New: func() any { return new(directio.MakeBuffer(8 << 20)) }}

// writeBatch can bypass the page cache for the whole blocks of a large batch.
func (l *segmentLog) writeBatch() error {
	if len(l.buffer) < 128<<10 || !experiment.IsOn("direct-segments") {
		_, err := l.file.WriteAt(l.buffer, l.offset)
		return err
	}
	start := directio.RoundUp(int(l.offset)) - int(l.offset)
	end := start + (len(l.buffer)-start)/directio.Alignment*directio.Alignment
	aligned := alignedBuffers.Get().(*[]byte)
	defer alignedBuffers.Put(aligned)
	directio.SetEnabled(l.file, true)
	err := directio.WriteAt(l.file, (*aligned)[:copy(*aligned, l.buffer[start:end])], l.offset+int64(start))
	directio.SetEnabled(l.file, false)
	if err == nil {
		_, err = l.file.WriteAt(l.buffer[:start], l.offset)
	}
	if err == nil {
		_, err = l.file.WriteAt(l.buffer[end:], l.offset+int64(end))
	}
	return err
}
