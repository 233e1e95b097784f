package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/client"
)

const (
	tinySize = 1 << 10
	// maxUnobservedSize is the size up to which the client does not report an upload.
	maxUnobservedSize = 1 << 20
	baselineDuration  = 5 * time.Second
)

// knownContent saves duplicates of one file whose hash the agents already have.
type knownContent struct {
	store    nativeStore
	original file
	sha256   string
	saved    fileQueue
	// uploadCount counts the saves that sent bytes.
	uploadCount atomic.Int64
}

func (r *run) newKnownContent(size int64) (*knownContent, error) {
	store, err := r.getNativeStore()
	if err != nil {
		return nil, err
	}
	original := r.newSharedFile(size)
	return &knownContent{store: store, original: original, sha256: r.generator.hashContent(original)}, nil
}

func (k *knownContent) saveDuplicate(ctx context.Context, r *run, f file) error {
	countUpload := sync.OnceFunc(func() { k.uploadCount.Add(1) })
	options := client.WriteOptions{SHA256: k.sha256, TrustsSHA256: true, OnProgress: func(int64) { countUpload() }}
	_, err := k.store.putWithOptions(ctx, r.formatPath(f), r.generator.openContent(f), &options)
	if err == nil {
		k.saved.pushFile(f)
	}
	return err
}

// verifyDuplicates checks the hash at every path. Only one of them is later read in full.
func (k *knownContent) verifyDuplicates(ctx context.Context, r *run) error {
	if f, ok := k.saved.popFile(); ok {
		r.stored.pushFile(f)
	}
	return r.runUntimed(ctx, func(ctx context.Context, r *run, f file) error {
		stored, err := k.store.client.Stat(ctx, k.store.prefix+r.formatPath(f))
		if err == nil && stored.SHA256 != k.sha256 {
			err = fmt.Errorf("%w: SHA-256 is %s, expected %s", ErrWrongAnswer, stored.SHA256, k.sha256)
		}
		if err != nil || r.KeepsFiles {
			return err
		}
		return removeFile(ctx, r, f)
	}, k.saved.files)
}

func runKnownHash(ctx context.Context, r *run) error {
	for index, size := range []int64{tinySize, r.Size} {
		known, err := r.newKnownContent(size)
		if err != nil {
			return err
		}
		if err := known.saveDuplicate(ctx, r, known.original); err != nil {
			return err
		}
		err = r.runClosedLoop(ctx, r.Clients, generateOperations(r.Count, func(int) operation {
			return operation{
				class: []string{"save-small", "save-large"}[index], action: known.saveDuplicate,
				file: r.newDuplicate(known.original),
			}
		}))
		if err := cmp.Or(err, known.verifyDuplicates(ctx, r)); err != nil {
			return err
		}
	}
	return nil
}

// runStorm also reports "storm-wait": how long each agent waited after the first acknowledgement,
// or after its own start if that was later.
func runStorm(ctx context.Context, r *run) error {
	if r.Size <= maxUnobservedSize {
		return fmt.Errorf("size %d is too small to count uploads; it must exceed %d", r.Size, maxUnobservedSize)
	}
	known, err := r.newKnownContent(r.Size)
	if err != nil {
		return err
	}
	baseline, baselineErr := r.scheduleNeighbors(ctx, "before", known.sha256, min(r.Duration, baselineDuration))
	operations, err := r.scheduleNeighbors(ctx, "during", known.sha256, r.Duration)
	if err := cmp.Or(baselineErr, err); err != nil {
		return err
	}
	if err := r.runOpenLoop(ctx, slices.Values(baseline)); err != nil {
		return err
	}
	var firstEnd atomic.Pointer[time.Time]
	waits := r.newRecorder()
	saveLayer := func(ctx context.Context, r *run, f file) error {
		start := time.Now()
		err := known.saveDuplicate(ctx, r, f)
		wait := time.Since(start)
		if err == nil {
			firstEnd.CompareAndSwap(nil, new(time.Now()))
			wait = min(wait, time.Since(*firstEnd.Load()))
		}
		waits.recordSample("storm-wait", start, wait, 0, err)
		return err
	}
	for range r.Clients {
		offset := time.Duration(r.random.Int64N(int64(r.Duration)))
		operations = append(operations, operation{
			class: "storm", action: saveLayer, file: r.newDuplicate(known.original), offset: offset,
		})
	}
	slices.SortFunc(operations, compareOffsets)
	start := time.Now()
	if err := r.runOpenLoop(ctx, slices.Values(operations)); err != nil {
		return err
	}
	r.report.addSamples(waits, time.Since(start))
	r.report.UploadCount = int(known.uploadCount.Load())
	return known.verifyDuplicates(ctx, r)
}

// scheduleNeighbors returns saves on the index shard of sha256: new files as "other-PHASE", and between them
// duplicates as "duplicate-PHASE". It saves one original for each duplicate, so few nodes have cached its entry.
func (r *run) scheduleNeighbors(
	ctx context.Context, phase, sha256 string, duration time.Duration,
) ([]operation, error) {
	var operations []operation
	var originals []file
	save, interval := enqueueAfter(saveFile, &r.stored), time.Duration(float64(time.Second)/r.Rate)+1
	for offset := time.Duration(0); offset < duration; offset += interval {
		original := r.newNeighbor(sha256)
		originals = append(originals, original)
		operations = append(operations,
			operation{class: "other-" + phase, action: save, file: r.newNeighbor(sha256), offset: offset},
			operation{
				class: "duplicate-" + phase, action: save, file: r.newDuplicate(original), offset: offset + interval/2,
			})
	}
	r.stored.files = append(r.stored.files, originals...)
	return operations, r.runUntimed(ctx, saveFile, originals)
}

// newNeighbor returns a new file whose hash has the first byte of sha256, and so belongs to the same index shard
// unless the index has more than 256.
func (r *run) newNeighbor(sha256 string) file {
	for {
		if f := r.newFile(tinySize); r.generator.hashContent(f)[:2] == sha256[:2] {
			return f
		}
	}
}

func runPullStorm(ctx context.Context, r *run) error {
	r.stored.pushFile(r.newSharedFile(r.Size))
	if err := r.runUntimed(ctx, saveFile, r.stored.files); err != nil {
		return err
	}
	return r.runOpenLoop(ctx, generateOperations(r.Clients, func(index int) operation {
		return operation{
			class: "read", action: readFile, file: r.stored.files[0],
			offset: r.Duration / time.Duration(r.Clients) * time.Duration(index),
		}
	}))
}
