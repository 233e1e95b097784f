package reapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// call is one RPC in progress.
type call struct {
	method   method
	response http.ResponseWriter
	session  *access.Session
	body     *meteredBody
	stream   grpc.ServerStream

	// mu is held while the method runs. grpc-go runs it on a goroutine that can outlive a canceled request.
	mu         sync.Mutex
	isFinished bool
	err        error
	// itemErr is the first failure of a blob in a batch.
	itemErr error
	// path is that of the call's blob or action result, or the prefix of its instance.
	path core.Path
}

// run serves the call, unless it was refused, and returns its gRPC status.
func (c *call) run(stream grpc.ServerStream) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isFinished {
		return nil
	}
	if c.stream = stream; c.err == nil {
		c.err = c.method.serve(c, stream.Context())
	}
	return convertError(c.err).Err()
}

// finish waits for the method, and reports the call to the metrics and the logs.
func (c *call) finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isFinished = true
	summary := api.CallSummary{Path: string(c.path), IsRead: !c.method.isWrite}
	if c.stream == nil && c.err == nil {
		c.err = errNotStarted
	}
	if c.err != nil {
		summary.Status = getHTTPStatus(c.err)
	}
	api.RecordOperation(c.response, cmp.Or(c.method.operation, "other"))
	api.RecordError(c.response, cmp.Or(c.err, c.itemErr))
	api.RecordCall(c.response, summary)
}

// receiveMessage decodes the next message of the request. memory grows by what message occupies.
func (c *call) receiveMessage(ctx context.Context, message proto.Message, memory *admission.Reservation) error {
	var encoded mem.Buffer
	if err := c.stream.RecvMsg(&encoded); err != nil {
		return cmp.Or(c.body.getError(), err)
	}
	defer encoded.Free()
	c.body.markConsumed(encoded.Len())
	return decodeMessage(ctx, encoded.ReadOnlyData(), message, memory)
}

// messagePointer is the type of a generated message.
type messagePointer[Message any] interface {
	*Message
	proto.Message
}

// adaptServerStream serves a method whose request is one message.
func adaptServerStream[Request any, Pointer messagePointer[Request]](
	serve func(*call, context.Context, Pointer) error,
) func(*call, context.Context) error {
	return func(c *call, ctx context.Context) error {
		request, memory := Pointer(new(Request)), admission.NewReservation(ctx)
		if err := c.receiveMessage(ctx, request, &memory); errors.Is(err, io.EOF) {
			return errNoMessage
		} else if err != nil {
			return err
		}
		c.body.discardRest()
		return serve(c, ctx, request)
	}
}

// adaptUnary serves a method whose response is one message too.
func adaptUnary[Request any, Pointer messagePointer[Request], Response proto.Message](
	serve func(*call, context.Context, Pointer) (Response, error),
) func(*call, context.Context) error {
	return adaptServerStream(func(c *call, ctx context.Context, request Pointer) error {
		response, err := serve(c, ctx, request)
		if err != nil {
			return err
		}
		return c.stream.SendMsg(response)
	})
}

var (
	errNoMessage  = fmt.Errorf("%w: the request has no message", core.ErrInvalid)
	errNotStarted = fmt.Errorf("%w: the call has invalid gRPC headers, or was canceled before it started", core.ErrInvalid)
)
