package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/wire"
)

const (
	pipelineCount = 100
	// newFilesPerBuild leaves duplicateFraction of a build's files as duplicates.
	newFilesPerBuild = 77
)

// build is the files of one batch request.
type build struct {
	paths [wire.MaxBatchOperations]string
	files [wire.MaxBatchOperations]file
}

// generateBuild depends only on number and the seed, so that fill keeps no state per path. Names
// have 64 random bits, because sequential ones would compress better than real paths do.
func (r *run) generateBuild(number uint64) *build {
	generated, random := &build{}, rand.New(rand.NewPCG(r.Seed, number))
	for index := range generated.files {
		contentID := number*newFilesPerBuild + uint64(index)
		if index >= newFilesPerBuild {
			contentID = uint64(float64((number+1)*newFilesPerBuild) * math.Pow(random.Float64(), 3))
		}
		generated.files[index] = file{contentID: contentID, size: r.Size}
		generated.paths[index] = fmt.Sprintf("%spipeline-%02d/build-%07d/artifacts/%016x.tar.gz",
			r.prefix, number%pipelineCount, number, random.Uint64())
	}
	return generated
}

// runFill saves r.Count paths, rounded up to whole builds, and reads one file of each build back.
func runFill(ctx context.Context, r *run) error {
	store, err := r.getNativeStore()
	if err != nil {
		return err
	}
	runBuilds := func(class string, perform func(context.Context, *run, *build) error) error {
		return r.runClosedLoop(ctx, r.Clients,
			generateOperations((r.Count-1)/wire.MaxBatchOperations+1, func(number int) operation {
				return operation{class: class, action: func(ctx context.Context, r *run, _ file) error {
					return perform(ctx, r, r.generateBuild(uint64(number)))
				}}
			}))
	}
	// After a failed save, an absent path would not be a wrong answer.
	if err := runBuilds("save-batch", store.saveBuild); err != nil || r.report.Rows[0].FailureCount > 0 {
		return err
	}
	if err := runBuilds("read", store.verifyBuild); err != nil || r.KeepsFiles {
		return err
	}
	return runBuilds("delete-batch", store.deleteBuild)
}

func (s nativeStore) saveBuild(ctx context.Context, r *run, saved *build) error {
	var batch client.Batch
	for index, path := range saved.paths {
		data, _ := io.ReadAll(r.generator.openContent(saved.files[index])) // The generator cannot fail.
		batch.Put(s.prefix+path, data, "", nil)
	}
	_, err := s.client.ApplyBatch(ctx, &batch)
	return err
}

func (s nativeStore) verifyBuild(ctx context.Context, r *run, saved *build) error {
	index := saved.files[0].contentID % wire.MaxBatchOperations
	body, err := s.getFile(ctx, saved.paths[index])
	if err != nil {
		return err
	}
	defer body.Close()
	return r.generator.verifyContent(saved.files[index], body)
}

func (s nativeStore) deleteBuild(ctx context.Context, _ *run, saved *build) error {
	var batch client.Batch
	for _, path := range saved.paths {
		batch.Delete(s.prefix + path)
	}
	_, err := s.client.ApplyBatch(ctx, &batch)
	return err
}
