package treestream

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	// A segment ends at either limit, so that its tar encoding is about one block of the cache.
	maxSegmentMemberCount = 1024
	maxSegmentSize        = 2 << 20

	tarBlockSize = 512
	// maxHeaderOverhead is the encoding of a member beyond its texts and its content: a PAX header with its records, the
	// header, and the padding.
	maxHeaderOverhead = 5 * tarBlockSize
)

// segment is a run of consecutive members of an archive. It has small files, or else one large file.
type segment struct {
	members []tree.Member
	// maxSize bounds its encoding, without a large file.
	maxSize int64
	// contentSize sums its files.
	contentSize int64
}

func isLarge(member *tree.Member) bool { return member.Size > wire.MaxPackedFileSize }

// accepts reports whether member may follow.
func (s *segment) accepts(member *tree.Member) bool {
	if len(s.members) == 0 {
		return true
	}
	last := &s.members[len(s.members)-1]
	return member.Index == last.Index+1 && !isLarge(last) && !isLarge(member) &&
		len(s.members) < maxSegmentMemberCount && s.contentSize+member.Size <= maxSegmentSize
}

func (s *segment) addMember(member tree.Member) {
	s.members = append(s.members, member)
	s.maxSize += maxHeaderOverhead + int64(len(member.Path)+len(member.Target))
	if !isLarge(&member) {
		s.maxSize, s.contentSize = s.maxSize+member.Size, s.contentSize+member.Size
	}
}

// divideSegments yields the segments of the archive in order. An error is the last item.
func (a *Archive) divideSegments(ctx context.Context) iter.Seq2[*segment, error] {
	return func(yield func(*segment, error) bool) {
		current := &segment{}
		for _, part := range a.parts {
			for member, err := range a.reader.Walk(ctx, part) {
				if err != nil {
					yield(nil, err)
					return
				}
				if !current.accepts(&member) {
					if !yield(current, nil) {
						return
					}
					current = &segment{}
				}
				current.addMember(member)
			}
		}
		yield(current, nil)
	}
}

// readSegment returns the frames of s, which the versions of a tree share if it is the same in them.
func (a *Archive) readSegment(ctx context.Context, s *segment) ([]byte, error) {
	return a.cache.getBlock(ctx, a.computeKey(s), func() ([]byte, error) {
		return compressBlock(ctx, s.maxSize, func(data []byte) ([]byte, error) { return a.encodeSegment(ctx, s, data) })
	})
}

// computeKey hashes all that encodeSegment depends on.
func (a *Archive) computeKey(s *segment) blockKey {
	key := sha256.New()
	fields := fmt.Appendf(nil, "tar %q %t", a.top, a.root.HasTimes)
	if a.root.HasTimes {
		fields = fmt.Appendf(fields, " %s %d", a.root.Times, s.members[0].Index)
	}
	for index := range s.members {
		member := &s.members[index]
		fields = append(append(fields, 0), member.Path...) // No path or target has a NUL byte.
		fields = append(append(append(fields, 0), member.Target...), 0, byte(member.Type))
		key.Write(append(binary.BigEndian.AppendUint32(fields, uint32(member.Mode)), member.Fingerprint[:]...))
		fields = fields[:0]
	}
	return blockKey(key.Sum(nil))
}

// encodeSegment appends the tar encoding of s to data. That of a large file ends with its header.
func (a *Archive) encodeSegment(ctx context.Context, s *segment, data []byte) ([]byte, error) {
	times, err := a.readTimes(ctx, s.members)
	if err != nil {
		return nil, err
	}
	output := bytes.NewBuffer(data)
	writer := tar.NewWriter(output)
	if isLarge(&s.members[0]) {
		err := writer.WriteHeader(s.members[0].BuildTarHeader(a.top, times[0]))
		return output.Bytes(), err
	}
	contents := batching.Map(s.members, func(member tree.Member) tree.Content { return getContent(&member) })
	for index, outcome := range a.version.ReadContents(ctx, contents, false) {
		if err := writer.WriteHeader(s.members[index].BuildTarHeader(a.top, times[index])); err != nil {
			return nil, err
		}
		if err := writeOutcome(writer, &outcome); err != nil {
			return nil, err
		}
	}
	err = writer.Flush()
	return output.Bytes(), err
}

// readTimes returns the modification times of consecutive members, which are zero if the tree has none.
func (a *Archive) readTimes(ctx context.Context, members []tree.Member) ([]time.Time, error) {
	times := make([]time.Time, len(members))
	if !a.root.HasTimes {
		return times, nil
	}
	data := make([]byte, len(members)*tree.TimeSize)
	selected := volume.Range{Offset: members[0].Index * tree.TimeSize, Length: int64(len(data))}
	body, err := a.version.OpenContent(ctx, getTimesContent(a.root), selected)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, err
	}
	for index := range times {
		times[index] = tree.DecodeTime([tree.TimeSize]byte(data[index*tree.TimeSize:]))
	}
	return times, nil
}
