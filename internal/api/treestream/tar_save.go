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
	maxBatchSize       = 1 << 20
	maxBatchFileCount  = 512
	maxBatchesInFlight = 4
	// batchMemory covers the files of a batch, their compressed forms and their saves.
	batchMemory = 2*(maxBatchSize+wire.MaxPackedFileSize) + maxBatchFileCount*access.BatchItemCost
	// maxStagedNodeCount bounds the nodes of one step.
	maxStagedNodeCount = 256
	// maxUnreservedIndexBytes also ends a batch, since the index reserves its memory between two.
	maxUnreservedIndexBytes = 512 << 10
)

// tarSave is the state of StageTar.
type tarSave struct {
	stager *Stager
	lease  access.TreeLease
	// base is nil if the lease has none.
	base  *tree.Reader
	index *tarIndex

	// indexMemory has reservedBytes. It is the only reservation that the save holds while it waits for another.
	indexMemory   admission.Reservation
	reservedBytes int64
	// batch is nil between two batches.
	batch   *fileBatch
	stagers *errgroup.Group
}

// fileBatch is the small files of one step.
type fileBatch struct {
	files  [][]byte
	size   int
	memory admission.Reservation
	// isConcurrent means that memory was spare, so the next batch may arrive while this one is staged.
	isConcurrent bool
}

// stageFiles releases the memory of b.
func (s *tarSave) stageFiles(ctx context.Context, b *fileBatch) (err error) {
	defer b.memory.Release()
	if len(b.files) > 0 {
		_, err = s.stager.runStep(ctx, s.lease, &access.TreeStage{Files: b.files})
	}
	return err
}

// StageTar makes lease hold the tree of the tar stream in body, and returns its root. It stores only the files that the
// base lacks at their paths.
func (g *Stager) StageTar(
	ctx context.Context, lease access.TreeLease, body io.Reader, keepsTimes bool,
) (_ tree.Content, err error) {
	defer lease.KeepAlive(ctx)()
	s := &tarSave{stager: g, lease: lease, index: newTarIndex(), indexMemory: admission.NewReservation(ctx)}
	defer s.indexMemory.Release()
	if base := lease.GetBase(); base != nil {
		if s.base, err = base.NewReader(ctx); err != nil {
			return tree.Content{}, err
		}
	}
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
		if err == nil && entry.Size > 0 {
			err = s.receiveFile(ctx, &entry.Entry, input)
		}
		if err == nil && s.index.byteCount-s.reservedBytes > maxUnreservedIndexBytes {
			err = s.flushBatch(ctx)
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
		if err := s.flushBatch(ctx); err != nil {
			return err
		}
		stored, err := putFile(ctx, s.lease, entry.Size, body)
		entry.Fingerprint = stored.Fingerprint
		return err
	}
	if s.batch == nil {
		s.batch = &fileBatch{memory: admission.NewReservation(ctx)}
		if s.batch.isConcurrent = s.batch.memory.TryGrow(batchMemory); !s.batch.isConcurrent {
			if err := s.batch.memory.Grow(ctx, batchMemory); err != nil {
				return err
			}
		}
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
	s.batch.files, s.batch.size = append(s.batch.files, data), s.batch.size+len(data)
	if s.batch.size < maxBatchSize && len(s.batch.files) < maxBatchFileCount {
		return nil
	}
	return s.flushBatch(ctx)
}

// flushBatch stages the batch, and reserves what the index has gained.
func (s *tarSave) flushBatch(ctx context.Context) error {
	if full := s.batch; full != nil && full.isConcurrent {
		s.stagers.Go(func() error { return s.stageFiles(ctx, full) })
	} else if full != nil {
		if err := s.stageFiles(ctx, full); err != nil {
			return err
		}
	}
	addedBytes := s.index.byteCount - s.reservedBytes
	s.batch, s.reservedBytes = nil, s.index.byteCount
	return s.indexMemory.Grow(ctx, addedBytes)
}

func (s *tarSave) stageNodes(ctx context.Context, keepsTimes bool) (tree.Content, error) {
	nodes, times, err := s.index.buildNodes(keepsTimes)
	if err != nil {
		return tree.Content{}, err
	}
	root := nodes[len(nodes)-1]
	if keepsTimes {
		if _, err := putFile(ctx, s.lease, int64(len(times)), bytes.NewReader(times)); err != nil {
			return tree.Content{}, err
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node *tree.Node) bool { return node != root && s.isInBase(ctx, node) })
	for chunk := range slices.Chunk(nodes, maxStagedNodeCount) {
		missing, err := s.stager.runStep(ctx, s.lease, &access.TreeStage{Nodes: chunk})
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
