package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const maxTokenNameLength = 128

func (h *Handler) createToken(r *http.Request) (any, error) {
	var request schema.TokenRequest
	if err := decodeBody(r, &request); err != nil {
		return nil, err
	}
	token, err := buildToken(request, time.Now())
	if err != nil {
		return nil, err
	}
	creator := getToken(r)
	if creator.Expires != 0 && (token.Expires == 0 || token.Expires > creator.Expires) {
		return nil, fmt.Errorf("%w: token %s expires at %s, so it can only create tokens whose expires_in ends by then",
			core.ErrForbidden, creator.ID, formatExpiry(creator))
	}
	// The command may apply even if the call fails, so the log line precedes it.
	h.config.Logger.Info("creating token", "token", creator.ID, "target", token.ID, "name", token.Name,
		"grants", token.Grants.String(), "prefixes", token.Prefixes, "expires", formatExpiry(&token))
	created := describeToken(token)
	created.Secret, created.Bearer = token.Secret, token.FormatBearer()
	return created, h.config.Control.CreateToken(r.Context(), token)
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
	switch {
	case err != nil:
		return token, err
	case grants == 0:
		return token, fmt.Errorf("%w: grants is empty; choose from %s", core.ErrInvalid, auth.AllGrants)
	case request.Name == "" || len(request.Name) > maxTokenNameLength || strings.ContainsFunc(request.Name, unicode.IsControl):
		return token, fmt.Errorf("%w: name must have 1 to %d bytes and no control characters", core.ErrInvalid, maxTokenNameLength)
	case token.HasGrant(auth.Admin) && len(request.Prefixes) > 0:
		return token, fmt.Errorf("%w: prefixes cannot limit the admin grant, which can create any token", core.ErrInvalid)
	case slices.Contains(request.Prefixes, ""):
		return token, fmt.Errorf("%w: a prefix is empty; give no prefix for a token that covers all paths", core.ErrInvalid)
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

func describeToken(token auth.Token) schema.Token {
	described := schema.Token{ID: token.ID, Name: token.Name, Grants: token.Grants.ListNames(), Prefixes: []string{}, Created: token.Created.Time()}
	for _, prefix := range token.Prefixes {
		described.Prefixes = append(described.Prefixes, string(prefix))
	}
	if token.Expires != 0 {
		described.Expires = token.Expires.Time()
	}
	return described
}

func describeOwnToken(r *http.Request) (any, error) { return describeToken(*getToken(r)), nil }

func (h *Handler) listTokens(r *http.Request) (any, error) {
	err := h.config.Mirror.Refresh(r.Context())
	list := schema.TokenList{Tokens: []schema.Token{}}
	for _, token := range h.config.Mirror.ListTokens() {
		list.Tokens = append(list.Tokens, describeToken(token))
	}
	return list, err
}

func (h *Handler) revokeToken(r *http.Request) (any, error) {
	// The error for an unknown ID quotes it, and is logged.
	return nil, h.config.Control.RevokeToken(r.Context(), auth.RedactID(r.PathValue("id")))
}
