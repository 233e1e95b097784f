package namespace

import (
	"cmp"
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Client calls the namespace shards.
type Client struct{ router *routing.Router }

// NewClient returns a client that calls through router.
func NewClient(router *routing.Router) Client { return Client{router: router} }

// LinkCall points the path Key at File. Epoch is the lowest epoch of the blobs that the save has sealed, or
// without any the LinkEpoch of the content's index entry.
type LinkCall struct {
	fsm.Header
	File         core.File
	Evidence     Evidence
	Precondition core.Precondition
	Origin       Origin
	// Refusal, if not nil, is recorded as the command's result instead of a link. It must have a class of package core.
	Refusal error
	// FallbackTrashAge is the trash age of the overwritten link if no policy gives it one.
	FallbackTrashAge time.Duration
	// Lifetime, if nonzero, sets File.Attributes.Expires from the time of the command.
	Lifetime time.Duration
	// KeepAge, if nonzero, sets File.KeptUntil likewise. It requires core.Version5.
	KeepAge time.Duration
}

// Linked is the result of a LinkCall. If that repeats an earlier command, File has the Ref and the content of that
// command. Under an immutable prefix, File may be an earlier link of the same content.
type Linked struct {
	File core.File
	// IsOverwrite means that the link has replaced a user's file, or moved a tag.
	IsOverwrite bool
	Origin      Origin
	// EarlierAttributes, if not empty, replace File.Attributes with those of an earlier attempt. They are still encoded,
	// so that the caller can reserve their memory.
	EarlierAttributes []byte
	Err               error
}

// Link is LinkAll for one call.
func (c Client) Link(
	ctx context.Context, header fsm.Header, file core.File, evidence Evidence, precondition core.Precondition,
) (Linked, error) {
	call := &LinkCall{Header: header, File: file, Evidence: evidence, Precondition: precondition}
	linked := c.LinkAll(ctx, []*LinkCall{call})[0]
	return linked, linked.Err
}

// LinkAll performs links, which it does not change, with one command for each shard.
func (c Client) LinkAll(ctx context.Context, links []*LinkCall) []Linked {
	calls := make([]fsm.Call[linkRequest, linkResult], len(links))
	for index, link := range links {
		request := &calls[index].Request
		calls[index].Header, request.File, request.Precondition = link.Header, link.File, link.Precondition
		request.File.Path = ""
		// The flag is part of the command, so that a log entry of disk format 1 keeps its effect on the counters.
		path := core.Path(link.Key)
		request.File.IsTemporary = isTemporary(path, &link.File.Attributes) || path.IsHidden() && link.Lifetime != 0
		request.setEvidence(link.Evidence)
		request.Origin, request.Refusal = link.Origin, core.NewFailure(link.Refusal)
		if link.Refusal != nil || link.IsResultQuery { // The log may be on a full disk.
			request.File.Attributes = core.Attributes{}
		}
		request.RecordsTimes, request.FallbackTrashAge = true, link.FallbackTrashAge
		request.Lifetime, request.KeepAge = link.Lifetime, link.KeepAge
	}
	linkCommand.CallBatch(ctx, c.router, calls)
	results := make([]Linked, len(calls))
	for index := range calls {
		call := &calls[index]
		sent, linked := &call.Request.File, &call.Response
		file := core.File{
			Path: core.Path(call.Key), Attributes: links[index].File.Attributes, IsTemporary: sent.IsTemporary,
			Ref: linked.Ref, Fingerprint: linked.Fingerprint, Size: linked.Size,
			Modified: linked.Modified, MD5: linked.MD5, Tree: linked.Tree,
		}
		file.Attributes.Expires = cmp.Or(linked.Expires, file.Attributes.Expires)
		if linked.KeptAttributes != nil {
			file.Attributes = *linked.KeptAttributes
		}
		results[index] = Linked{File: file, IsOverwrite: linked.IsOverwrite, Origin: linked.Origin, Err: call.Err}
		if linked.Ref != sent.Ref {
			results[index].EarlierAttributes = linked.CopiedAttributes
		}
	}
	return results
}

// FenceAbandoned orders a command without an effect at each of paths. Where isFenced is true, no request for that
// path that was sent earlier with a shard.Header.Caller applies afterwards (shard/abandoned.go).
func (c Client) FenceAbandoned(ctx context.Context, paths []core.Path) (isFenced []bool) {
	calls := make([]fsm.Call[linkRequest, linkResult], len(paths))
	for index, path := range paths {
		calls[index].Header = fsm.Header{Key: shard.Key(path), Caller: ctx}
		calls[index].Request.Refusal = core.NewFailure(core.ErrFenced) // Without an ID, it is not recorded.
	}
	linkCommand.CallBatch(ctx, c.router, calls)
	for index := range calls {
		isFenced = append(isFenced, calls[index].IsAnswered)
	}
	return isFenced
}

// UnlinkCall removes the path Key if the precondition Request holds.
type UnlinkCall = fsm.Call[core.Precondition, codec.Empty]

// UnlinkAll performs calls with one command for each shard. An absent path gets core.ErrNotFound.
func (c Client) UnlinkAll(ctx context.Context, calls []UnlinkCall) []error {
	unlinkCommand.CallBatch(ctx, c.router, calls)
	return fsm.ListErrors(calls)
}

// CheckUnlinks returns the errors that UnlinkAll would, and writes nothing.
func (c Client) CheckUnlinks(ctx context.Context, calls []UnlinkCall) []error {
	checkUnlinkQuery.CallBatch(ctx, c.router, calls)
	return fsm.ListErrors(calls)
}

// Resolve returns the link at path, or core.ErrNotFound.
func (c Client) Resolve(ctx context.Context, path core.Path) (Resolution, error) {
	return statQuery.Call(ctx, c.router, fsm.Header{Key: shard.Key(path)}, &codec.Empty{})
}

// ResolveCall reads the link at the path Key.
type ResolveCall = fsm.Call[statRequest, Resolution]

// ResolveEach performs calls with one request for each shard. Each link has its core.File.Clock.
func (c Client) ResolveEach(ctx context.Context, calls []ResolveCall) {
	boundedStatQuery.CallBatch(ctx, c.router, calls)
	for index := range calls {
		if calls[index].Err == nil {
			calls[index].Response.File.Clock = calls[index].Clock
		}
	}
}

// ResolveAll is ResolveEach that fails as a whole. An absent path gets the zero value.
func (c Client) ResolveAll(ctx context.Context, paths []core.Path) ([]Resolution, error) {
	calls := make([]ResolveCall, len(paths))
	for index, path := range paths {
		calls[index].Key = shard.Key(path)
	}
	c.ResolveEach(ctx, calls)
	return collectResolutions(calls)
}
