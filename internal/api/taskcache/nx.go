package taskcache

import (
	"errors"
	"io"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// NewNxHandler returns the handler of NxRoute.
func NewNxHandler(gate *access.Gate) http.Handler {
	return protocol{route: NxRoute, clientRoute: "/v1/cache/", serve: serveNx, writeError: writeNxError}.newHandler(gate)
}

func serveNx(w http.ResponseWriter, r *request) error {
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		return r.serveEntry(w, r.resource, nil)
	case http.MethodPut: // The protocol lets no client replace an entry.
		err := r.saveEntry(w, r.resource, volume.Target{Precondition: core.Precondition{MustNotExist: true}})
		if err == nil {
			w.WriteHeader(http.StatusOK)
		}
		return err
	}
	return r.rejectMethod(w, "GET, HEAD, PUT")
}

// writeNxError uses the two statuses after which Nx continues without storing its entry. Any other can fail the task.
func writeNxError(w http.ResponseWriter, class api.ErrorClass, err error) {
	switch {
	case errors.Is(err, core.ErrPrecondition):
		class.Status = http.StatusConflict
	case class.Status == http.StatusInsufficientStorage:
		class.Status = http.StatusForbidden
	}
	w.Header().Set("Content-Type", "text/plain")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(class.Status)
	_, _ = io.WriteString(w, err.Error()) // The client has disconnected.
}
