package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func (h *Handler) createToken(r *http.Request) (any, error) {
	var request schema.TokenRequest
	if err := decodeBody(r, &request); err != nil {
		return nil, err
	}
	token, err := buildToken(request, h.config.Mirror.ReadClock())
	if err != nil {
		return nil, err
	}
	creator := getToken(r)
	if creator.IsDerived() {
		return nil, fmt.Errorf("%w: token %s is derived, so a new token would survive the revocation of %s",
			core.ErrForbidden, creator.ID, creator.GetStoredID())
	}
	if creator.Expires != 0 && (token.Expires == 0 || token.Expires > creator.Expires) {
		return nil, fmt.Errorf("%w: token %s expires at %s, so it can only create tokens whose expires_in ends by then",
			core.ErrForbidden, creator.ID, formatExpiry(creator))
	}
	// The command may apply even if the call fails, so the log line precedes it.
	h.config.Logger.Info("creating token", "token", creator.ID, "target", token.ID, "name", token.Name,
		"grants", token.Grants.String(), "prefixes", token.Prefixes, "expires", formatExpiry(&token))
	return describeNewToken(&token), h.config.Control.IssueToken(r.Context(), creator.GetStoredID(), token)
}

func formatExpiry(token *auth.Token) string {
	if token.Expires == 0 {
		return "never"
	}
	return token.Expires.Time().Format(time.RFC3339)
}

func buildToken(request schema.TokenRequest, now time.Time) (auth.Token, error) {
	grants, err := auth.ParseGrants(request.Grants)
	token := auth.NewToken(request.Name, grants)
	token.Created = core.NewTimestamp(now)
	switch err = cmp.Or(err, auth.ValidateName(request.Name)); {
	case err != nil:
		return token, err
	case grants == 0:
		return token, fmt.Errorf("%w: grants is empty; choose from %s", core.ErrInvalid, auth.AllGrants)
	case token.HasGrant(auth.Admin) && len(request.Prefixes) > 0:
		return token, fmt.Errorf("%w: prefixes cannot limit the admin grant, which can create any token",
			core.ErrInvalid)
	case slices.Contains(request.Prefixes, ""):
		return token, fmt.Errorf("%w: a prefix is empty; give no prefix for a token that covers all paths",
			core.ErrInvalid)
	}
	for _, text := range request.Prefixes {
		prefix, err := core.ParsePrefix(text)
		if err != nil {
			return token, err
		}
		token.Prefixes = append(token.Prefixes, prefix)
	}
	if request.ExpiresIn != "" {
		lifetime, err := parseDuration("expires_in", request.ExpiresIn)
		token.Expires = core.NewTimestamp(now.Add(lifetime))
		return token, err
	}
	return token, nil
}

func describeToken(token *auth.Token) schema.Token {
	described := schema.Token{ID: token.GetKeyID(), Name: token.Name, Grants: token.Grants.ListNames()}
	for _, scope := range token.ListScopes() {
		described.Allow = append(described.Allow, scope.String())
	}
	prefixes := token.IntersectPrefix(auth.Read, "")
	if len(prefixes) == 0 {
		prefixes = token.IntersectPrefix(auth.AllGrants, "")
	}
	described.Prefixes = []string{}
	for _, prefix := range prefixes {
		if prefix != "" {
			described.Prefixes = append(described.Prefixes, string(prefix))
		}
	}
	if token.IsDerived() {
		described.Parent = token.GetStoredID()
	} else {
		described.Created = token.Created.Time()
	}
	if token.Expires != 0 {
		described.Expires = token.Expires.Time()
	}
	return described
}

func describeNewToken(token *auth.Token) schema.Token {
	described := describeToken(token)
	described.Secret, described.Bearer = token.Secret, token.FormatBearer()
	return described
}

func describeOwnToken(r *http.Request) (any, error) { return describeToken(getToken(r)), nil }

func (h *Handler) listTokens(r *http.Request) (any, error) {
	err := h.config.Mirror.Refresh(r.Context())
	list := schema.TokenList{Tokens: []schema.Token{}}
	for _, token := range h.config.Mirror.ListTokens() {
		list.Tokens = append(list.Tokens, describeToken(&token))
	}
	return list, err
}

func (h *Handler) revokeToken(r *http.Request) (any, error) {
	if parentID, isDerived := auth.GetParentID(r.PathValue("id")); isDerived {
		return nil, fmt.Errorf("%w: a derived token has no record; it ends at its expiry, or when %s is revoked",
			core.ErrInvalid, parentID)
	}
	// The error for an unknown ID quotes it, and is logged.
	return nil, h.config.Control.RevokeToken(r.Context(), auth.RedactID(r.PathValue("id")))
}
