package volume

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// A client can upload a long body while it still hashes it, if the content is likely to be new. The evidence
// is the absence of a prefix marker: an empty, expiring file, named by the size of some uploaded body and by
// the hash of its first block. A wrong prediction costs only time or bandwidth.
const (
	markerPrefix   = core.HiddenPrefix + "prefix/"
	markerLifetime = 30 * 24 * time.Hour
	// markerTimeout keeps an unavailable shard of markers from delaying saves for long.
	markerTimeout = time.Second
	// minMarkedSize is the size from which hashing takes far longer than the write of a marker.
	minMarkedSize = 128 << 20
)

// ErrHashRequired asks the client to hash the whole body first, because the content may be stored.
var ErrHashRequired = errors.New("the SHA-256 of the whole body is required")

func computeMarkerKey(size int64, prefixHash core.Fingerprint) core.Fingerprint {
	return sha256.Sum256(fmt.Appendf(nil, "%s%d/%s", markerPrefix, size, prefixHash))
}

func formatMarkerPath(key core.Fingerprint) core.Path { return markerPrefix + core.Path(key.String()) }

// putByPrefix saves the body of request unless its prefix has a marker. In a storm, one caller uploads, and
// the others get ErrHashRequired once that upload has ended.
func (v *Volume) putByPrefix(ctx context.Context, request *PutRequest) (SaveResult, error) {
	key := computeMarkerKey(request.Size, request.PrefixHash)
	if err := v.checkMarkerAbsent(ctx, key); err != nil {
		return SaveResult{}, err
	}
	claim := index.Claim{Fingerprint: key, Claimant: string(request.Path), HasBody: true}
	if _, err := v.index.FindOrClaim(ctx, claim); err != nil {
		return SaveResult{}, err
	}
	// No entry ever ends this claim. The waiters that it passes to find the marker.
	handle := v.newClaimHandle(claim)
	defer handle.abandonClaim(ctx)
	if err := v.checkMarkerAbsent(ctx, key); err != nil {
		return SaveResult{}, err
	}
	// A failed upload leaves a marker too, since its client may have found the content stored and hung up.
	defer v.recordMarker(context.WithoutCancel(ctx), key)
	return v.uploadClaimed(ctx, request, handle)
}

// checkMarkerAbsent returns ErrHashRequired if key has a marker, and extends an old one.
func (v *Volume) checkMarkerAbsent(ctx context.Context, key core.Fingerprint) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	marker, err := v.Stat(ctx, formatMarkerPath(key))
	if errors.Is(err, core.ErrNotFound) {
		return nil
	}
	if err != nil { // a save by hash does not depend on the marker's shard
		return fmt.Errorf("%w: %s", ErrHashRequired, err.Error())
	}
	if marker.MeasureAge(marker.Modified) > markerLifetime/2 {
		v.recordMarker(ctx, key)
	}
	return fmt.Errorf("%w: content of this size and prefix was uploaded before", ErrHashRequired)
}

func (v *Volume) recordMarker(ctx context.Context, key core.Fingerprint) {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	v.saveHint(ctx, formatMarkerPath(key), nil, markerLifetime)
}

// saveHint writes an empty, expiring file. A failure is ignored, because hints only save work.
func (v *Volume) saveHint(ctx context.Context, path core.Path, metadata map[string]string, lifetime time.Duration) {
	_, _ = v.Link(ctx, newHintLink(path, metadata, lifetime))
}

func newHintLink(path core.Path, metadata map[string]string, lifetime time.Duration) LinkRequest {
	target := Target{Path: path, Attributes: core.Attributes{Metadata: metadata}, Lifetime: lifetime}
	return LinkRequest{Target: target, Fingerprint: core.EmptyFingerprint}
}
