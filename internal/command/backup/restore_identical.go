package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/client"
)

// A restore writes a file that the cluster already has too, so that retention keeps it as long as any restored file.
// It copies the file onto itself, which keeps all that a client sees.

// buildRenewalOptions returns the options of that copy.
func buildRenewalOptions(existing *client.File) *client.WriteOptions {
	return &client.WriteOptions{Modified: existing.Modified, IfMatch: existing.SHA256}
}

// restoreIdenticalFiles restores the small files among records that the cluster has with intact bytes, in batches and
// without a read of the store. It returns the other records, including those for which a step has failed.
func (r *restorer) restoreIdenticalFiles(ctx context.Context, records []record) ([]record, error) {
	var files []*client.File
	for _, item := range records {
		if item.File != nil && item.File.Size <= maxSmallSize {
			files = append(files, item.File)
		}
	}
	var isRestored sync.Map
	err := r.runBatches(ctx, files, func(ctx context.Context, batch []*client.File) error {
		for _, found := range r.renewFiles(ctx, r.selectIntact(ctx, r.findIdentical(ctx, batch))) {
			isRestored.Store(found.file, true)
			if err := r.recordOutcome(ctx, record{File: found.file}, nil); err != nil {
				return err
			}
		}
		return nil
	})
	return slices.DeleteFunc(records, func(item record) bool {
		_, isFound := isRestored.Load(item.File)
		return isFound
	}), err
}

// identicalFile is a file of the backup, and the cluster's version of it.
type identicalFile struct {
	file     *client.File
	existing client.File
}

// findIdentical reads the contents only if selectIntact cannot verify them.
func (r *restorer) findIdentical(ctx context.Context, files []*client.File) (identical []identicalFile) {
	requests := make([]client.ReadRequest, len(files))
	for index, file := range files {
		if requests[index].Path = file.Path; r.canLink {
			requests[index].IfNoneMatch = file.SHA256
		}
	}
	for index, result := range r.remote.GetBatch(ctx, requests) {
		if result.Err == nil && r.findDifference(result.File, files[index]) == "" {
			identical = append(identical, identicalFile{files[index], result.File})
		}
	}
	return identical
}

// selectIntact is confirmContent for a batch, but skips the contents that this run has confirmed.
func (r *restorer) selectIntact(ctx context.Context, identical []identicalFile) []identicalFile {
	if !r.canLink {
		return identical
	}
	var intact, unconfirmed []identicalFile
	for _, found := range identical {
		if r.confirmed.Contains(getContent(found.file)) {
			intact = append(intact, found)
		} else {
			unconfirmed = append(unconfirmed, found)
		}
	}
	confirmed := r.selectByWrite(ctx, unconfirmed, client.ErrPrecondition, func(batch *client.Batch, found *identicalFile) {
		batch.Link(found.file.Path, found.file.SHA256, r.buildOptions(found.file))
	})
	for _, found := range confirmed {
		r.confirmed.Add(getContent(found.file), struct{}{})
	}
	return append(intact, confirmed...)
}

// renewFiles returns the files whose copy onto themselves has succeeded.
func (r *restorer) renewFiles(ctx context.Context, identical []identicalFile) []identicalFile {
	return r.selectByWrite(ctx, identical, nil, func(batch *client.Batch, found *identicalFile) {
		batch.CopyWithOptions(found.file.Path, found.file.Path, buildRenewalOptions(&found.existing))
	})
}

// selectByWrite applies one write for each of identical, and returns those whose result is expected.
func (r *restorer) selectByWrite(
	ctx context.Context, identical []identicalFile, expected error, addWrite func(*client.Batch, *identicalFile),
) (selected []identicalFile) {
	var batch client.Batch
	for index := range identical {
		addWrite(&batch, &identical[index])
	}
	results, _ := r.remote.ApplyBatch(ctx, &batch) // Each result has its own error.
	for index, result := range results {
		if errors.Is(result.Err, expected) {
			selected = append(selected, identical[index])
		}
	}
	return selected
}
