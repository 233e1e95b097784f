package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

// Connection is a client's connection, which the server protects once it has carried a valid token.
type Connection interface {
	MarkAuthenticated()
}

type connectionKey struct{}

// WithConnection returns the context of the requests that arrive on connection.
func WithConnection(ctx context.Context, connection Connection) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// GetConnection returns the connection of the request in ctx, or nil.
func GetConnection(ctx context.Context) Connection {
	connection, _ := ctx.Value(connectionKey{}).(Connection)
	return connection
}

// Admit waits until the request in ctx may use the share of token, which the caller has verified. A
// front end calls it once, before it does any work. The error is usually core.ErrOverloaded.
func Admit(ctx context.Context, token *auth.Token) error {
	trace := tracing.GetTrace(ctx)
	trace.SetToken(token.ID, token.Name)
	trace.SetReadCheck(func(prefix core.Path) bool { return token.HasGrantOn(auth.Read, prefix) })
	if connection := GetConnection(ctx); connection != nil {
		connection.MarkAuthenticated()
	}
	return admission.Admit(ctx, token.GetStoredID())
}

// Authenticate returns the token of a request with Bearer or Basic credentials, and calls Admit. The
// Basic user and password are the token's ID and secret.
func Authenticate(r *http.Request, tokens auth.TokenSource) (*auth.Token, error) {
	token, err := verifyCredentials(r, tokens)
	if err != nil {
		return nil, err
	}
	return token, Admit(r.Context(), token)
}

func verifyCredentials(r *http.Request, tokens auth.TokenSource) (*auth.Token, error) {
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
