package namespace

import (
	"cmp"
	"context"
	"errors"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// LinkAsFormat1 sends the link command of disk format 1, which never has core.File.IsTemporary.
func (c Client) LinkAsFormat1(ctx context.Context, path core.Path, file core.File) error {
	_, err := linkCommand.Call(ctx, c.router, fsm.Header{Key: shard.Key(path)}, &linkRequest{File: file})
	return err
}

// LinkFiles links files, whose content need not exist, in one batch.
func (c Client) LinkFiles(ctx context.Context, files []core.File) (err error) {
	calls := make([]fsm.Call[linkRequest, linkResult], len(files))
	for index, file := range files {
		calls[index].Header = fsm.Header{Key: shard.Key(file.Path), Epoch: c.router.Endpoint().Epochs().Now()}
		file.Path, file.Ref = "", core.NewID[core.RefID]()
		calls[index].Request.File = file
	}
	linkCommand.CallBatch(ctx, c.router, calls)
	for _, call := range calls {
		err = cmp.Or(err, call.Err)
	}
	return err
}

// UnlinkPaths unlinks paths in one batch. It accepts an absent one, because its commands may be repeated.
func (c Client) UnlinkPaths(ctx context.Context, paths []core.Path) error {
	calls := make([]fsm.Call[core.Precondition, codec.Empty], len(paths))
	for index, path := range paths {
		calls[index].Key = shard.Key(path)
	}
	unlinkCommand.CallBatch(ctx, c.router, calls)
	for _, call := range calls {
		if call.Err != nil && !errors.Is(call.Err, core.ErrNotFound) {
			return call.Err
		}
	}
	return nil
}

// PrepareStripes performs StripeRange up to its last command, which commit sends.
func (c Client) PrepareStripes(ctx context.Context, keys shard.KeyRange) (commit func() (shard.KeyRange, error), _ error) {
	plan, err := c.prepareStripes(ctx, keys)
	return func() (shard.KeyRange, error) { return c.commitStripes(ctx, &plan) }, err
}

// HasDeletedCreation reports whether any shard has a row for the deleted files of directory.
func (c Client) HasDeletedCreation(ctx context.Context, directory core.Path) (bool, error) {
	histories, err := c.queryHistories(ctx, []core.Path{directory})
	return err == nil && len(histories[0].deleted.Lifetimes) > 0, err
}
