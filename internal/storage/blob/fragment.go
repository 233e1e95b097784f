package blob

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
)

// digestPrefixSize is the number of bytes of a fragment's digest with which its blob ID ends.
const digestPrefixSize = 4

// NewFragmentID returns a new blob ID for a fragment with digest. The fingerprint in its key does not identify
// its bytes, so without this ID the intact file of another fragment would pass for it.
func NewFragmentID(digest core.Fingerprint) core.BlobID {
	id := core.NewID[core.BlobID]()
	copy(id[len(id)-digestPrefixSize:], digest[:])
	return id
}

func checkFragmentID(key Key, digest core.Fingerprint) error {
	if !bytes.HasSuffix(key.ID[:], digest[:digestPrefixSize]) {
		return fmt.Errorf("%w: the ID of fragment %s does not match its digest %s", core.ErrCorrupt, key, digest)
	}
	return nil
}

// LoadLayout returns the layout against which the blocks verify. That of a fragment has the digest from its trailer,
// which may take a read.
func (r *Reader) LoadLayout() (Layout, error) {
	if !r.row.Encoding.has(flagFragment) {
		return r.layout, nil
	}
	if digest := r.digest.Load(); digest != nil {
		return r.mount.config.getLayout(*digest, r.layout.Size), nil
	}
	h, err := readHeader(r.file, r.mount.config.getTableEnd(r.row))
	if err == nil {
		err = checkFragmentID(r.key, h.key.Fingerprint)
	}
	if errors.Is(err, core.ErrCorrupt) {
		return Layout{}, r.markCorrupt(err)
	}
	if err != nil {
		return Layout{}, r.checkRead(err)
	}
	r.digest.Store(&h.key.Fingerprint)
	return r.mount.config.getLayout(h.key.Fingerprint, r.layout.Size), nil
}

// ReadFragmentAt fills buffer with the bytes of a fragment at offset. It verifies nothing.
func (r *Reader) ReadFragmentAt(buffer []byte, offset int64) error {
	info := r.GetInfo()
	if !info.Fragment || offset < 0 || offset+int64(len(buffer)) > info.Size {
		return fmt.Errorf("%w: blob %s is not a fragment with %d bytes at offset %d",
			core.ErrCorrupt, r.key, len(buffer), offset)
	}
	_, err := r.file.ReadAt(buffer, r.row.Offset+offset)
	return r.checkRead(err)
}

// ContentVerifier verifies all encoded blocks of some content, in order. Each must start at the checkpoint
// where the previous one ended, so the last one proves the SHA-256 of the whole content.
type ContentVerifier struct {
	Layout  Layout
	lastEnd []byte
}

// VerifyBlock returns core.ErrCorrupt unless encoded is block index, and continues the previous block.
func (v *ContentVerifier) VerifyBlock(index int64, encoded []byte) error {
	if err := v.Layout.VerifyBlock(index, encoded); err != nil {
		return err
	}
	proof := encoded[len(encoded)-v.Layout.GetProofSize(index):]
	end, isContinued := bytes.CutPrefix(proof, v.lastEnd)
	if !isContinued {
		return fmt.Errorf("%w: block %d of content %s does not continue block %d",
			core.ErrCorrupt, index, v.Layout.Fingerprint, index-1)
	}
	v.lastEnd = bytes.Clone(end)
	return nil
}
