package database

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// PointReader reads single keys from the state of the store at its first Get. The zero value is ready.
//
// Unlike Pebble's Get, it consults the Bloom filters of the last level, which holds most keys. An absent key
// then costs no read of a data block. Keys in ascending order also share the searches of the memtables.
type PointReader struct{ iterator *pebble.Iterator }

// Get is like the function Get. All calls until Close must pass the same source.
func (p *PointReader) Get(source pebble.Reader, key []byte, value codec.Message) (exists bool, err error) {
	if p.iterator == nil {
		if p.iterator, err = source.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return false, err
		}
	}
	// With the default comparer, the prefix of a key is the whole key.
	if p.iterator.SeekPrefixGE(key) {
		return true, codec.Decode(p.iterator.Value(), value)
	}
	if err := p.iterator.Error(); err != nil {
		return false, fmt.Errorf("read key %q: %w", key, err)
	}
	return false, nil
}

// Close releases the state, so that the next Get sees a newer one.
func (p *PointReader) Close() (err error) {
	if p.iterator != nil {
		err, p.iterator = p.iterator.Close(), nil
	}
	return err
}
