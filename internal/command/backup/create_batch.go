package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/wutong-build/dedupvol/client"
)

// copySmallContents stores the missing contents of the small ones among files, with batch reads. It skips a path that
// has changed since its listing or whose content is lost, and so leaves it to copyPath.
func (c *creator) copySmallContents(ctx context.Context, files []client.File) error {
	var candidates []*client.File
	isSelected := map[content]bool{}
	for index := range files {
		item := getContent(&files[index])
		if files[index].Tree == nil && item.Size <= maxSmallSize && !isSelected[item] && !c.stored.Contains(item) {
			isSelected[item], candidates = true, append(candidates, &files[index])
		}
	}
	err := c.runParallel(ctx, len(candidates), func(ctx context.Context, index int) error {
		isMissing, err := c.checkMissing(ctx, getContent(candidates[index]))
		if !isMissing {
			candidates[index] = nil
		}
		return err
	})
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc(candidates, func(file *client.File) bool { return file == nil })
	return c.runBatches(ctx, missing, c.copyBatch)
}

func (c *creator) copyBatch(ctx context.Context, files []*client.File) error {
	requests := make([]client.ReadRequest, len(files))
	for index, file := range files {
		requests[index].Path = file.Path
	}
	var received []client.ReadResult
	for index, result := range c.remote.GetBatch(ctx, requests) {
		switch {
		case result.Err == nil && getContent(&result.File) == getContent(files[index]):
			received = append(received, result)
		case result.Err != nil && !isLost(result.Err) && !errors.Is(result.Err, client.ErrNotFound) &&
			!errors.Is(result.Err, client.ErrIsTree):
			return result.Err
		}
	}
	return c.runForItems(ctx, len(received), func(ctx context.Context, index int) error {
		return c.storeCopy(ctx, getContent(&received[index].File), bytes.NewReader(received[index].Data))
	})
}
