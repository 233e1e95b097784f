package admin

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func (h *Handler) deriveToken(r *http.Request) (any, error) {
	var request schema.DeriveRequest
	if err := decodeBody(r, &request); err != nil {
		return nil, err
	}
	lifetime, err := parseDuration("ttl", request.TTL)
	if err != nil {
		return nil, err
	}
	caller := getToken(r)
	terms := auth.Terms{Name: cmp.Or(request.Name, caller.Name)}
	terms.Expires = core.NewTimestamp(h.config.Mirror.ReadClock().Add(lifetime))
	if err := auth.ValidateName(terms.Name); err != nil {
		return nil, err
	}
	if terms.Scopes, err = auth.ParseScopes(request.Allow); err != nil {
		return nil, err
	}
	return h.issueDerived(r, caller, terms)
}

// issueDerived logs the new token, because no record links its ID to its terms.
func (h *Handler) issueDerived(r *http.Request, source *auth.Token, terms auth.Terms) (any, error) {
	derived, err := source.Derive(terms)
	if err != nil {
		return nil, err
	}
	h.config.Logger.Info("derived token", "token", source.ID, "target", derived.ID, "name", derived.Name,
		"allow", fmt.Sprintf("%q", terms.Scopes), "expires", formatExpiry(derived), "client", r.RemoteAddr)
	return describeNewToken(derived), nil
}
