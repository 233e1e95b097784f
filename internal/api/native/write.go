package native

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"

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
	// proof is the masked proof of possession of a save by hash, if any.
	proof []byte
	// data is the content of a put in a batch, and body that of a PUT.
	data []byte
	body io.Reader
	// expectsContinue means that the client withholds body until the server asks for it.
	expectsContinue bool
	// trailed, if not nil, is the request whose trailer may declare the hash of body.
	trailed *http.Request
}

// preparedWrite is a write that is valid and authorized.
type preparedWrite struct {
	kind   string
	target volume.Target
	source core.Path
	// fingerprint may be zero, and size may be core.UnknownSize.
	fingerprint core.Fingerprint
	size        int64
}

type saveBody struct {
	fileBody
	Deduplicated bool `json:"deduplicated"`
}

// requiredGrants holds the grants that each kind of write needs on its path, apart from authorizeLink.
var requiredGrants = map[string]auth.Grant{
	wire.Put: auth.Write, wire.Copy: auth.Write, wire.Delete: auth.Delete,
	wire.Link: auth.Write, wire.AdvisoryLink: auth.Write,
}

// prepareWrite validates and authorizes request. Even after an error, the result has the kind and the paths.
func (h handler) prepareWrite(request *writeRequest) (write preparedWrite, err error) {
	write = preparedWrite{kind: request.Kind, source: core.Path(request.Source), size: core.UnknownSize}
	write.target = volume.Target{
		Path: core.Path(request.Path), Precondition: request.precondition, Idempotency: h.scopeIdempotency(request),
	}
	if _, err := h.authorizePath(requiredGrants[write.kind], request.Path); err != nil || write.kind == wire.Delete {
		return write, err
	}
	if write.target.Attributes, err = buildAttributes(request.ContentType, request.Metadata); err != nil {
		return write, err
	}
	if err := request.restored.amendTarget(&write.target, h.token); err != nil {
		return write, err
	}
	if request.Size != nil {
		if write.size = *request.Size; write.size < 0 {
			return write, fmt.Errorf("%w: size %d is negative", core.ErrInvalid, write.size)
		}
	}
	if write.kind == wire.Copy {
		if request.SHA256 != "" {
			return write, fmt.Errorf("%w: a copy takes no sha256", core.ErrInvalid)
		}
		if _, err := h.authorizePath(auth.Read, request.Source); err != nil {
			return write, fmt.Errorf("copy source: %w", err)
		}
		return write, nil
	}
	if request.SHA256 != "" || write.kind != wire.Put {
		if write.fingerprint, err = core.ParseFingerprint(request.SHA256); err != nil {
			return write, err
		}
	}
	if write.isByHash() {
		return write, h.authorizeLink(&write, request.proof)
	}
	return write, nil
}

func (w *preparedWrite) isByHash() bool { return w.kind == wire.Link || w.kind == wire.AdvisoryLink }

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

func (w *preparedWrite) buildDelete() volume.DeleteRequest {
	target := &w.target
	return volume.DeleteRequest{Path: target.Path, Precondition: target.Precondition, Idempotency: target.Idempotency}
}

func (w *preparedWrite) buildLink() volume.LinkRequest {
	link := volume.LinkRequest{Target: w.target, Fingerprint: w.fingerprint, Size: w.size, CanUpload: true}
	if link.IsAdvisory = w.kind == wire.AdvisoryLink; !link.IsAdvisory {
		link.Claimant = string(w.target.Path)
	}
	return link
}

// chooseCopyTarget keeps the content type, the user metadata and each stored header of source, unless the request
// sets it.
func (w *preparedWrite) chooseCopyTarget(source core.File) (volume.Target, error) {
	chosen := w.target
	if w.size != core.UnknownSize && w.size != source.Size {
		return chosen, fmt.Errorf("%w: declared size %d, but the source has %d bytes",
			core.ErrSizeMismatch, w.size, source.Size)
	}
	if chosen.Attributes.ContentType == "" {
		chosen.Attributes.ContentType = source.Attributes.ContentType
	}
	if chosen.Attributes.Metadata == nil {
		chosen.Attributes.Metadata = source.Attributes.Metadata
		return chosen, nil
	}
	chosen.Attributes.Metadata = maps.Clone(chosen.Attributes.Metadata) // Another attempt may read another source.
	for key, value := range source.Attributes.Metadata {
		if _, isSet := chosen.Attributes.Metadata[key]; !isSet && !strings.HasPrefix(key, storedMetadataPrefix) {
			chosen.Attributes.Metadata[key] = value
		}
	}
	return chosen, nil
}

// applyWrite performs the write of a PUT or a DELETE. The result of a delete is nil.
func (h handler) applyWrite(ctx context.Context, request *writeRequest) (*saveBody, error) {
	write, err := h.prepareWrite(request)
	if err != nil {
		return nil, err
	}
	var result volume.SaveResult
	switch write.kind {
	case wire.Delete:
		return nil, h.volume.Delete(ctx, write.buildDelete())
	case wire.Copy:
		result, err = h.volume.Copy(ctx, write.source, write.chooseCopyTarget)
	case wire.Link:
		result, err = h.volume.Link(ctx, write.buildLink())
	default:
		result, err = h.uploadBody(ctx, request, &write)
	}
	if write.needsRecall(err) {
		recalled := h.volume.RecallAll(ctx, []volume.Refusal{write.buildRefusal(err)})[0]
		result, err = recalled.SaveResult, recalled.Err
	}
	if err != nil {
		return nil, err
	}
	return h.newSaveBody(&write, result), nil
}

func (w *preparedWrite) needsRecall(err error) bool {
	if w.kind == wire.Copy {
		return api.CopyNeedsRecall(err)
	}
	isRefusedByIndex := w.isByHash() && (errors.Is(err, core.ErrContentMissing) || errors.Is(err, core.ErrSizeMismatch))
	return isRefusedByIndex || w.kind != wire.Delete && api.UploadNeedsRecall(err)
}

func (w *preparedWrite) buildRefusal(err error) volume.Refusal {
	return volume.Refusal{Target: w.target, Fingerprint: w.fingerprint, CanUpload: w.isByHash(), Err: err}
}

func (h handler) newSaveBody(write *preparedWrite, result volume.SaveResult) *saveBody {
	return &saveBody{newFileBody(result.File), h.isDeduplicationVisible(write, result)}
}

func (h handler) isDeduplicationVisible(write *preparedWrite, result volume.SaveResult) bool {
	return result.Deduplicated && (write.isByHash() || h.token.HasGrantOn(auth.Link, write.target.Path))
}

func (h handler) uploadBody(
	ctx context.Context, request *writeRequest, write *preparedWrite,
) (volume.SaveResult, error) {
	mayLink := h.token.HasGrantOn(auth.Link, write.target.Path)
	put := volume.PutRequest{
		Target: write.target, Body: request.body, Size: write.size, Fingerprint: write.fingerprint,
		MaySkipBody: request.expectsContinue && !write.fingerprint.IsZero() && mayLink,
	}
	if request.trailed != nil {
		if err := amendForTrailer(&put, request.trailed, mayLink); err != nil {
			return volume.SaveResult{}, err
		}
	}
	return h.volume.Put(ctx, put)
}
