package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

const (
	// A batch or a file of more than maxSmallSize needs buffers, so a run transfers at most maxLargeTransfers at once.
	maxSmallSize      = client.MaxBatchFileSize
	maxLargeTransfers = 8
	maxOpenTrees      = 4
	// recentContentCount bounds the contents that a run remembers as stored or verified.
	recentContentCount = 500_000
)

// Options holds the parameters of Create, Restore and Verify.
type Options struct {
	Store Store
	// Prefix selects files and repositories, and the policies whose own prefixes start with it.
	Prefix      string
	Parallelism int
	// OnRecord receives the logical size of each finished file and image. Calls are concurrent.
	OnRecord func(size int64)
	// OnWarning receives each problem after which the run continues. Calls are sequential.
	OnWarning func(error)
}

// job is the state that all kinds of run share.
type job struct {
	Options
	largeTransfers, openTrees *semaphore.Weighted
	// itemRequests bounds the requests that all running batches make for single files.
	itemRequests *semaphore.Weighted

	mu           sync.Mutex
	failureCount int64
}

func newJob(options Options) *job {
	return &job{
		Options: options, largeTransfers: semaphore.NewWeighted(maxLargeTransfers),
		itemRequests: semaphore.NewWeighted(int64(options.Parallelism)), openTrees: semaphore.NewWeighted(maxOpenTrees),
	}
}

// reportFailure records that the run leaves out the item name.
func (j *job) reportFailure(name string, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.failureCount++
	j.OnWarning(fmt.Errorf("%q: %w", name, err))
}

func (j *job) reportProgress(r record) {
	var counts Counts
	if counts.addRecord(r); r.Tag == nil {
		j.OnRecord(counts.LogicalBytes)
	}
}

func (j *job) runTransfer(ctx context.Context, size int64, transfer func() error) error {
	if size > maxSmallSize {
		return j.runLargeTransfer(ctx, transfer)
	}
	return transfer()
}

func (j *job) runLargeTransfer(ctx context.Context, transfer func() error) error {
	if err := j.largeTransfers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.largeTransfers.Release(1)
	return transfer()
}

// runParallel calls action for each index below count, until one call fails.
func (j *job) runParallel(ctx context.Context, count int, action func(ctx context.Context, index int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(j.Parallelism)
	for index := 0; index < count && running.Err() == nil; index++ {
		group.Go(func() error { return action(running, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// runBatches divides files, each of at most maxSmallSize, into batches, and calls action for each.
func (j *job) runBatches(
	ctx context.Context, files []*client.File, action func(context.Context, []*client.File) error,
) error {
	items := func(yield func(*client.File, error) bool) {
		slices.Values(files)(func(file *client.File) bool { return yield(file, nil) })
	}
	var batches [][]*client.File
	for batch, err := range paging.GroupBySize(items, func(file *client.File) int64 { return file.Size }) {
		if err != nil {
			return err
		}
		batches = append(batches, batch)
	}
	return j.runParallel(ctx, len(batches), func(ctx context.Context, index int) error {
		return j.runLargeTransfer(ctx, func() error { return action(ctx, batches[index]) })
	})
}

// runForItems is runParallel within a batch. action must not start a transfer of more than maxSmallSize.
func (j *job) runForItems(ctx context.Context, count int, action func(ctx context.Context, index int) error) error {
	return j.runParallel(ctx, count, func(ctx context.Context, index int) error {
		if err := j.itemRequests.Acquire(ctx, 1); err != nil {
			return err
		}
		defer j.itemRequests.Release(1)
		return action(ctx, index)
	})
}

// visitSegments passes the selected records of each segment to visit, and reports damaged segments.
func (j *job) visitSegments(ctx context.Context, summary *Summary, visit func(context.Context, []record) error) error {
	for id, err := range summary.damagedEarlier {
		j.reportFailure(id, fmt.Errorf("this earlier backup may cover other prefixes: %w", err))
	}
	for index, segment := range summary.Segments {
		records, err := readSegment(ctx, j.Store, segment)
		if errors.Is(err, errDamaged) {
			j.reportFailure(fmt.Sprintf("segment %d, of up to %d records", index, segmentLength), err)
			continue
		}
		if err == nil {
			isOutside := func(r record) bool { return !strings.HasPrefix(r.getPath(), j.Prefix) }
			err = visit(ctx, slices.DeleteFunc(records, isOutside))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func fetchGrants(ctx context.Context, remote *client.Client) ([]string, error) {
	var token schema.Token
	err := remote.CallJSON(ctx, http.MethodGet, "/v1/token", nil, &token)
	return token.Grants, err
}

// getStatus returns the HTTP status with which the cluster has answered, or zero.
func getStatus(err error) int {
	if response, hasResponse := errors.AsType[*client.Error](err); hasResponse {
		return response.Status
	}
	return 0
}
