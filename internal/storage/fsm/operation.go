package fsm

import (
	"cmp"
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Header routes an operation and, for a command, says when it may apply.
type Header struct {
	Key shard.Key
	// ID, if nonzero, makes the command apply at most once: a repeat gets the recorded result.
	// A command without an ID may apply many times and at any later time.
	ID core.CommandID
	// Epoch is required with ID, and is the same in every retry. Below the shard's floor, the
	// command fails with core.ErrFenced, or with core.ErrOutcomeUnknown once results are pruned.
	Epoch core.Epoch
	// Expires, if nonzero, keeps the result until that time, whatever the epoch of a repeat.
	// After it the command fails with core.ErrOutcomeUnknown, since an earlier attempt may have applied.
	Expires core.Timestamp
	// AlternateExpires, if nonzero, is the other value of Expires that an attempt of the command may have.
	AlternateExpires core.Timestamp
	// MayBeRetry means that an earlier attempt may exist. The command then also fails after AlternateExpires.
	MayBeRetry bool
	// IsResultQuery keeps the command from running. Without a recorded result, it fails with core.ErrFenced.
	IsResultQuery bool
	// MayMiss makes a result of core.ErrContentMissing final only for the repeats that have this flag too.
	MayMiss bool
	// Caller, if not nil, is the request of the client that waits for the command. The command is then not ordered
	// after another such command for Key that began once core.CheckCaller failed. All calls of a batch have one, or none.
	Caller context.Context
}

// Call is one operation of a batch and, after CallBatch, its outcome.
type Call[Request, Response any] struct {
	Header
	Request  Request
	Response Response
	Err      error
	// IsAnswered means that Response or Err comes from the shard, so a repeat would change nothing.
	IsAnswered bool
	// Clock is that of the namespace shard that has answered, or nil.
	Clock *core.ShardClock
}

// ListErrors returns the Err of each of calls, which is nil after a success.
func ListErrors[Request, Response any](calls []Call[Request, Response]) []error {
	errs := make([]error, len(calls))
	for index := range calls {
		errs[index] = calls[index].Err
	}
	return errs
}

// Caller is the client side of a Command or a Query.
type caller[Request, Response any] struct {
	kind                shard.Kind
	code                uint8
	isCommand           bool
	isStale             bool
	asksFollower        bool
	allowsFollowerReads bool
	followsStripes      bool
	minVersion          core.ClusterVersion
}

// Call runs the operation on the leader of the shard that covers header.Key, with retries. If no
// leader answers in time, it returns core.ErrOutcomeUnknown for a command that may have been
// received, and core.ErrUnavailable otherwise.
func (c caller[Request, Response]) Call(
	ctx context.Context, router *routing.Router, header Header, request *Request,
) (Response, error) {
	var response Response
	if err := c.checkVersion(router); err != nil {
		return response, err
	}
	routed := c.EncodeCall(header, request)
	c.executeCalls(ctx, router, []*routing.Call{routed})
	err := routed.DecodeResult(codec.AsMessage(&response))
	return response, err
}

// CallBatch is Call for many operations, with one request for each shard. It is not atomic.
func (c caller[Request, Response]) CallBatch(ctx context.Context, router *routing.Router, calls []Call[Request, Response]) {
	if err := c.checkVersion(router); err != nil {
		for index := range calls {
			calls[index].Err = err
		}
		return
	}
	routed := c.encodeCalls(calls)
	c.executeCalls(ctx, router, sortCalls(routed))
	for index := range calls {
		calls[index].Err = routed[index].DecodeResult(codec.AsMessage(&calls[index].Response))
		calls[index].IsAnswered, calls[index].Clock = routed[index].IsAnswered, routed[index].Clock
	}
}

// executeCalls sets the result of every call.
func (c caller[Request, Response]) executeCalls(ctx context.Context, router *routing.Router, calls []*routing.Call) {
	if c.asksFollower {
		router.ExecuteOnFollowers(ctx, c.kind, calls)
	} else {
		router.ExecuteCalls(ctx, c.kind, calls)
	}
}

// sortCalls returns calls in the order of their keys, in which each replica finds their rows faster. The calls for one
// key keep their order.
func sortCalls(calls []*routing.Call) []*routing.Call {
	sorted := slices.Clone(calls)
	slices.SortStableFunc(sorted, func(a, b *routing.Call) int { return cmp.Compare(a.Operation.Key, b.Operation.Key) })
	return sorted
}

// CallAllShards runs the operation on every shard, in parallel, and on some perhaps twice. getEnd
// returns the Descriptor.End of the shard that gave a response, so a stale shard map cannot omit one.
func (c caller[Request, Response]) CallAllShards(
	ctx context.Context, router *routing.Router, request Request, getEnd func(Response) shard.Key,
) (answered []Call[Request, Response], _ error) {
	var queued []Call[Request, Response]
	isQueued := map[shard.Key]bool{}
	queueShard := func(start shard.Key) {
		if !isQueued[start] {
			isQueued[start] = true
			queued = append(queued, Call[Request, Response]{Header: Header{Key: start}, Request: request})
		}
	}
	queueShard("")
	for _, descriptor := range router.Map().List(c.kind) {
		queueShard(descriptor.Start)
	}
	for len(queued) > 0 {
		calls := queued
		queued = nil
		c.CallBatch(ctx, router, calls)
		for _, call := range calls {
			if call.Err != nil {
				return nil, call.Err
			}
			queueShard(getEnd(call.Response))
		}
		answered = append(answered, calls...)
	}
	return answered, nil
}

func (c caller[Request, Response]) encodeCalls(calls []Call[Request, Response]) []*routing.Call {
	routed := make([]*routing.Call, len(calls))
	for index := range calls {
		routed[index] = c.EncodeCall(calls[index].Header, &calls[index].Request)
	}
	return routed
}

func (c caller[Request, Response]) EncodeCall(header Header, request *Request) *routing.Call {
	return &routing.Call{IsCommand: c.isCommand, IsStale: c.isStale, Caller: header.Caller, Operation: routing.Operation{
		Code: c.code, Key: header.Key, ID: header.ID, Epoch: header.Epoch, Expires: header.Expires,
		AlternateExpires: header.AlternateExpires, IsResultQuery: header.IsResultQuery, MayMiss: header.MayMiss,
		MayBeRetry: header.MayBeRetry,
		Payload:    codec.Encode(codec.AsMessage(request)),
	}, AllowsFollowerReads: c.allowsFollowerReads, FollowsStripes: c.followsStripes}
}

// Command is a typed write, ordered by the shard's log.
type Command[Request, Response any] struct{ caller[Request, Response] }

// NewCommand declares a command. The code is part of the disk format, and below CodeReadIndex.
func NewCommand[Request, Response any, _ codec.Pointer[Request], _ codec.Pointer[Response]](
	kind shard.Kind, code uint8,
) Command[Request, Response] {
	return Command[Request, Response]{caller[Request, Response]{kind: kind, code: code, isCommand: true}}
}

// Handle registers apply, which must be deterministic. To reject the command, it returns an error
// of a class in package core before it writes anything.
func (c Command[Request, Response]) Handle(
	machine *Machine, apply func(*Transaction, shard.Key, *Request) (Response, error),
) {
	machine.registerHandler(c.kind, c.code,
		Handler{FollowsStripes: c.followsStripes, Apply: func(tx *Transaction, key shard.Key, payload []byte) ([]byte, error) {
			return RunHandler(payload, func(request *Request) (Response, error) { return apply(tx, key, request) })
		}})
}

// CheckSuccess registers check, which runs only on the leader, after the command has succeeded. Its error
// replaces the answer, but not the recorded result. It may therefore depend on state outside the shard.
func (c Command[Request, Response]) CheckSuccess(machine *Machine, check func(*Request) error) {
	machine.Handlers[c.code].checkSuccess = func(payload []byte) error {
		var request Request
		if err := codec.Decode(payload, codec.AsMessage(&request)); err != nil {
			return err
		}
		return check(&request)
	}
}

// Query is a typed read on a shard's leader.
type Query[Request, Response any] struct{ caller[Request, Response] }

// NewQuery declares a linearizable query. Queries and commands share one set of codes.
func NewQuery[Request, Response any, _ codec.Pointer[Request], _ codec.Pointer[Response]](
	kind shard.Kind, code uint8,
) Query[Request, Response] {
	return Query[Request, Response]{caller: caller[Request, Response]{kind: kind, code: code}}
}

// AllowStale returns a query that a deposed leader may answer, which saves a round to the followers.
func (q Query[Request, Response]) AllowStale() Query[Request, Response] {
	q.isStale = true
	return q
}

// AskFollower returns a query that goes to a follower, which answers from what it has applied, however old that is. A
// call makes only one attempt.
func (q Query[Request, Response]) AskFollower() Query[Request, Response] {
	q.asksFollower = true
	return q
}

// Handle registers query, which runs concurrently with commands and may block for up to 2 s.
func (q Query[Request, Response]) Handle(
	machine *Machine, query func(context.Context, *Reader, shard.Key, *Request) (Response, error),
) {
	machine.registerHandler(q.kind, q.code, Handler{
		IsStale: q.isStale, RunsOnFollowers: q.asksFollower, AllowsFollowerReads: q.allowsFollowerReads,
		FollowsStripes: q.followsStripes,
		Query: func(ctx context.Context, reader *Reader, key shard.Key, payload []byte) ([]byte, error) {
			return RunHandler(payload, func(request *Request) (Response, error) {
				return query(ctx, reader, key, request)
			})
		},
	})
}

// RunHandler decodes payload, calls run, and encodes the response.
func RunHandler[Request, Response any](payload []byte, run func(*Request) (Response, error)) ([]byte, error) {
	var values struct { // one allocation for both
		request  Request
		response Response
	}
	err := codec.Decode(payload, codec.AsMessage(&values.request))
	if err != nil {
		return nil, err
	}
	if values.response, err = run(&values.request); err != nil {
		return nil, err
	}
	return codec.Encode(codec.AsMessage(&values.response)), nil
}

// MatchRequest reports whether frame, an encoded call to a peer, carries this operation.
func (c caller[Request, Response]) MatchRequest(frame []byte) bool {
	call := routing.ExecuteMethod.DecodeRequest(frame)
	return call != nil && call.Kind == c.kind && len(call.Operations) > 0 && call.Operations[0].Code == c.code
}

// AllowSingleVoter makes a shard accept the command while one host has its quorum. It is for a command that a read
// needs, and that no acknowledged write depends on. Call it after Handle.
func (c Command[Request, Response]) AllowSingleVoter(machine *Machine) {
	machine.Handlers[c.code].AllowsSingleVoter = true
}
