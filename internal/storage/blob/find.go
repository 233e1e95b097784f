package blob

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// ReadFromSegments returns the encoded block of a replica of each of fingerprints, or nil if no segment has one that it
// can read. The index may not list that replica. It pins nothing, so the caller must verify each block.
func (s *Store) ReadFromSegments(fingerprints []core.Fingerprint) ([][]byte, error) {
	found, err := s.findInSegments(fingerprints)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found, func(a, b foundBlob) int {
		return cmp.Or(cmp.Compare(a.Extent, b.Extent), cmp.Compare(a.Offset, b.Offset))
	})
	blocks := make([][]byte, len(fingerprints))
	for len(found) > 0 {
		count := 1
		for count < len(found) && found[count].Extent == found[0].Extent {
			count++
		}
		s.readSegmentBlobs(found[:count], blocks)
		found = found[count:]
	}
	return blocks, nil
}

// foundBlob is the replica for the fingerprint at index.
type foundBlob struct {
	storedBlob
	index int
}

// readSegmentBlobs sets the blocks of those of found, which share a segment, that it can read.
func (s *Store) readSegmentBlobs(found []foundBlob, blocks [][]byte) {
	m := s.findMount(0)
	file, err := m.openBlobFile(found[0].storedBlob)
	if err != nil {
		return // The segment may have been compacted meanwhile.
	}
	defer file.Close()
	for _, b := range found {
		reader, err := m.openCopyWith(b.storedBlob, func(storedBlob) (vfs.File, error) { return file, nil })
		if err != nil || reader.layout.CountBlocks() != 1 {
			continue
		}
		if block, err := reader.ReadUnverifiedBlock(0, make([]byte, b.StoredSize+MaxProofSize)); err == nil {
			blocks[b.index] = block
		}
	}
}

// findInSegments seeks in ascending order, which costs a fifth of as many calls of getRecord.
func (c *catalog) findInSegments(fingerprints []core.Fingerprint) (found []foundBlob, err error) {
	iterator, err := c.config.DB.NewIter(&pebble.IterOptions{LowerBound: []byte(tableBlobs), UpperBound: tableBlobs.getUpperBound()})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	order := make([]int, len(fingerprints))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(fingerprints[a][:], fingerprints[b][:]) })
	for _, index := range order {
		isValid := iterator.SeekGE(encodeRowKey(tableBlobs, Key{Fingerprint: fingerprints[index]}))
		for ; isValid && decodeLastKey(iterator.Key()).Fingerprint == fingerprints[index]; isValid = iterator.Next() {
			b := storedBlob{key: decodeLastKey(iterator.Key())}
			if err := codec.Decode(iterator.Value(), &b.record); err != nil {
				return nil, err
			}
			if b.isInSegment() && !b.Corrupt && !b.Encoding.has(flagFragment) {
				found = append(found, foundBlob{b, index})
				break
			}
		}
	}
	return found, nil
}
