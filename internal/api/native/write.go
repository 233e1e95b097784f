package native

import (
	"context"
	"io"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/access"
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

type saveBody struct {
	fileBody
	Deduplicated bool `json:"deduplicated"`
}

func newSaveBody(result *volume.SaveResult) *saveBody {
	return &saveBody{newFileBody(result.File), result.Deduplicated}
}

// prepareWrite decodes the attributes of request, and calls access.Session.PrepareWrite.
func (h handler) prepareWrite(request *writeRequest) access.Write {
	decoded := access.WriteRequest{
		Kind: request.Kind, Source: request.Source, SHA256: request.SHA256, Size: request.Size,
		Proof: request.proof, Data: request.data,
		Target: volume.Target{
			Path: core.Path(request.Path), Precondition: request.precondition, Idempotency: request.idempotency,
		},
	}
	if request.Kind != wire.Delete {
		decoded.Target.Attributes, decoded.AttributesErr = buildAttributes(request.ContentType, request.Metadata)
		if decoded.AttributesErr == nil {
			decoded.AttributesErr = request.restored.amendTarget(&decoded.Target, h.session.GetToken())
		}
	}
	return h.session.PrepareWrite(&decoded)
}

// applyWrite performs the write of a PUT or a DELETE, and returns its error.
func (h handler) applyWrite(ctx context.Context, request *writeRequest, write *access.Write) error {
	upload := volume.PutRequest{Body: request.body, MaySkipBody: request.expectsContinue}
	if write.Err == nil && request.trailed != nil {
		upload.Size, upload.Fingerprint = write.GetDeclaredContent()
		mayLink := h.session.HasGrant(auth.Link, core.Path(request.Path))
		if err := amendForTrailer(&upload, request.trailed, mayLink); err != nil {
			return err
		}
	}
	h.session.ApplyWrite(ctx, write, &upload)
	return write.Err
}
