package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// The parts of a finished upload are reclaimed, so a duplicate would store them all again. A concatenation therefore leaves a
// range hint for each part: an empty, expiring file that names the whole and the part's offset in it. A later part with that
// fingerprint becomes a range part, which is an empty file with the same metadata. A source link beside the parts keeps the
// whole stored. Both require core.Version5.
const (
	rangeHintPrefix  = core.HiddenPrefix + "range/"
	rangeMetadataKey = "range"
	// rangeFormat has the fields of PartRange.
	rangeFormat = "%x %d %d %x %x"
	// minRangePartBlocks excludes the parts whose hints would cost about as much as their bytes.
	minRangePartBlocks = 4
	// rangeTimeout bounds the delay of a part by an unavailable shard or host that it does not otherwise need.
	rangeTimeout = 2 * time.Second
	// marginFailureCount is the number of failed hosts that loses content with just the margin.
	marginFailureCount = 3
)

// PartRange locates the bytes of a part in the content Source.
type PartRange struct {
	Source       core.Fingerprint
	Offset, Size int64
	// Fingerprint and MD5 are those of the part.
	Fingerprint core.Fingerprint
	MD5         core.MD5
}

func (r PartRange) formatText() string {
	return fmt.Sprintf(rangeFormat, r.Source[:], r.Offset, r.Size, r.Fingerprint[:], r.MD5[:])
}

// GetSourcePath returns the path of the source link, for the PutRequest.SourcePrefix of the part.
func (r PartRange) GetSourcePath(prefix core.Path) core.Path {
	return prefix + core.Path(r.Source.String())
}

// ParsePartRange returns the range of a range part or of a range hint.
func ParsePartRange(file core.File) (parsed PartRange, isRange bool) {
	text := file.Attributes.Metadata[rangeMetadataKey]
	if text == "" || file.Size > 0 {
		return PartRange{}, false
	}
	var source, fingerprint, digest []byte
	_, err := fmt.Sscanf(text, rangeFormat, &source, &parsed.Offset, &parsed.Size, &fingerprint, &digest)
	copy(parsed.Source[:], source)
	copy(parsed.Fingerprint[:], fingerprint)
	copy(parsed.MD5[:], digest)
	return parsed, err == nil
}

// ResolvePart returns part with the fingerprint and the size of its bytes, which a range part does not have.
func ResolvePart(part core.File) core.File {
	if located, isRange := ParsePartRange(part); isRange {
		part.Fingerprint, part.Size = located.Fingerprint, located.Size
	}
	return part
}

// RedactSource removes the fingerprint of the source from an error of reading part, if that is a range part. The client has
// only named the part, and with the link grant that fingerprint would let it read the whole file of another token.
func RedactSource(part core.File, err error) error {
	if err == nil {
		return nil
	}
	located, isRange := ParsePartRange(part)
	failure := core.NewFailure(err)
	if !isRange || !strings.Contains(failure.Message, located.Source.String()) {
		return err
	}
	failure.Message = strings.ReplaceAll(failure.Message, located.Source.String(), "(source of "+located.Fingerprint.String()+")")
	return failure.Err()
}

func (v *Volume) mayBeRangePart(size int64) bool {
	return size >= minRangePartBlocks*int64(v.config.Content.Store.BlockSize()) &&
		v.config.Router.Endpoint().Versions().IsActive(core.Version5)
}

// recordRangeHints describes the resolved parts of the content whole. A failure is ignored, because hints only save work.
func (v *Volume) recordRangeHints(ctx context.Context, whole core.Fingerprint, parts []core.File) {
	var hints []LinkRequest
	var offset int64
	for _, part := range parts {
		if v.mayBeRangePart(part.Size) && !part.MD5.IsZero() {
			located := PartRange{Source: whole, Offset: offset, Size: part.Size, Fingerprint: part.Fingerprint, MD5: part.MD5}
			path := rangeHintPrefix + core.Path(part.Fingerprint.String())
			hints = append(hints, newHintLink(path, map[string]string{rangeMetadataKey: located.formatText()}, aliasLifetime))
		}
		offset += part.Size
	}
	ctx, cancel := context.WithTimeout(ctx, rangeTimeout)
	defer cancel()
	for batch := range slices.Chunk(hints, core.MaxListLimit) {
		v.LinkAll(ctx, batch)
	}
}

// putRangePart saves request, whose body has fingerprint and size, as a range part. It returns core.ErrContentMissing if
// the body must be stored instead. verifyStored is that of PutRequest.
func (v *Volume) putRangePart(
	ctx context.Context, request *PutRequest, fingerprint core.Fingerprint, size int64, verifyStored func(ContentCopier) bool,
) (SaveResult, error) {
	if request.SourcePrefix == "" || !v.mayBeRangePart(size) || RequiresVerification(ctx) {
		return SaveResult{}, core.ErrContentMissing
	}
	located, isLinked := v.linkSource(ctx, request, fingerprint, size)
	if !isLinked || verifyStored != nil &&
		!verifyStored(v.newContentCopier(ctx, located.Source, Range{Offset: located.Offset, Length: size})) {
		return SaveResult{}, core.ErrContentMissing
	}
	target := request.Target
	target.Attributes.Metadata = maps.Clone(target.Attributes.Metadata)
	namespace.SetUploadSize(&target.Attributes, size)
	target.Attributes.Metadata[rangeMetadataKey] = located.formatText()
	// The link has the part's MD5, so that even a recalled result has the right ETag.
	target.omitsMD5, target.sourceMD5, target.minChargedSize = true, located.MD5, size
	result, err := v.Link(ctx, LinkRequest{Target: target, Fingerprint: core.EmptyFingerprint})
	if err == nil && result.File.MD5 != located.MD5 { // All range parts have the same fingerprint.
		return SaveResult{}, errKeyReused
	}
	result.Deduplicated = true
	return result, err
}

// linkSource finds a content that includes the body of request, and makes it stay until that part expires. The save
// discards its body, so the content must have the margin. To have its hosts hash it instead would cost more than the part.
func (v *Volume) linkSource(
	ctx context.Context, request *PutRequest, fingerprint core.Fingerprint, size int64,
) (_ PartRange, isLinked bool) {
	ctx, cancel := context.WithTimeout(ctx, rangeTimeout)
	defer cancel()
	hint, err := v.Stat(ctx, rangeHintPrefix+core.Path(fingerprint.String()))
	located, isRange := ParsePartRange(hint)
	if err != nil || !isRange || located.Size != size {
		return PartRange{}, false
	}
	entry, err := v.refreshEntry(ctx, located.Source)
	if err != nil {
		return PartRange{}, false
	}
	probed := v.config.Content.Verify(ctx, entry.ToContent(located.Source), marginFailureCount, probe.Verification{})
	if !probed.HasMargin(v.config.Members) {
		return PartRange{}, false
	}
	source := Target{
		Path: located.GetSourcePath(request.SourcePrefix), Attributes: core.Attributes{Expires: request.Attributes.Expires},
		Precondition: core.Precondition{MustNotExist: true},
	}
	_, err = v.Link(ctx, LinkRequest{Target: source, Fingerprint: located.Source, Size: entry.Size})
	return located, err == nil || errors.Is(err, core.ErrPrecondition)
}

// recallPart returns the part that an earlier attempt of request has saved in the other of the two forms.
func (v *Volume) recallPart(ctx context.Context, request *PutRequest) (SaveResult, error) {
	current, err := v.Stat(ctx, request.Path)
	expected := cmp.Or(request.computedFingerprint, request.Fingerprint)
	if errors.Is(err, core.ErrNotFound) || err == nil && ResolvePart(current).Fingerprint != expected {
		err = errKeyReused
	}
	return SaveResult{File: current}, err
}
