package native

import (
	"fmt"
	"net/http"

	"golang.org/x/net/http/httpguts"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// amendForTrailer prepares put for a request r whose body may be followed by its hash. mayPredict reveals
// whether similar content was uploaded before, so it requires the link grant.
func amendForTrailer(put *volume.PutRequest, r *http.Request, mayPredict bool) error {
	isRequired := declaresHashTrailer(r)
	if r.Header[wire.PrefixChecksumHeader] != nil {
		prefixHash, err := core.ParseFingerprint(r.Header.Get(wire.PrefixChecksumHeader))
		if err != nil {
			return fmt.Errorf("%s: %w", wire.PrefixChecksumHeader, err)
		}
		if put.Size == core.UnknownSize || !put.Fingerprint.IsZero() {
			return fmt.Errorf("%w: %s requires %s, and takes %s only as a trailer",
				core.ErrInvalid, wire.PrefixChecksumHeader, wire.SizeHeader, wire.ChecksumHeader)
		}
		if isRequired = true; mayPredict {
			put.PrefixHash = prefixHash
		} else if r.Header.Get(wire.OffersProofHeader) == "true" {
			return fmt.Errorf("%w: without the link grant, send the hash and a proof first", volume.ErrHashRequired)
		}
	}
	inHeader := put.Fingerprint
	put.GetTrailingFingerprint = func() (core.Fingerprint, error) {
		declared, err := mergeTrailingHashes(inHeader, r.Trailer[wire.ChecksumHeader])
		if err == nil && declared.IsZero() && isRequired { // A proxy may have dropped it.
			err = fmt.Errorf("%w: the trailer %s is missing", volume.ErrHashRequired, wire.ChecksumHeader)
		}
		return declared, err
	}
	return nil
}

// declaresHashTrailer also finds a declaration that net/http has left in the header because the body is not chunked.
func declaresHashTrailer(r *http.Request) bool {
	_, isDeclared := r.Trailer[wire.ChecksumHeader] // The key of a declared trailer precedes its value.
	return isDeclared || httpguts.HeaderValuesContainsToken(r.Header["Trailer"], wire.ChecksumHeader)
}

// mergeTrailingHashes returns the one hash that declared, unless it is zero, and all trailers name.
func mergeTrailingHashes(declared core.Fingerprint, trailers []string) (core.Fingerprint, error) {
	for _, text := range trailers {
		if text == "" {
			continue
		}
		trailing, err := core.ParseFingerprint(text)
		if err != nil {
			return declared, fmt.Errorf("trailer %s: %w", wire.ChecksumHeader, err)
		}
		if !declared.IsZero() && declared != trailing {
			return declared, fmt.Errorf("%w: the request declares both %s and %s",
				core.ErrHashMismatch, declared, trailing)
		}
		declared = trailing
	}
	return declared, nil
}
