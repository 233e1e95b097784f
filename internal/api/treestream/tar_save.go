package treestream

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	// A batch of small files ends at either limit. maxBatchesInFlight are staged while the next one arrives.
	maxBatchSize       = 2 << 20
	maxBatchFileCount  = 1024
	maxBatchesInFlight = 4
	// batchMemory covers the files of a batch, their compressed forms and their saves.
	batchMemory = 2*(maxBatchSize+wire.MaxPackedFileSize) + maxBatchFileCount*access.BatchItemCost
	// maxStagedNodeCount bounds the nodes of one step.
	maxStagedNodeCount = 256
	// indexMemoryStep is the unit in which the index reserves its memory.
	indexMemoryStep = 256 << 10
)

// tarSave is the state of StageTar.
type tarSave struct {
	lease access.TreeLease
	// base is nil if the lease has none.
	base  *tree.Reader
	index *tarIndex

	memory        admission.Reservation
	reservedBytes int64
	batch         [][]byte
	batchSize     int
	stagers       *errgroup.Group
	// isConcurrent means that memory covers batches in flight beside the one that arrives.
	isConcurrent bool
}

// StageTar makes lease hold the tree of the tar stream in body, and returns its root. It stores only the files that the
// base lacks at their paths.
func StageTar(ctx context.Context, lease access.TreeLease, body io.Reader, keepsTimes bool) (_ tree.Content, err error) {
	defer lease.KeepAlive(ctx)()
	s := &tarSave{lease: lease, index: newTarIndex(), memory: admission.NewReservation(ctx)}
	defer s.memory.Release()
	if err := s.memory.Grow(ctx, batchMemory); err != nil {
		return tree.Content{}, err
	}
	if base := lease.GetBase(); base != nil {
		if s.base, err = base.NewReader(ctx); err != nil {
			return tree.Content{}, err
		}
	}
	s.isConcurrent = s.memory.TryGrow(maxBatchesInFlight * batchMemory)
	var stageCtx context.Context
	s.stagers, stageCtx = errgroup.WithContext(ctx)
	s.stagers.SetLimit(maxBatchesInFlight)
	receiveErr := s.receiveMembers(stageCtx, body)
	if err := cmp.Or(s.stagers.Wait(), receiveErr); err != nil {
		return tree.Content{}, err
	}
	return s.stageNodes(ctx, keepsTimes)
}

func (s *tarSave) receiveMembers(ctx context.Context, body io.Reader) error {
	input, err := openTarInput(body)
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		header, err := input.readHeader()
		switch {
		case err != nil:
			return err
		case header == nil:
			return s.flushBatch(ctx)
		case header.Typeflag == tar.TypeXGlobalHeader: // git archive begins with one.
			continue
		}
		entry, err := s.index.addHeader(header)
		for err == nil && s.reservedBytes < s.index.byteCount {
			s.reservedBytes += indexMemoryStep
			err = s.memory.Grow(ctx, indexMemoryStep)
		}
		if err == nil && entry.Size > 0 {
			err = s.receiveFile(ctx, &entry.Entry, input)
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// receiveFile sets the fingerprint of entry.
func (s *tarSave) receiveFile(ctx context.Context, entry *tree.Entry, body io.Reader) error {
	if entry.Size > wire.MaxPackedFileSize {
		stored, err := s.lease.PutFile(ctx, tree.Content{Size: entry.Size}, body)
		entry.Fingerprint = stored.Fingerprint
		return err
	}
	data := make([]byte, entry.Size)
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	if entry.Fingerprint = sha256.Sum256(data); s.base != nil {
		// After any error, the file is stored as if the base lacked it.
		if member, err := s.base.Lookup(ctx, entry.Path); err == nil && member.Fingerprint == entry.Fingerprint {
			return nil
		}
	}
	if s.batch, s.batchSize = append(s.batch, data), s.batchSize+len(data); s.batchSize < maxBatchSize && len(s.batch) < maxBatchFileCount {
		return nil
	}
	return s.flushBatch(ctx)
}

func (s *tarSave) flushBatch(ctx context.Context) error {
	files := s.batch
	stageFiles := func() error {
		_, err := s.lease.Stage(ctx, &access.TreeStage{Files: files})
		return err
	}
	switch s.batch, s.batchSize = nil, 0; {
	case len(files) == 0:
	case s.isConcurrent:
		s.stagers.Go(stageFiles)
	default:
		return stageFiles()
	}
	return nil
}

func (s *tarSave) stageNodes(ctx context.Context, keepsTimes bool) (tree.Content, error) {
	nodes, times, err := s.index.buildNodes(keepsTimes)
	if err != nil {
		return tree.Content{}, err
	}
	root := nodes[len(nodes)-1]
	if keepsTimes {
		if _, err := s.lease.PutFile(ctx, tree.Content{Fingerprint: root.Times, Size: int64(len(times))}, bytes.NewReader(times)); err != nil {
			return tree.Content{}, err
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node *tree.Node) bool { return node != root && s.isInBase(ctx, node) })
	for chunk := range slices.Chunk(nodes, maxStagedNodeCount) {
		missing, err := s.lease.Stage(ctx, &access.TreeStage{Nodes: chunk})
		if err == nil && len(missing.Nodes) > 0 {
			err = &trees.MissingError{Missing: missing}
		}
		if err != nil {
			return tree.Content{}, err
		}
	}
	return tree.Content{Fingerprint: root.Fingerprint, Size: root.NodeSize}, nil
}

func (s *tarSave) isInBase(ctx context.Context, node *tree.Node) bool {
	if s.base == nil {
		return false
	}
	found, err := s.base.FindNode(ctx, node.Level, node.FirstPath)
	return err == nil && found == node.Summary
}
