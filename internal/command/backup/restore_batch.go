package backup

import (
	"context"
	"errors"
	"io"

	"github.com/wutong-build/dedupvol/client"
)

// restoreSmallFiles restores the small files among records in batches, and returns the other records. With the link
// grant, it reads each content from the store once, and then saves the duplicates by hash.
func (r *restorer) restoreSmallFiles(ctx context.Context, records []record) (others []record, _ error) {
	var originals, duplicates []*client.File
	isSelected := map[content]bool{}
	for _, item := range records {
		switch file := item.File; {
		case file == nil || file.Size > maxSmallSize:
			others = append(others, item)
		case r.canLink && (isSelected[getContent(file)] || r.uploaded.Contains(getContent(file))):
			duplicates = append(duplicates, file)
		default:
			isSelected[getContent(file)], originals = true, append(originals, file)
		}
	}
	if err := r.runBatches(ctx, originals, r.uploadBatch); err != nil {
		return nil, err
	}
	var linkable []*client.File
	for _, file := range duplicates {
		if _, isUploaded := r.uploaded.Get(getContent(file)); isUploaded {
			linkable = append(linkable, file)
		} else { // The save of the original has failed.
			others = append(others, record{File: file})
		}
	}
	return others, r.runBatches(ctx, linkable, r.linkBatch)
}

func (r *restorer) uploadBatch(ctx context.Context, files []*client.File) error {
	contents, errs := make([][]byte, len(files)), make([]error, len(files))
	err := r.runForItems(ctx, len(files), func(ctx context.Context, index int) error {
		errs[index] = useContent(ctx, r.Store, getContent(files[index]), func(source io.Reader) error {
			contents[index] = make([]byte, files[index].Size)
			_, err := io.ReadFull(source, contents[index])
			return err
		})
		if errors.Is(errs[index], errDamaged) {
			return nil
		}
		return errs[index]
	})
	if err != nil {
		return err
	}
	var batch client.Batch
	var sentIndexes []int
	for index, file := range files {
		if errs[index] == nil {
			batch.PutBytes(file.Path, contents[index], r.buildOptions(file))
			sentIndexes = append(sentIndexes, index)
		}
	}
	results, _ := r.remote.ApplyBatch(ctx, &batch) // Each result has its own error.
	for position, index := range sentIndexes {
		// An existing path usually has this content. If it does not, linkBatch gets a miss and uploads it.
		if errs[index] = results[position].Err; errs[index] == nil || errors.Is(errs[index], client.ErrPrecondition) {
			r.uploaded.Add(getContent(files[index]), struct{}{})
		}
	}
	return r.runForItems(ctx, len(files), func(ctx context.Context, index int) error {
		return r.recordOutcome(ctx, record{File: files[index]}, r.resolvePrecondition(ctx, files[index], errs[index]))
	})
}

func (r *restorer) linkBatch(ctx context.Context, files []*client.File) error {
	var batch client.Batch
	for _, file := range files {
		batch.Link(file.Path, file.SHA256, r.buildOptions(file))
	}
	results, _ := r.remote.ApplyBatch(ctx, &batch) // Each result has its own error.
	return r.runForItems(ctx, len(files), func(ctx context.Context, index int) error {
		file, err := files[index], results[index].Err
		if needsUpload(err) {
			err = r.uploadFile(ctx, file, r.buildOptions(file))
		}
		return r.recordOutcome(ctx, record{File: file}, r.resolvePrecondition(ctx, file, err))
	})
}
