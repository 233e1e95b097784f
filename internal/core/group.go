package core

import (
	"context"
	"fmt"
	"sync"
)

//msgp:ignore Group

// ErrStopped is the error of a call to a component that is closed.
var ErrStopped = fmt.Errorf("%w: the node is stopping", ErrUnavailable)

// Group tracks the goroutines and the calls in progress of one component, so that the component
// can be closed while requests still arrive.
type Group struct {
	ctx    context.Context
	cancel context.CancelFunc
	// mu orders additions to members with the wait in Close.
	mu      sync.RWMutex
	members sync.WaitGroup
}

// NewGroup returns an open group.
func NewGroup() *Group {
	ctx, cancel := context.WithCancel(context.Background())
	return &Group{ctx: ctx, cancel: cancel}
}

// Context returns a context that ends with Cancel or Close.
func (g *Group) Context() context.Context { return g.ctx }

// BindContext returns a child of ctx that also ends with Cancel or Close.
func (g *Group) BindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(g.ctx, cancel)
	return ctx, func() { stop(); cancel() }
}

// Enter adds the caller to the group, or returns false after Cancel. The caller must then Leave.
func (g *Group) Enter() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.members.Add(1)
	return true
}

// Leave undoes a successful Enter.
func (g *Group) Leave() { g.members.Done() }

// Go runs function on a goroutine of the group, or returns false after Cancel.
func (g *Group) Go(function func()) bool {
	if !g.Enter() {
		return false
	}
	go func() {
		defer g.Leave()
		function()
	}()
	return true
}

// Cancel ends the context and refuses new members.
func (g *Group) Cancel() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.cancel()
}

// Close is Cancel, and then waits for the members.
func (g *Group) Close() {
	g.Cancel()
	g.members.Wait()
}

// GuardHandler returns a handler that runs as a member of group, or fails with ErrStopped.
func GuardHandler[Request, Response any](
	group *Group, handler func(context.Context, *Request) (*Response, error),
) func(context.Context, *Request) (*Response, error) {
	return func(ctx context.Context, request *Request) (*Response, error) {
		if !group.Enter() {
			return nil, ErrStopped
		}
		defer group.Leave()
		return handler(ctx, request)
	}
}
