package volume

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
)

// stageBody stages the body of request as the best evidence suggests: a lookup, a marker, an alias, or the node's last uploads.
func (v *Volume) stageBody(ctx context.Context, request *PutRequest) (*upload.Upload, error) {
	body := upload.Body{Reader: request.Body, Size: request.Size, Tee: request.MD5Writer}
	if request.parts != nil {
		body.TakeFrames = request.parts.takeFrames
	}
	switch {
	case request.isDigestFirst() || !request.PrefixHash.IsZero():
		body.IsNew = true
	case request.Size >= minMarkedSize:
		body.IsPrefixNew = func(prefixHash core.Fingerprint) bool {
			return v.checkMarkerAbsent(ctx, computeMarkerKey(request.Size, prefixHash)) == nil
		}
	case request.parts != nil:
		body.IsNew = true
	default:
		body.IsPredictedNew = v.newUploads.isExpected()
	}
	return v.config.Content.StageBody(ctx, body)
}
