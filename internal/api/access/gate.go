package access

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

// expectedTimerCount is the number of steps and peers of a typical save.
const expectedTimerCount = 12

// Gate issues the sessions of one node. It is safe for concurrent use.
type Gate struct {
	volume Volume
	trees  *trees.Coordinator
	bases  *baseCache
	tokens auth.TokenSource
}

// NewGate returns a Gate for the tokens that tokens knows.
func NewGate(volume Volume, tokens auth.TokenSource) *Gate {
	return &Gate{volume: volume, tokens: tokens}
}

// Authenticate verifies a token's ID and secret, and calls Admit.
func (g *Gate) Authenticate(ctx context.Context, id, secret string) (*Session, error) {
	token, err := auth.Authenticate(ctx, g.tokens, id, secret)
	if err != nil {
		return nil, err
	}
	return g.Admit(ctx, token)
}

// Admit is the function Admit, and returns the session. It is for a protocol that verifies a signature itself.
func (g *Gate) Admit(ctx context.Context, token *auth.Token) (*Session, error) {
	if err := Admit(ctx, token); err != nil {
		return nil, err
	}
	return &Session{gate: g, token: token}, nil
}

// Admit waits until the request in ctx may use the share of token, which the caller has verified. It runs once for
// each request, before any work. The error is usually core.ErrOverloaded.
func Admit(ctx context.Context, token *auth.Token) error {
	trace := tracing.GetTrace(ctx)
	trace.SetToken(token.ID, token.Name)
	trace.SetReadCheck(func(prefix core.Path) bool { return token.HasGrantOn(auth.Read, prefix) })
	if connection := GetConnection(ctx); connection != nil {
		connection.MarkAuthenticated()
	}
	return admission.Admit(ctx, token.GetStoredID())
}

// RequestOptions describes a request of any protocol before its token is known.
type RequestOptions struct {
	Client admission.Client
	// OverheadBytes is the memory that the request occupies already, such as its headers.
	OverheadBytes int64
	// KeepsLastRead keeps its reads from extending the life of a file.
	KeepsLastRead bool
	// VerifiesDuplicates makes the hosts hash the stored blobs of each duplicate that it saves.
	VerifiesDuplicates bool
}

// Request has the resources and the timings of one request. The caller of StartRequest must call Admitted.Finish.
type Request struct {
	Admitted *admission.Request
	Trace    *tracing.Trace
}

// StartRequest returns the context for a Gate and its Session.
func StartRequest(ctx context.Context, controller *admission.Controller, options RequestOptions) (context.Context, Request) {
	var request Request
	ctx, request.Admitted = controller.StartRequest(ctx, options.Client, options.OverheadBytes)
	ctx, request.Trace = tracing.StartTrace(ctx, expectedTimerCount)
	if options.KeepsLastRead {
		ctx = volume.KeepLastRead(ctx)
	}
	if options.VerifiesDuplicates {
		ctx = volume.VerifyDuplicates(ctx)
	}
	return ctx, request
}

// Connection is a client's connection, which the server protects once it has carried a valid token.
type Connection interface {
	MarkAuthenticated()
	// Abort closes the connection without sending anything.
	Abort()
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
