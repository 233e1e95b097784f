package native

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

func (h handler) routeTreeRequest(w http.ResponseWriter, r *http.Request, path string) error {
	switch {
	case r.Method == http.MethodGet, r.Method == http.MethodHead:
		return h.serveTreeRead(w, r, path)
	case r.Method == http.MethodDelete, r.Method == http.MethodPut && r.Header[wire.CopySourceHeader] != nil:
		return h.serveWrite(w, r, path)
	case r.Method == http.MethodPut:
		return h.serveTreePut(w, r, path)
	}
	return rejectMethod(w, r, "GET, HEAD, PUT, DELETE")
}

// serveTreePut links the root that the headers name, or saves the tar stream in the body.
func (h handler) serveTreePut(w http.ResponseWriter, r *http.Request, path string) error {
	api.RecordOperation(w, "tree_put")
	parameter, _, err := parseTreeQuery(r.URL.RawQuery, "times")
	if err != nil {
		return err
	}
	request, err := parseWriteRequest(w, r, path)
	if err != nil {
		return err
	}
	base := path
	if r.Header[wire.BaseHeader] != nil {
		if base, err = url.PathUnescape(r.Header.Get(wire.BaseHeader)); err != nil {
			return fmt.Errorf("%w: %s: %w", core.ErrInvalidPath, wire.BaseHeader, err)
		}
	}
	isLink := request.Kind == wire.Link
	if !isLink && (request.SHA256 != "" || r.Header[wire.LeaseHeader] != nil || r.Header["Content-Encoding"] != nil) {
		return fmt.Errorf("%w: a tar stream takes no %s, %s or Content-Encoding", core.ErrInvalid, wire.ChecksumHeader, wire.LeaseHeader)
	} else if !isLink {
		request.ContentType = "" // It describes the stream.
	}
	request.Kind = wire.Put // The rules for a tree replace those for a save by hash.
	write := h.prepareWrite(&request)
	switch size, root := write.GetDeclaredContent(); {
	case write.Err != nil:
	case !isLink:
		api.RecordOperation(w, "tree_put_tar")
		h.saveTar(r.Context(), &write, &request, base, parameter == "times")
	case root.IsZero() || size == core.UnknownSize:
		return fmt.Errorf("%w: %s requires the root node's %s and %s", core.ErrInvalid, wire.DeployHeader, wire.ChecksumHeader, wire.SizeHeader)
	default:
		declared := tree.Content{Fingerprint: tree.Fingerprint(root), Size: size}
		h.session.PublishTree(r.Context(), &write, declared, r.Header.Get(wire.LeaseHeader), base)
	}
	if missing, isListed := errors.AsType[*trees.MissingError](write.Err); isListed && isLink {
		class := api.PrepareError(w, write.Err)
		api.WriteJSON(w, class.Status, struct {
			api.ErrorBody
			wire.MissingContent
		}{api.ErrorBody{Code: class.Code, Message: write.Err.Error()}, describeMissing(missing.Missing)})
		return nil
	}
	if write.Err == nil {
		writeSaved(w, &write.SaveResult)
	}
	return write.Err
}

// saveTar sets the outcome of write.
func (h handler) saveTar(ctx context.Context, write *access.Write, request *writeRequest, base string, keepsTimes bool) {
	lease, err := h.session.OpenTreeSave(ctx, request.Path, base, core.UnknownSize)
	if err != nil {
		write.Err = err
		h.session.LoadIdempotentResult(ctx, write)
		return
	}
	ctx = routing.WithWindowWait(ctx)
	root, err := h.stager.StageTar(ctx, lease, request.body, keepsTimes)
	if write.Err = err; err == nil {
		h.session.PublishTree(ctx, write, root, lease.GetID(), "")
	} else {
		h.session.LoadIdempotentResult(ctx, write)
	}
	if write.Err != nil || err != nil {
		closeLease(ctx, lease)
	}
	switch {
	case errors.Is(write.Err, trees.ErrLeaseEnded), errors.Is(write.Err, core.ErrContentMissing) && lease.GetBase() == nil:
		// The client has no lease and has sent every file, so it may repeat the request.
		write.Err = fmt.Errorf("%w: the save was interrupted (%s)", core.ErrUnavailable, write.Err.Error())
	case errors.Is(write.Err, core.ErrContentMissing):
		write.Err = fmt.Errorf("%w; send the archive again with an empty %s", write.Err, wire.BaseHeader)
	}
}
