package coding

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/buffer"
	"github.com/wutong-build/dedupvol/internal/service/content/download"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

var encodeMethod = rpc.NewStreamMethod[Job]("content.Encode")

// Encode creates a new encoding of content, from its replicas or its fragments, with fragment i on targets[i].
// If the same encoding is in progress for an earlier caller, it returns that one, on that caller's targets.
// A host of a replica does the work, if one is alive. On return the fragments are durable, pending blobs that
// were read back, parity included, and matched the fingerprint; the epoch is the lowest of their seals. The
// error is core.ErrContentMissing only if content is definitely unreadable.
func (c *Coder) Encode(
	ctx context.Context, content core.Content, scheme core.Scheme, targets []core.NodeID,
) (core.Encoding, core.Epoch, error) {
	if len(targets) == 0 || slices.Contains(targets, 0) {
		return core.Encoding{}, 0, fmt.Errorf("%w: targets %v lacks a node", core.ErrInvalid, targets)
	}
	node := c.chooseEncoder(content, targets)
	result, err := c.encodings.runJob(ctx, node, &Job{Content: content, Scheme: scheme, Targets: targets})
	if err != nil {
		return core.Encoding{}, 0, fmt.Errorf("encode content %s on node %s: %w", content.Fingerprint, node, err)
	}
	return result.Encoding, result.Epoch, nil
}

// chooseEncoder prefers a healthy host of a replica, and then one of a fragment. The fingerprint selects it, so
// that successive index leaders choose the same.
func (c *Coder) chooseEncoder(content core.Content, targets []core.NodeID) core.NodeID {
	first := int(content.Fingerprint[len(content.Fingerprint)-1])
	for _, locations := range [][]core.Location{content.Replicas, content.ListLocations()} {
		for step := range locations {
			if node := locations[(first+step)%len(locations)].Node; c.Peers.GetStatus(node).IsResponsive() {
				return node
			}
		}
	}
	return targets[0]
}

// estimateEncodeMemory counts a stripe as stream and as cells, and the readahead or the stripe that is read back.
func (c *Coder) estimateEncodeMemory(job *Job) int64 {
	fragmentCount := int64(job.Scheme.CountBlobs())
	stripeBytes := fragmentCount * c.getCellCost(job)
	readaheadBytes := min(job.Content.Size, download.MaxReadaheadDepth*int64(c.Store.BlockSize()))
	return 2*stripeBytes + max(readaheadBytes, stripeBytes) + 2*fragmentCount*blobrpc.StreamCost
}

func (c *Coder) encodeContent(ctx context.Context, job *Job) (*jobResult, error) {
	// One block stands for the fixed cost of a job: its streams, files and fsyncs.
	if err := c.paceEncoding(ctx, c.Store.BlockSize()); err != nil {
		return nil, err
	}
	writer, err := c.uploader.OpenFragmentWriter(ctx, job.Targets, job.Content.Size, job.estimateFragmentSize())
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	encoding := core.Encoding{ID: core.NewID[core.EncodingID](), Scheme: job.Scheme, StoredSize: job.Content.Size}
	writeStripe := func(cells [][]byte) error {
		batch := pacing.Batch{Count: len(cells), Size: len(cells[0]), Nodes: job.Targets}
		schedule, err := c.Pacers.Encodings.ScheduleBatch(ctx, batch)
		if err != nil {
			return err
		}
		return writer.AppendCells(ctx, cells, schedule)
	}
	encoder, err := erasure.NewEncoder(erasure.NewLayout(&encoding, c.Store.BlockSize()), writeStripe)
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
	locations, epoch, err := writer.SealFragments(ctx, job.Content, layout)
	if err != nil {
		return nil, err
	}
	encoding.StoredSize, encoding.Fragments = layout.StoredSize, locations
	if err := c.verifyEncoding(ctx, job.Content, &encoding, encoder); err != nil {
		return nil, blobrpc.NewUnavailableError(fmt.Errorf("verify the stored fragments: %w", err))
	}
	// The index fences a pending blob after an epoch, so a long verification is followed by new blobs, which
	// are links to the verified files.
	if time.Since(sealedAt) > c.Endpoint.Epochs().Interval()/2 {
		encoding.Fragments, epoch, err = writer.SealFragments(ctx, job.Content, layout)
	}
	return &jobResult{Encoding: encoding, Epoch: epoch}, err
}

// paceEncoding returns when an encoding may process size bytes on this node.
func (c *Coder) paceEncoding(ctx context.Context, size int) error {
	_, err := c.Pacers.Encodings.ScheduleBatch(ctx, pacing.Batch{Count: 1, Size: size})
	return err
}

// appendContent passes each verified block of content to encoder. It compresses the raw ones, which a replica
// may not have done yet, because a fragment never changes.
func (c *Coder) appendContent(ctx context.Context, content core.Content, encoder *erasure.Encoder) error {
	layout := c.Store.GetLayout(content.Fingerprint, content.Size)
	scratch := buffer.New(layout.GetDataSize(0))
	defer scratch.Release()
	return c.downloader.PullEncodedBlocks(ctx, content, true, func(index int64, encoded []byte) error {
		if err := c.paceEncoding(ctx, layout.GetDataSize(index)); err != nil {
			return err
		}
		if !layout.IsCompressed(index, encoded) {
			data, proof := encoded[:layout.GetDataSize(index)], encoded[layout.GetDataSize(index):]
			stored := blob.CompressBlock(data, scratch.Data).Data
			encoded = append(append(scratch.Data[:0], stored...), proof...)
		}
		return encoder.AppendBlock(encoded)
	})
}

// verifyEncoding reads every cell back from its host, and decodes the content from them.
func (c *Coder) verifyEncoding(
	ctx context.Context, content core.Content, encoding *core.Encoding, encoder *erasure.Encoder,
) error {
	fragments := c.fragments.NewSet(content, encoding)
	fragments.IsBackground = true
	reader := &cellReader{fragments: fragments, pacer: c.Pacers.Encodings}
	pinCtx, cancel := context.WithTimeout(ctx, blobrpc.ProgressTimeout)
	defer cancel()
	pinned, err := fragments.PinFragments(pinCtx, len(encoding.Fragments))
	if err != nil {
		return err
	}
	defer pinned.Release()
	var cells []*buffer.Buffer
	defer func() { buffer.ReleaseAll(cells) }()
	readStripe := func(stripe int64) (_ [][]byte, err error) {
		buffer.ReleaseAll(cells)
		cells, err = reader.readCells(ctx, stripe, fragments.ListFragments(), len(encoding.Fragments))
		return buffer.ListData(cells), err
	}
	verifier := blob.ContentVerifier{Layout: c.Store.GetLayout(content.Fingerprint, content.Size)}
	return encoder.VerifyStored(readStripe, verifier.VerifyBlock)
}

// cellReader reads the stripes of a job.
type cellReader struct {
	fragments *fragment.Set
	pacer     *pacing.Pacer
	// IsCritical is the value of pacing.Batch.IsCritical.
	isCritical bool
}

// readCells returns the verified cells of stripe from any count of candidates, by fragment index.
func (r *cellReader) readCells(
	ctx context.Context, stripe int64, candidates []int, count int,
) ([]*buffer.Buffer, error) {
	fragments := r.fragments
	schedule, err := r.pacer.ScheduleBatch(ctx, pacing.Batch{
		Count: count, Size: fragments.Layout.GetCellSize(stripe),
		Nodes: core.ListNodes(fragments.Locations), IsCritical: r.isCritical,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, blobrpc.ProgressTimeout)
	defer cancel()
	return fragment.Operation[*buffer.Buffer]{
		RequiredCount: count,
		Candidates:    candidates,
		HedgeDelay:    schedule.Duration + r.getHedgeDelay(),
		Attempt: func(ctx context.Context, fragment int) (*buffer.Buffer, error) {
			schedule.WaitForStart(ctx)
			return fragments.ReadCell(ctx, stripe, fragment)
		},
		Discard: (*buffer.Buffer).Release,
	}.RunOnFragments(ctx, fragments)
}

func (r *cellReader) getHedgeDelay() time.Duration {
	if r.fragments.IsOnDisks(r.fragments.ContentSize) {
		return hedge.BackgroundDiskDelay
	}
	return hedge.StallDelay
}
