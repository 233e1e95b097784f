package admin

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// reauthenticate reads the body of an administrative change, and then checks that token is still valid. The
// headers may have preceded a revocation, and the mirror of a node that has just started may lack one.
func (h *Handler) reauthenticate(w http.ResponseWriter, r *http.Request, token *auth.Token) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if err != nil {
		return fmt.Errorf("%w: request body: %w", core.ErrInvalid, err)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	// Forced recovery and the commands for disks work without the control shard.
	needsControl := r.URL.Path != "/v1/recovery" && !strings.Contains(r.Pattern, "/disks/")
	if err := h.config.Mirror.Refresh(r.Context()); err != nil && needsControl {
		return err
	}
	_, err = h.config.Mirror.LookupToken(r.Context(), token.GetKeyID())
	return err
}
