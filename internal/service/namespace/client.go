package namespace

import (
	"context"
	"errors"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Client calls the namespace shards.
type Client struct{ router *shard.Router }

// NewClient returns a client that calls through router.
func NewClient(router *shard.Router) Client { return Client{router: router} }

// Link points the path header.Key at file. header.Epoch is the lowest epoch of the blobs that
// the save has sealed, or without any the LinkEpoch of the content's index entry. If header repeats an
// earlier command, the result has the Ref and content of that command.
func (c Client) Link(
	ctx context.Context, header shard.Header, file core.File, evidence Evidence, precondition core.Precondition,
) (core.File, error) {
	file.Path = ""
	// The flag is part of the command, so that a log entry of disk format 1 keeps its effect on the counters.
	file.IsTemporary = isTemporary(core.Path(header.Key), &file.Attributes)
	request := &linkRequest{File: file, Precondition: precondition}
	request.setEvidence(evidence)
	linked, err := linkCommand.Call(ctx, c.router, header, request)
	return core.File{
		Path: core.Path(header.Key), Attributes: file.Attributes, IsTemporary: file.IsTemporary,
		Ref: linked.Ref, Fingerprint: linked.Fingerprint, Size: linked.Size, Modified: linked.Modified, MD5: linked.MD5,
	}, err
}

// Unlink removes the path header.Key, or returns core.ErrNotFound.
func (c Client) Unlink(ctx context.Context, header shard.Header, precondition core.Precondition) error {
	_, err := unlinkCommand.Call(ctx, c.router, header, &precondition)
	return err
}

// Resolve returns the link at path, or core.ErrNotFound.
func (c Client) Resolve(ctx context.Context, path core.Path) (Resolution, error) {
	return statQuery.Call(ctx, c.router, shard.Header{Key: shard.Key(path)}, &codec.Empty{})
}

// ResolveAll is Resolve with one request for each shard. An absent path gets the zero value.
func (c Client) ResolveAll(ctx context.Context, paths []core.Path) ([]Resolution, error) {
	calls := make([]shard.Call[codec.Empty, Resolution], len(paths))
	for index, path := range paths {
		calls[index].Key = shard.Key(path)
	}
	statQuery.CallBatch(ctx, c.router, calls)
	resolutions := make([]Resolution, len(paths))
	for index, call := range calls {
		if call.Err != nil && !errors.Is(call.Err, core.ErrNotFound) {
			return nil, call.Err
		}
		resolutions[index] = call.Response
	}
	return resolutions, nil
}

// ScanLinks yields all links, hidden ones too. A record's Key is the path.
func (c Client) ScanLinks(ctx context.Context) iter.Seq2[[]shard.Record[core.File], error] {
	return shard.ScanTable[core.File](ctx, c.router, shard.Namespace, linkTable)
}
