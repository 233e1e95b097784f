package treestream

import (
	"archive/tar"
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
)

const (
	// maxSegmentsAhead bounds the segments that are read while an earlier one is sent, if the node has memory to spare.
	maxSegmentsAhead = 4
	// segmentMemory covers the members and the frames of a segment.
	segmentMemory = 4 << 20
	// rawFrameSize is the content of a frame for a large file that is not stored compressed.
	rawFrameSize = 256 << 10
)

// Archive is the tar stream of some parts of a tree.
type Archive struct {
	cache   *Cache
	version *trees.Version
	root    *tree.Node
	reader  *tree.Reader
	// parts are sorted and disjoint. The names of the members are relative to top, which has all parts.
	parts []string
	top   string
}

// OpenArchive returns the archive of the members at parts and all below them, or core.ErrNotFound if one is absent. Its
// names are relative to the member at top, which must be each of parts or above it.
func (c *Cache) OpenArchive(ctx context.Context, version *trees.Version, top string, parts []string) (_ *Archive, err error) {
	a := &Archive{cache: c, version: version, top: top}
	if a.root, err = version.LoadRoot(ctx); err != nil {
		return nil, err
	}
	if a.reader, err = version.NewReader(ctx); err != nil {
		return nil, err
	}
	for _, part := range slices.SortedFunc(slices.Values(parts), tree.ComparePaths) {
		if _, err := a.reader.Lookup(ctx, part); err != nil {
			return nil, classifyAbsence(err, version, part)
		}
		if count := len(a.parts); count == 0 || a.parts[count-1] != "" && !strings.HasPrefix(part+"/", a.parts[count-1]+"/") {
			a.parts = append(a.parts, part)
		}
	}
	return a, nil
}

// pendingSegment is a segment that is being read. frames and err are set before done is closed.
type pendingSegment struct {
	*segment
	done   chan struct{}
	frames []byte
	err    error
}

// Send writes the archive, as zstd frames if isZstd. After an error, the stream has ended within a member, because tar
// takes one that ends between two members for complete.
func (a *Archive) Send(ctx context.Context, output io.Writer, isZstd bool) error {
	memory, aheadCount := admission.NewReservation(ctx), 0
	defer memory.Release()
	for aheadCount < maxSegmentsAhead && memory.TryGrow(segmentMemory) {
		aheadCount++
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender := &archiveSender{Archive: a, output: output, isZstd: isZstd}
	var queue []*pendingSegment
	for current, err := range a.divideSegments(ctx) {
		pending := &pendingSegment{segment: current, done: make(chan struct{}), err: err}
		readers.Go(func() {
			defer close(pending.done)
			if err == nil {
				pending.frames, pending.err = a.readSegment(ctx, current)
			}
		})
		if queue = append(queue, pending); len(queue) > aheadCount {
			if err := sender.sendSegment(ctx, queue[0]); err != nil {
				return err
			}
			queue = queue[1:]
		}
	}
	for _, pending := range queue {
		if err := sender.sendSegment(ctx, pending); err != nil {
			return err
		}
	}
	return sender.sendBytes(make([]byte, 2*tarBlockSize))
}

type archiveSender struct {
	*Archive
	output io.Writer
	isZstd bool
	// hasStarted means that output has received a segment.
	hasStarted bool
}

func (s *archiveSender) sendSegment(ctx context.Context, pending *pendingSegment) error {
	if err := s.sendFrames(ctx, pending); err != nil || !isLarge(&pending.members[0]) {
		return err
	}
	return s.sendLargeFile(ctx, &pending.members[0])
}

// sendFrames reserves memory only while it writes, because the builds that the stream waits for need that too.
func (s *archiveSender) sendFrames(ctx context.Context, pending *pendingSegment) error {
	<-pending.done
	memory, data, err := admission.NewReservation(ctx), pending.frames, pending.err
	defer memory.Release()
	switch {
	case err != nil:
	case s.isZstd:
		err = memory.Grow(ctx, int64(len(data)))
	default:
		if err = memory.Grow(ctx, int64(len(data))+pending.maxSize); err == nil {
			decoded := buffer.New(int(pending.maxSize))
			defer decoded.Release()
			data, err = compression.DecompressBlock(data, decoded.Data)
		}
	}
	if err == nil {
		s.hasStarted = true
		_, err = s.output.Write(data)
	} else if s.hasStarted {
		var header bytes.Buffer
		_ = tar.NewWriter(&header).WriteHeader(&tar.Header{Name: "./.dedupvol-incomplete", Size: 1}) // It is valid.
		_ = s.sendBytes(header.Bytes())
	}
	return err
}

func (s *archiveSender) sendLargeFile(ctx context.Context, member *tree.Member) error {
	body, err := s.version.OpenContent(ctx, getContent(member), volume.Range{Length: member.Size, AcceptsZstd: s.isZstd})
	if err != nil {
		return err
	}
	defer body.Close()
	isReady := !s.isZstd
	if frames, ok := body.(volume.FrameReader); ok && s.isZstd {
		_, isReady = frames.DescribeFrames()
	}
	if isReady {
		_, err = io.Copy(s.output, body)
	} else {
		_, err = io.Copy(rawFrameWriter{s.output}, body)
	}
	if err != nil {
		return err
	}
	return s.sendBytes(make([]byte, -member.Size&(tarBlockSize-1)))
}

func (s *archiveSender) sendBytes(data []byte) (err error) {
	if s.isZstd {
		_, err = rawFrameWriter{s.output}.Write(data)
	} else {
		_, err = s.output.Write(data)
	}
	return err
}

// rawFrameWriter wraps its input in zstd frames, without compressing it.
type rawFrameWriter struct{ output io.Writer }

func (w rawFrameWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, rawFrameSize) {
		for _, part := range compression.FrameRawBlock(chunk) {
			if _, err := w.output.Write(part); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}
