package native

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// writeRequest is an unvalidated write, decoded from a PUT, a DELETE or one operation of a batch.
type writeRequest struct {
	wire.Operation
	precondition core.Precondition
	idempotency  volume.Idempotency
	restored     restoredAttributes
	body         io.Reader
	// expectsContinue means that the client withholds body until the server asks for it.
	expectsContinue bool
	// trailed, if not nil, is the request whose trailer may declare the hash of body.
	trailed *http.Request
}

type saveBody struct {
	fileBody
	Deduplicated bool `json:"deduplicated"`
}

// requiredGrants holds the grants that each kind of write needs on its path.
var requiredGrants = map[string]auth.Grant{
	wire.Put: auth.Write, wire.Link: auth.Write | auth.Link, wire.Copy: auth.Write, wire.Delete: auth.Delete,
}

// applyWrite validates, authorizes and performs request. The result of a delete is nil.
func (h handler) applyWrite(ctx context.Context, request *writeRequest) (*saveBody, error) {
	path, err := h.authorizePath(requiredGrants[request.Kind], request.Path)
	if err != nil {
		return nil, err
	}
	idempotency := h.scopeIdempotency(request)
	if request.Kind == wire.Delete {
		return nil, h.volume.Delete(ctx, volume.DeleteRequest{Path: path, Precondition: request.precondition, Idempotency: idempotency})
	}
	target := volume.Target{Path: path, Precondition: request.precondition, Idempotency: idempotency}
	if target.Attributes, err = buildAttributes(request.ContentType, request.Metadata); err != nil {
		return nil, err
	}
	if err := request.restored.amendTarget(&target, h.token); err != nil {
		return nil, err
	}
	var result volume.SaveResult
	if request.Kind == wire.Copy {
		result, err = h.copyFile(ctx, request.Source, target)
	} else {
		result, err = h.saveContent(ctx, request, target)
		result, err = api.RecallUpload(ctx, h.volume, target, result, err)
	}
	if err != nil {
		return nil, err
	}
	return &saveBody{newFileBody(result.File), result.Deduplicated && h.token.HasGrant(auth.Link)}, nil
}

// scopeIdempotency confines a key to its token and path, and separates saves from deletes, so that
// a reused key never yields the result of an unrelated write.
func (h handler) scopeIdempotency(request *writeRequest) volume.Idempotency {
	scoped, action := request.idempotency, "\x00save\x00"
	if request.Kind == wire.Delete {
		action = "\x00delete\x00"
	}
	if scoped.Key != "" {
		scoped.Key = h.token.ID + action + request.Path + "\x00" + scoped.Key
	}
	return scoped
}

func (h handler) saveContent(ctx context.Context, request *writeRequest, target volume.Target) (result volume.SaveResult, err error) {
	var fingerprint core.Fingerprint
	if request.SHA256 != "" || request.Kind == wire.Link {
		if fingerprint, err = core.ParseFingerprint(request.SHA256); err != nil {
			return result, err
		}
	}
	size := core.UnknownSize
	if request.Size != nil {
		if size = *request.Size; size < 0 {
			return result, fmt.Errorf("%w: size %d is negative", core.ErrInvalid, size)
		}
	}
	if request.Kind == wire.Link {
		return h.volume.Link(ctx, volume.LinkRequest{Target: target, Fingerprint: fingerprint, Size: size, Claimant: request.Path})
	}
	put := volume.PutRequest{
		Target: target, Body: request.body, Size: size, Fingerprint: fingerprint,
		MaySkipBody: request.expectsContinue && !fingerprint.IsZero() && h.token.HasGrant(auth.Link),
	}
	if request.trailed != nil {
		if err := amendForTrailer(&put, request.trailed, h.token.HasGrant(auth.Link)); err != nil {
			return result, err
		}
	}
	return h.volume.Put(ctx, put)
}

// copyFile keeps the source's content type and metadata, each unless target sets it.
func (h handler) copyFile(ctx context.Context, sourceText string, target volume.Target) (volume.SaveResult, error) {
	source, err := h.authorizePath(auth.Read, sourceText)
	if err != nil {
		return volume.SaveResult{}, fmt.Errorf("copy source: %w", err)
	}
	result, err := h.volume.Copy(ctx, source, func(file core.File) (volume.Target, error) {
		chosen := target
		if chosen.Attributes.ContentType == "" {
			chosen.Attributes.ContentType = file.Attributes.ContentType
		}
		if chosen.Attributes.Metadata == nil {
			chosen.Attributes.Metadata = file.Attributes.Metadata
		}
		return chosen, nil
	})
	return api.RecallCopy(ctx, h.volume, target, result, err)
}
