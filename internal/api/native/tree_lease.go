package native

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// leaseCloseTimeout bounds the delay of a response by its lease, which expires otherwise.
	leaseCloseTimeout = time.Second
)

var leaseRequestLimit = api.BodyLimit{
	MaxSize: 16 << 10, MemoryFactor: 2, ErrTooLarge: fmt.Errorf("%w: the request for a lease has over 16 KiB", core.ErrTooLarge),
}

// routeLeaseRequest answers wire.LeaseRoute and the routes below it, and refuses any other.
func (h handler) routeLeaseRequest(w http.ResponseWriter, r *http.Request) error {
	allowed := http.MethodPost
	switch route := r.URL.Path; {
	case route == wire.LeaseRoute && r.Method == http.MethodPost:
		return h.serveLeaseOpen(w, r)
	case route == wire.LeaseRoute && r.Method == http.MethodPut:
		return h.serveLeaseCommand(w, r, "tree_renew", access.TreeLease.Renew)
	case route == wire.LeaseRoute && r.Method == http.MethodDelete:
		return h.serveLeaseCommand(w, r, "tree_close", access.TreeLease.Close)
	case route == wire.StageRoute && r.Method == http.MethodPost:
		return h.serveStage(w, r)
	case route == wire.TreeReadRoute && r.Method == http.MethodPost:
		return h.serveBlock(w, r)
	case route == wire.UploadRoute && r.Method == http.MethodPut:
		return h.serveLeaseCommand(w, r, "tree_upload", func(lease access.TreeLease, ctx context.Context) error {
			return uploadMember(ctx, w, r, lease)
		})
	case route == wire.LeaseRoute:
		allowed = "POST, PUT, DELETE"
	case route == wire.UploadRoute:
		allowed = http.MethodPut
	case route != wire.StageRoute && route != wire.TreeReadRoute:
		return fmt.Errorf("%w: route %.80q", core.ErrNotFound, route)
	}
	return rejectMethod(w, r, allowed)
}

func (h handler) serveLeaseOpen(w http.ResponseWriter, r *http.Request) error {
	api.RecordOperation(w, "tree_open")
	ctx := r.Context()
	body, err := api.ReadBody(ctx, api.WrapBufferedBody(w, r), r.ContentLength, leaseRequestLimit)
	if err != nil {
		return err
	}
	var request wire.LeaseRequest
	if err := decodeStrictJSON(body, &request); err != nil {
		return fmt.Errorf("%w: request body: %.300w", core.ErrInvalid, err)
	}
	var lease access.TreeLease
	if request.Target == "" {
		lease, err = h.session.OpenTree(ctx, request.Base)
	} else {
		lease, err = h.session.OpenTreeSave(ctx, request.Target, request.Base, request.TotalSize)
	}
	if err != nil {
		return err
	}
	response := wire.LeaseResponse{
		Lease: lease.GetID(), LifetimeMilliseconds: lease.GetLifetime().Milliseconds(), CanLink: lease.CanLink(),
	}
	if base := lease.GetBase(); base != nil {
		root, err := base.LoadRoot(ctx)
		if err != nil {
			closeLease(ctx, lease)
			return err
		}
		response.Root = root.Data
		setDescription(w.Header(), base.File)
	}
	api.WriteJSON(w, http.StatusOK, response)
	return nil
}

// closeLease continues if the client has disconnected.
func closeLease(ctx context.Context, lease access.TreeLease) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaseCloseTimeout)
	defer cancel()
	_ = lease.Close(ctx)
}

func (h handler) resumeLease(r *http.Request) (access.TreeLease, error) {
	return h.session.ResumeLease(r.Context(), r.Header.Get(wire.LeaseHeader))
}

func (h handler) resumeBase(r *http.Request) (*trees.Version, error) {
	return h.session.ResumeBase(r.Context(), r.Header.Get(wire.LeaseHeader))
}

func (h handler) serveLeaseCommand(
	w http.ResponseWriter, r *http.Request, operation string, apply func(access.TreeLease, context.Context) error,
) error {
	api.RecordOperation(w, operation)
	lease, err := h.resumeLease(r)
	if err == nil {
		err = apply(lease, r.Context())
	}
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}
