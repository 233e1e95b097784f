package volume

import (
	"context"
	"io"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// storedCopyTimeout is below the shortest default timeout of the AWS SDKs, which is 30 s.
const storedCopyTimeout = 20 * time.Second

// ContentCopier writes a stored content to destination.
type ContentCopier func(destination io.Writer) error

// maySkipBody applies request.VerifyStored. It waits for another upload of the content, or else takes claim.
func (v *Volume) maySkipBody(ctx context.Context, request *PutRequest, claim index.Claim) (bool, error) {
	if !request.isDigestFirst() || request.VerifyStored == nil {
		return request.isDigestFirst(), nil
	}
	entry, isCached := v.entries.Get(claim.Fingerprint)
	if !isCached || !v.config.Watermark.IsRecent(entry.LinkEpoch) {
		found, err := v.index.FindOrClaim(ctx, claim)
		if found == nil {
			return false, err
		}
		entry = *found
		v.entries.Add(claim.Fingerprint, entry)
	}
	request.MaySkipBody = request.VerifyStored(v.newContentCopier(ctx, claim.Fingerprint, Range{Length: entry.Size}))
	return request.MaySkipBody, nil
}

func (v *Volume) newContentCopier(ctx context.Context, fingerprint core.Fingerprint, selected Range) ContentCopier {
	return func(destination io.Writer) error {
		ctx, cancel := context.WithTimeout(ctx, storedCopyTimeout)
		defer cancel()
		body, err := v.openContent(ctx, fingerprint, selected)
		if err != nil {
			return err
		}
		defer body.Close()
		_, err = io.Copy(destination, body)
		return err
	}
}
