package simulation

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
)

// Each file of a batch is an operation of its own in the history.

const maxBatchLength = 5

// runBatch sends a batch of distinct paths, or sometimes one that repeats a path.
func (s *simulation) runBatch() {
	paths := slices.Clone(s.paths)
	rand.Shuffle(len(paths), func(a, b int) { paths[a], paths[b] = paths[b], paths[a] })
	paths = paths[:min(len(paths), 2+rand.IntN(maxBatchLength-1))]
	if drawBool(0.1) {
		paths = append(paths, paths[0])
	}
	choose(s.putFiles, s.putFiles, s.saveTree, s.linkFiles, s.copyFiles, s.deleteFiles, s.getFiles, s.getFiles)(paths)
}

func (s *simulation) putFiles(paths []core.Path) {
	s.runWrites(batching.Map(paths, s.newPut), s.sendPuts)
}

func (s *simulation) sendPuts(ctx context.Context, n *node.Node, writes []*write) []error {
	puts := batching.Map(writes, func(w *write) volume.BufferedPut {
		put := volume.BufferedPut{Target: w.target, Data: w.content}
		if drawBool(0.6) {
			put.Fingerprint = sha256.Sum256(w.content)
		}
		if put.Fingerprint != (core.Fingerprint{}) && drawBool(0.05) {
			put.Data = append(slices.Clone(w.content), 'x')
		}
		return put
	})
	start := time.Now()
	return s.checkSaves(n.Volume.PutAll(ctx, puts), start)
}

// checkSaves checks the durability of some acknowledged saves, and returns the errors of all.
func (s *simulation) checkSaves(outcomes []volume.SaveOutcome, start time.Time) []error {
	if sampled := choose(outcomes...); sampled.Err == nil && drawBool(2*durabilityCheckRate) {
		s.checkDurability(sampled.File, start)
	}
	return batching.Map(outcomes, func(outcome volume.SaveOutcome) error { return outcome.Err })
}

// saveTree sends hashes, and then the bytes that were missing, as `put -r` does.
func (s *simulation) saveTree(paths []core.Path) {
	s.runWrites(batching.Map(paths, s.newPut), func(ctx context.Context, n *node.Node, writes []*write) []error {
		links := batching.Map(writes, func(w *write) volume.LinkRequest {
			return volume.LinkRequest{
				Target: w.target, Fingerprint: sha256.Sum256(w.content), Size: int64(len(w.content)),
				CanUpload: true, IsAdvisory: true,
			}
		})
		start := time.Now()
		errs := s.checkSaves(n.Volume.LinkAll(ctx, links), start)
		var missing []int
		for index, err := range errs {
			if errors.Is(err, core.ErrContentMissing) {
				missing = append(missing, index)
			}
		}
		if len(missing) > 0 {
			for position, err := range s.sendPuts(ctx, n, batching.Map(missing, func(index int) *write {
				return writes[index]
			})) {
				errs[missing[position]] = err
			}
		}
		return errs
	})
}

// linkFiles is linkFile for a batch.
func (s *simulation) linkFiles(paths []core.Path) {
	var sources []volume.StatOutcome
	err := choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
		sources = n.Volume.StatAll(ctx, batching.Map(paths, func(core.Path) core.Path { return choose(s.paths...) }))
		return nil
	})
	if err != nil {
		return
	}
	var writes []*write
	for index, source := range sources {
		if source.Err == nil {
			w := s.newWrite(history.Put, paths[index], source.File.Fingerprint)
			w.source, writes = source.File, append(writes, w)
		}
	}
	s.runWrites(writes, func(ctx context.Context, n *node.Node, writes []*write) []error {
		links := batching.Map(writes, func(w *write) volume.LinkRequest {
			return volume.LinkRequest{Target: w.target, Fingerprint: w.source.Fingerprint, Size: w.source.Size}
		})
		var errs []error
		for index, outcome := range n.Volume.LinkAll(ctx, links) {
			s.checkMiss(writes[index].source, outcome.Err)
			errs = append(errs, outcome.Err)
		}
		return errs
	})
}

func (s *simulation) copyFiles(paths []core.Path) {
	// The history holds the outcomes.
	_ = choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
		requests, finishers := make([]volume.CopyRequest, len(paths)), make([]func(error), len(paths))
		for index, path := range paths {
			requests[index], finishers[index] = s.beginCopy(path)
		}
		for index, outcome := range n.Volume.CopyAll(ctx, requests) {
			finishers[index](outcome.Err)
		}
		return nil
	})
}

func (s *simulation) deleteFiles(paths []core.Path) {
	s.runWrites(batching.Map(paths, s.newDelete), func(ctx context.Context, n *node.Node, writes []*write) []error {
		return n.Volume.DeleteAll(ctx, batching.Map(writes, (*write).toDeleteRequest))
	})
}

// getFiles records each read when the node yields it.
func (s *simulation) getFiles(paths []core.Path) {
	coordinator := choose(s.instances...)
	_ = coordinator.sendRequest(func(ctx context.Context, n *node.Node) error { // The history holds the outcomes.
		finishers := batching.Map(paths, func(path core.Path) func(history.Outcome, history.Value) {
			return s.recorder.BeginOperation(history.Request{Kind: history.Get, Path: string(path)})
		})
		for index, read := range n.Volume.GetAll(ctx, volume.GetAllRequest{Paths: paths, AcceptsZstd: drawBool(0.5)}) {
			s.logger.Info("read", "at", coordinator.name, "path", paths[index], "value", toValue(read.File),
				"error", read.Err)
			finishers[index](classifyError(read.Err), toValue(read.File))
			s.checkBatchRead(&read)
		}
		return nil
	})
}

func (s *simulation) checkBatchRead(read *volume.ReadOutcome) {
	switch {
	case errors.Is(read.Err, core.ErrCorrupt):
		s.reportLoss("a read found a file lost: %v", read.Err)
	case read.Err != nil:
	case read.Body != nil:
		data, err := io.ReadAll(read.Body)
		s.checkBytes(read.File, 0, data, err)
	case read.IsZstd:
		data, _ := compression.DecompressBlock(read.Data, make([]byte, read.File.Size)) // A failure gives wrong bytes.
		s.checkBytes(read.File, 0, data, nil)
	default:
		s.checkBytes(read.File, 0, read.Data, nil)
	}
}
