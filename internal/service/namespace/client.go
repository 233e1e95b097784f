package namespace

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Client calls the namespace shards.
type Client struct{ router *shard.Router }

// NewClient returns a client that calls through router.
func NewClient(router *shard.Router) Client { return Client{router: router} }

// Linked is the result of Link. Under an immutable prefix, File may be an earlier link of the same content.
type Linked struct {
	File core.File
	// IsOverwrite means that the link has replaced a user's file, or moved a tag.
	IsOverwrite bool
}

// Link points the path header.Key at file. header.Epoch is the lowest epoch of the blobs that
// the save has sealed, or without any the LinkEpoch of the content's index entry. If header repeats an
// earlier command, the result has the Ref and content of that command.
func (c Client) Link(
	ctx context.Context, header shard.Header, file core.File, evidence Evidence, precondition core.Precondition,
) (Linked, error) {
	file.Path = ""
	// The flag is part of the command, so that a log entry of disk format 1 keeps its effect on the counters.
	file.IsTemporary = isTemporary(core.Path(header.Key), &file.Attributes)
	request := &linkRequest{File: file, Precondition: precondition}
	request.setEvidence(evidence)
	linked, err := linkCommand.Call(ctx, c.router, header, request)
	file = core.File{
		Path: core.Path(header.Key), Attributes: file.Attributes, IsTemporary: file.IsTemporary,
		Ref: linked.Ref, Fingerprint: linked.Fingerprint, Size: linked.Size, Modified: linked.Modified, MD5: linked.MD5,
	}
	if linked.KeptAttributes != nil {
		file.Attributes = *linked.KeptAttributes
	}
	return Linked{File: file, IsOverwrite: linked.IsOverwrite}, err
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
	return collectResolutions(calls)
}
