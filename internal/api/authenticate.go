package api

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// Authenticate returns the token of a request with Bearer or Basic credentials. The Basic user and
// password are the token's ID and secret.
func Authenticate(r *http.Request, tokens auth.TokenSource) (*auth.Token, error) {
	scheme, credentials, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		id, secret := auth.SplitBearer(strings.TrimSpace(credentials))
		return auth.Authenticate(r.Context(), tokens, id, secret)
	}
	if id, secret, ok := r.BasicAuth(); ok {
		return auth.Authenticate(r.Context(), tokens, id, secret)
	}
	return nil, fmt.Errorf("%w: the Authorization header has no Bearer or Basic credentials", core.ErrUnauthenticated)
}
