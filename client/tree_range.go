package client

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// MaxTreeRangeLength limits the length of Tree.ReadRange.
const MaxTreeRangeLength = wire.MaxTreeReadBytes

// ReadRange returns length bytes of a file from offset, without the cache. Only a whole file can be compared with its
// SHA-256. The node therefore verifies the range by the states of that hash which were stored with the file, and the
// client by a SHA-256 that the node has then computed.
func (t *Tree) ReadRange(ctx context.Context, member TreeMember, offset, length int64) (data []byte, _ error) {
	if length <= 0 || length > MaxTreeRangeLength {
		return nil, fmt.Errorf("length %d is not between 1 and %d", length, MaxTreeRangeLength)
	}
	body, _ := (&wire.TreeSelection{FirstIndex: member.Index, EntryCount: 1, Offset: offset, Length: length}).MarshalMsg(nil) // never fails
	key := sha256.Sum256(fmt.Append(member.Fingerprint[:], offset))
	err := t.requestBlock(ctx, key, body, func(frames []byte) (err error) {
		if data, err = decodeBlock(frames, make([]byte, 0, length+sha256.Size+decoderSlack), length+sha256.Size); err != nil {
			return err
		}
		if sha256.Sum256(data[:length]) != [sha256.Size]byte(data[length:]) {
			return fmt.Errorf("%w: the range differs from its SHA-256", ErrHashMismatch)
		}
		return nil
	})
	if err != nil {
		return nil, wrapError("read", t.Path, fmt.Errorf("%d bytes at offset %d of member %q: %w", length, offset, member.Path, err))
	}
	return data[:length], nil
}

// IsCached reports whether the cache has the content of member, which may still be damaged.
func (t *Tree) IsCached(member TreeMember) bool {
	return t.options.Cache != nil && t.options.Cache.ReadFull(member.Fingerprint, nil) == nil
}
