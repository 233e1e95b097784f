package content

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

var encodeMethod = rpc.NewStreamMethod[codingJob]("content.Encode")

// Encode creates a new encoding of content, from its replicas or its fragments, with fragment i on targets[i].
// If the same encoding is in progress for an earlier caller, it returns that one, on that caller's targets.
// A host of a replica does the work, if one is alive. On return the fragments are durable, pending blobs that
// were read back, parity included, and matched the fingerprint; the epoch is the lowest of their seals. The
// error is core.ErrContentMissing only if content is definitely unreadable.
func (c *coder) Encode(
	ctx context.Context, content core.Content, scheme core.Scheme, targets []core.NodeID,
) (core.Encoding, core.Epoch, error) {
	if len(targets) == 0 || slices.Contains(targets, 0) {
		return core.Encoding{}, 0, fmt.Errorf("%w: targets %v lacks a node", core.ErrInvalid, targets)
	}
	node := c.chooseEncoder(content, targets)
	result, err := c.encodings.runJob(ctx, node, &codingJob{Content: content, Scheme: scheme, Targets: targets})
	if err != nil {
		return core.Encoding{}, 0, fmt.Errorf("encode content %s on node %s: %w", content.Fingerprint, node, err)
	}
	return result.Encoding, result.Epoch, nil
}

// chooseEncoder prefers a healthy host of a replica, and then one of a fragment. The fingerprint selects it, so
// that successive index leaders choose the same.
func (c *coder) chooseEncoder(content core.Content, targets []core.NodeID) core.NodeID {
	first := int(content.Fingerprint[len(content.Fingerprint)-1])
	for _, locations := range [][]core.Location{content.Replicas, content.ListLocations()} {
		for step := range locations {
			if node := locations[(first+step)%len(locations)].Node; c.isResponsive(node) {
				return node
			}
		}
	}
	return targets[0]
}

func (c *coder) isResponsive(node core.NodeID) bool {
	member := c.placement.getMember(node)
	return member.Liveness == core.Alive && member.Role != core.Removed && !c.peers.getState(node).isSlow()
}

// estimateEncodeMemory counts a stripe as stream and as cells, and the readahead or the stripe that is read back.
func (c *coder) estimateEncodeMemory(job *codingJob) int64 {
	fragmentCount := int64(job.Scheme.CountBlobs())
	stripeBytes := fragmentCount * c.getCellCost(job)
	readaheadBytes := min(job.Content.Size, maxReadaheadDepth*int64(c.store.BlockSize()))
	return 2*stripeBytes + max(readaheadBytes, stripeBytes) + 2*fragmentCount*streamCost
}

func (c *coder) encodeContent(ctx context.Context, job *codingJob) (*codingResult, error) {
	// One block stands for the fixed cost of a job: its streams, files and fsyncs.
	if err := c.paceEncoding(ctx, c.store.BlockSize()); err != nil {
		return nil, err
	}
	writer, err := c.uploader.openFragmentWriter(ctx, job, job.estimateFragmentSize())
	if err != nil {
		return nil, err
	}
	defer writer.close()
	encoding := core.Encoding{ID: core.NewID[core.EncodingID](), Scheme: job.Scheme, StoredSize: job.Content.Size}
	writeStripe := func(cells [][]byte) error {
		batch := transferBatch{count: len(cells), size: len(cells[0]), nodes: job.Targets}
		schedule, err := c.pacers.encodings.scheduleBatch(ctx, batch)
		if err != nil {
			return err
		}
		return writer.appendCells(ctx, cells, schedule)
	}
	encoder, err := erasure.NewEncoder(erasure.NewLayout(&encoding, c.store.BlockSize()), writeStripe)
	if err != nil {
		return nil, err
	}
	if err := c.appendContent(ctx, job.Content, encoder); err != nil {
		return nil, err
	}
	layout, err := encoder.Finish()
	if err != nil {
		return nil, err
	}
	sealedAt := time.Now()
	locations, epoch, err := writer.sealFragments(ctx, job.Content, layout)
	if err != nil {
		return nil, err
	}
	encoding.StoredSize, encoding.Fragments = layout.StoredSize, locations
	if err := c.verifyEncoding(ctx, job.Content, &encoding, encoder); err != nil {
		return nil, newUnavailableError(fmt.Errorf("verify the stored fragments: %w", err))
	}
	// The index fences a pending blob after an epoch, so a long verification is followed by new blobs, which
	// are links to the verified files.
	if time.Since(sealedAt) > c.endpoint.Epochs().Interval()/2 {
		encoding.Fragments, epoch, err = writer.sealFragments(ctx, job.Content, layout)
	}
	return &codingResult{Encoding: encoding, Epoch: epoch}, err
}

// paceEncoding returns when an encoding may process size bytes on this node.
func (c *coder) paceEncoding(ctx context.Context, size int) error {
	_, err := c.pacers.encodings.scheduleBatch(ctx, transferBatch{count: 1, size: size})
	return err
}

// appendContent passes each verified block of content to encoder. It compresses the raw ones, which a replica
// may not have done yet, because a fragment never changes.
func (c *coder) appendContent(ctx context.Context, content core.Content, encoder *erasure.Encoder) error {
	layout := c.store.GetLayout(content.Fingerprint, content.Size)
	scratch := newBuffer(layout.GetDataSize(0))
	defer scratch.release()
	source := pullSource{Content: content, IsPaced: true}
	return c.receiver.pullEncodedBlocks(ctx, source, func(index int64, encoded []byte) error {
		if err := c.paceEncoding(ctx, layout.GetDataSize(index)); err != nil {
			return err
		}
		if !layout.IsCompressed(index, encoded) {
			data, proof := encoded[:layout.GetDataSize(index)], encoded[layout.GetDataSize(index):]
			stored := blob.CompressBlock(data, scratch.data).Data
			encoded = append(append(scratch.data[:0], stored...), proof...)
		}
		return encoder.AppendBlock(encoded)
	})
}

// verifyEncoding reads every cell back from its host, and decodes the content from them.
func (c *coder) verifyEncoding(
	ctx context.Context, content core.Content, encoding *core.Encoding, encoder *erasure.Encoder,
) error {
	fragments := c.newFragmentSet(content, encoding)
	fragments.isBackground = true
	reader := &cellReader{fragments: fragments, pacer: c.pacers.encodings}
	pinCtx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	pinned, err := fragments.pinFragments(pinCtx, len(encoding.Fragments))
	if err != nil {
		return err
	}
	defer pinned.release()
	var cells []*buffer
	defer func() { releaseBuffers(cells) }()
	readStripe := func(stripe int64) (_ [][]byte, err error) {
		releaseBuffers(cells)
		cells, err = reader.readCells(ctx, stripe, fragments.listFragments(), len(encoding.Fragments))
		return listBufferData(cells), err
	}
	verifier := blob.ContentVerifier{Layout: c.store.GetLayout(content.Fingerprint, content.Size)}
	return encoder.VerifyStored(readStripe, verifier.VerifyBlock)
}

// cellReader reads the stripes of a job.
type cellReader struct {
	fragments *fragmentSet
	pacer     *pacer
	// isCritical is the value of transferBatch.isCritical.
	isCritical bool
}

// readCells returns the verified cells of stripe from any count of candidates, by fragment index.
func (r *cellReader) readCells(ctx context.Context, stripe int64, candidates []int, count int) ([]*buffer, error) {
	fragments := r.fragments
	schedule, err := r.pacer.scheduleBatch(ctx, transferBatch{
		count: count, size: fragments.layout.GetCellSize(stripe),
		nodes: listNodes(fragments.locations), isCritical: r.isCritical,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	return fragmentOperation[*buffer]{
		requiredCount: count,
		candidates:    candidates,
		hedgeDelay:    schedule.duration + fragments.getJobHedgeDelay(),
		attempt: func(ctx context.Context, fragment int) (*buffer, error) {
			schedule.waitForStart(ctx)
			return fragments.readCell(ctx, stripe, fragment)
		},
		discard: (*buffer).release,
	}.runOnFragments(ctx, fragments)
}
