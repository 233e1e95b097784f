// Package api holds what the HTTP front ends in its subdirectories share. Package access has what does not depend on HTTP.
package api

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// Authenticate returns the session of a request with Bearer or Basic credentials. The Basic user and password are the
// token's ID and secret.
func Authenticate(r *http.Request, gate *access.Gate) (*access.Session, error) {
	scheme, credentials, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		id, secret := auth.SplitBearer(strings.TrimSpace(credentials))
		return gate.Authenticate(r.Context(), id, secret)
	}
	if id, secret, ok := r.BasicAuth(); ok {
		return gate.Authenticate(r.Context(), id, secret)
	}
	return nil, fmt.Errorf("%w: the Authorization header has no Bearer or Basic credentials", core.ErrUnauthenticated)
}
