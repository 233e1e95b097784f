package namespace

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// LinkAsFormat1 sends the link command of disk format 1, which never has core.File.IsTemporary.
func (c Client) LinkAsFormat1(ctx context.Context, path core.Path, file core.File) error {
	_, err := linkCommand.Call(ctx, c.router, shard.Header{Key: shard.Key(path)}, &linkRequest{File: file})
	return err
}
