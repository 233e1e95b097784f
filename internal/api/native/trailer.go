package native

import (
	"fmt"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// amendForTrailer prepares put for a client that sends the hash after the body of r. mayPredict reveals
// whether similar content was uploaded before, so it requires the link grant.
func amendForTrailer(put *volume.PutRequest, r *http.Request, mayPredict bool) error {
	prefixHash, err := core.ParseFingerprint(r.Header.Get(wire.PrefixChecksumHeader))
	if err != nil {
		return fmt.Errorf("%s: %w", wire.PrefixChecksumHeader, err)
	}
	if put.Size == core.UnknownSize || !put.Fingerprint.IsZero() {
		return fmt.Errorf("%w: %s requires %s, and takes %s only as a trailer",
			core.ErrInvalid, wire.PrefixChecksumHeader, wire.SizeHeader, wire.ChecksumHeader)
	}
	if mayPredict {
		put.PrefixHash = prefixHash
	}
	put.GetTrailingFingerprint = func() (core.Fingerprint, error) {
		text := r.Trailer.Get(wire.ChecksumHeader)
		if text == "" { // A proxy may have dropped it.
			return core.Fingerprint{}, fmt.Errorf("%w: the trailer %s is missing", volume.ErrHashRequired, wire.ChecksumHeader)
		}
		return core.ParseFingerprint(text)
	}
	return nil
}
