package access

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// UserMetadataPrefix starts the keys of user metadata in core.Attributes.Metadata.
var UserMetadataPrefix = strings.ToLower(wire.MetadataPrefix)

// WriteRequest is a write at a user's path, as a client has stated it. Nothing in it is validated.
type WriteRequest struct {
	// Kind is one that IsWriteKind accepts.
	Kind string
	// Target has the client's own idempotency key.
	Target volume.Target
	// AttributesErr is the front end's refusal of the attributes. It ranks after that of the path.
	AttributesErr error
	// Source is that of a copy.
	Source string
	// SHA256 is hexadecimal or empty, and Size may be nil.
	SHA256 string
	Size   *int64
	// Proof is the masked proof of possession of a save by hash, if any.
	Proof []byte
	// Data is the content of a put in a batch.
	Data []byte
}

// Write is a write that PrepareWrite has validated and authorized, or else refused, and its outcome.
type Write struct {
	volume.SaveOutcome

	// refusal is the result of PrepareWrite, which a front end cannot reset.
	refusal error
	kind    string
	target  volume.Target
	source  core.Path
	// fingerprint may be zero, and size may be core.UnknownSize.
	fingerprint core.Fingerprint
	size        int64
	data        []byte
}

// requiredGrants holds the grants that each kind of write needs on its path, apart from authorizeContent.
var requiredGrants = map[string]auth.Grant{
	wire.Put: auth.Write, wire.Copy: auth.Write, wire.Delete: auth.Delete,
	wire.Link: auth.Write, wire.AdvisoryLink: auth.Write,
}

// IsWriteKind reports whether kind is a value of wire.Operation.Kind.
func IsWriteKind(kind string) bool { return requiredGrants[kind] != 0 }

// PrepareWrite validates and authorizes request. Even with Err, the result has the kind and the paths.
func (s *Session) PrepareWrite(request *WriteRequest) Write {
	write := Write{
		kind: request.Kind, target: request.Target, source: core.Path(request.Source), size: core.UnknownSize,
		data: request.Data,
	}
	write.target.Idempotency = s.scopeIdempotency(request.Kind, &request.Target)
	write.refusal = s.validateWrite(&write, request)
	write.Err = write.refusal
	return write
}

func (s *Session) validateWrite(write *Write, request *WriteRequest) (err error) {
	grants, isKnown := requiredGrants[write.kind]
	if !isKnown {
		return fmt.Errorf("%w: %.40q is not a kind of write", core.ErrInvalid, write.kind)
	}
	if _, err := s.AuthorizePath(grants, string(write.target.Path)); err != nil || write.kind == wire.Delete {
		return err
	}
	if request.AttributesErr != nil {
		return request.AttributesErr
	}
	if request.Size != nil {
		if write.size = *request.Size; write.size < 0 {
			return fmt.Errorf("%w: size %d is negative", core.ErrInvalid, write.size)
		}
	}
	if write.kind == wire.Copy {
		if request.SHA256 != "" {
			return fmt.Errorf("%w: a copy takes no sha256", core.ErrInvalid)
		}
		if _, err := s.AuthorizePath(auth.Read, request.Source); err != nil {
			return fmt.Errorf("copy source: %w", err)
		}
		return nil
	}
	if request.SHA256 != "" || write.kind != wire.Put {
		if write.fingerprint, err = core.ParseFingerprint(request.SHA256); err != nil {
			return err
		}
	}
	if write.isByHash() {
		return s.authorizeContent(write.target.Path, write.fingerprint, write.size, request.Proof)
	}
	return nil
}

// GetKind returns WriteRequest.Kind.
func (w *Write) GetKind() string { return w.kind }

// GetDeclaredContent returns a size that may be core.UnknownSize, and a fingerprint that may be zero.
func (w *Write) GetDeclaredContent() (int64, core.Fingerprint) { return w.size, w.fingerprint }

func (w *Write) isByHash() bool { return w.kind == wire.Link || w.kind == wire.AdvisoryLink }

// scopeIdempotency confines the key of target to its token and path, and separates saves from deletes, so that
// a reused key never yields the result of an unrelated write.
func (s *Session) scopeIdempotency(kind string, target *volume.Target) volume.Idempotency {
	scoped, action := target.Idempotency, "\x00save\x00"
	if kind == wire.Delete {
		action = "\x00delete\x00"
	}
	if scoped.Key != "" {
		scoped.Key = s.token.ID + action + string(target.Path) + "\x00" + scoped.Key
	}
	return scoped
}

func (w *Write) buildDelete() volume.DeleteRequest {
	target := &w.target
	return volume.DeleteRequest{Path: target.Path, Precondition: target.Precondition, Idempotency: target.Idempotency}
}

func (w *Write) buildLink() volume.LinkRequest {
	link := volume.LinkRequest{Target: w.target, Fingerprint: w.fingerprint, Size: w.size, CanUpload: true}
	if link.IsAdvisory = w.kind == wire.AdvisoryLink; !link.IsAdvisory {
		link.Claimant = string(w.target.Path)
	}
	return link
}

// chooseCopyTarget keeps the content type, the user metadata and each stored header of source, unless the request
// sets it.
func (w *Write) chooseCopyTarget(source core.File) (volume.Target, error) {
	chosen := w.target
	if chosen.AcceptsTree = true; w.size != core.UnknownSize && w.size != source.GetTotalSize() {
		return chosen, fmt.Errorf("%w: declared size %d, but the source has %d bytes",
			core.ErrSizeMismatch, w.size, source.GetTotalSize())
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
		if _, isSet := chosen.Attributes.Metadata[key]; !isSet && !strings.HasPrefix(key, UserMetadataPrefix) {
			chosen.Attributes.Metadata[key] = value
		}
	}
	return chosen, nil
}

// ApplyWrite performs write, unless it was refused, and sets its outcome. For a put, upload supplies the body and how
// to read it; write replaces its target, size and fingerprint.
func (s *Session) ApplyWrite(ctx context.Context, write *Write, upload *volume.PutRequest) {
	if write.Err = write.refusal; write.Err != nil {
		return
	}
	switch files := s.gate.volume; write.kind {
	case wire.Delete:
		write.Err = files.Delete(ctx, write.buildDelete())
	case wire.Copy:
		write.SaveResult, write.Err = files.Copy(ctx, write.source, write.chooseCopyTarget)
	case wire.Put:
		upload.Target, upload.Size, upload.Fingerprint = write.target, write.size, write.fingerprint
		upload.MaySkipBody = upload.MaySkipBody && !write.fingerprint.IsZero()
		write.SaveResult, write.Err = s.Put(ctx, *upload)
	default:
		write.SaveResult, write.Err = files.Link(ctx, write.buildLink())
	}
	s.LoadIdempotentResult(ctx, write)
}

// LoadIdempotentResult takes a write that has ended. If its failure is a final answer that an earlier attempt may contradict, it
// replaces the outcome by the result of that attempt, or else records the failure for all attempts.
func (s *Session) LoadIdempotentResult(ctx context.Context, write *Write) {
	if write.refusal == nil && write.needsIdempotentResult() {
		write.SaveOutcome = s.gate.volume.GetIdempotentResults(ctx, []volume.Refusal{write.buildRefusal()})[0]
	}
	s.hideDeduplication(write)
}

func (w *Write) needsIdempotentResult() bool {
	if w.kind == wire.Copy {
		return CopyNeedsIdempotentResult(w.Err)
	}
	isRefusedByIndex := w.isByHash() && (errors.Is(w.Err, core.ErrContentMissing) || errors.Is(w.Err, core.ErrSizeMismatch))
	return isRefusedByIndex || w.kind != wire.Delete && UploadNeedsIdempotentResult(w.Err)
}

func (w *Write) buildRefusal() volume.Refusal {
	return volume.Refusal{Target: w.target, Fingerprint: w.fingerprint, CanUpload: w.isByHash(), Err: w.Err}
}

func (s *Session) hideDeduplication(write *Write) {
	write.Deduplicated = write.Deduplicated && (write.isByHash() || s.token.HasGrantOn(auth.Link, write.target.Path))
}
