package coding

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

// encodingBlockCount bounds the blocks that an encoding holds beside its cells: those that it reads ahead,
// compresses and verifies.
const encodingBlockCount = 8

var errUnverified = fmt.Errorf("%w: the cells could not be verified against the fingerprint", core.ErrUnavailable)

var encodeMethod = rpc.NewStreamMethod[Job]("content.Encode")

// Encode creates a new encoding of content, from its replicas or its fragments, with fragment i on targets[i].
// If the same encoding is in progress for an earlier caller, it returns that one, on that caller's targets.
// A host of a replica does the work, if one is alive. On return the fragments are durable, pending blobs, and the
// epoch is the lowest of their seals. Their cells were decoded, parity included, and matched the fingerprint, and
// each host has read its fragment back and found the hash of those cells. The error is core.ErrContentMissing only
// if content is definitely unreadable.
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

// estimateEncodeMemory counts a full stripe and the last one, the blocks before and after them, and the streams.
func (c *Coder) estimateEncodeMemory(job *Job) int64 {
	blockCost := buffer.GetCost(int(min(job.Content.Size, int64(c.Store.BlockSize()))))
	fragmentCost := 2 * (c.getCellCost(job) + blobrpc.StreamCost)
	return int64(job.Scheme.CountBlobs())*fragmentCost + encodingBlockCount*blockCost
}

// encodeContent first tries the local replica without verifying it, because the verification of the cells covers
// their source. After a failure, a verifying read finds the damaged replica and avoids it.
func (c *Coder) encodeContent(ctx context.Context, job *Job) (*jobResult, error) {
	isLocal := func(replica core.Location) bool { return replica.Node == c.Self }
	if index := slices.IndexFunc(job.Content.Replicas, isLocal); index >= 0 {
		key := blob.Key{Fingerprint: job.Content.Fingerprint, ID: job.Content.Replicas[index].Blob}
		result, err := c.encodeBlocks(ctx, job, func(consume blockConsumer) error {
			return c.readLocalReplica(ctx, key, consume)
		})
		if !errors.Is(err, errUnverified) {
			return result, err
		}
	}
	return c.encodeBlocks(ctx, job, func(consume blockConsumer) error {
		return c.downloader.PullEncodedBlocks(ctx, job.Content, true, func(index int64, encoded []byte) error {
			return consume(index, encoded, false)
		})
	})
}

// blockConsumer takes the encoded blocks of some content in order. isFinal is that of blob.StoredBlock.
type blockConsumer func(index int64, encoded []byte, isFinal bool) error

func (c *Coder) readLocalReplica(ctx context.Context, key blob.Key, consume blockConsumer) error {
	if !c.Group.Enter() {
		return core.ErrStopped
	}
	defer c.Group.Leave()
	openReader := func() (*blob.Reader, error) { return c.Store.OpenReader(key) }
	reader, err := readWithTimeout(c.Group, openReader, (*blob.Reader).Close)
	if err != nil {
		return newUnverifiedError(err)
	}
	defer reader.Close()
	scratch := buffer.New(reader.Layout().GetDataSize(0))
	for index := range reader.Layout().CountBlocks() {
		if err := reader.PrefetchRun(ctx, index, disk.Background); err != nil {
			return err
		}
		readBlock := func() ([]byte, error) {
			shared, err := c.Store.OpenReader(key) // An abandoned read outlasts reader.
			if err != nil {
				return nil, err
			}
			defer shared.Close()
			return shared.ReadUnverifiedBlock(index, scratch.Data)
		}
		encoded, err := readWithTimeout(c.Group, readBlock, func([]byte) {})
		if err != nil {
			return newUnverifiedError(err) // The read may still write to scratch, which is therefore not released.
		}
		if len(encoded) <= reader.Layout().GetProofSize(index) {
			return fmt.Errorf("%w: block %d of blob %s is empty", errUnverified, index, key)
		}
		reader.EvictBlocks(index)
		if err := consume(index, encoded, !reader.GetInfo().AwaitsCompression); err != nil {
			return err
		}
	}
	scratch.Release()
	return nil
}

// readWithTimeout runs read in group, and abandons it after blobrpc.ProgressTimeout. A read in the data directory has
// no timeout of its own, and the keepalives of its job would continue. discard receives a late result.
func readWithTimeout[Result any](
	group *core.Group, read func() (Result, error), discard func(Result),
) (zero Result, _ error) {
	ctx, cancel := context.WithTimeout(group.Context(), blobrpc.ProgressTimeout)
	defer cancel()
	outcomes := make(chan hedge.Outcome[Result])
	group.Go(func() {
		result, err := read()
		select {
		case outcomes <- hedge.Outcome[Result]{Result: result, Err: err}:
		case <-ctx.Done():
			if err == nil {
				discard(result)
			}
		}
	})
	select {
	case outcome := <-outcomes:
		return outcome.Result, outcome.Err
	case <-ctx.Done():
		return zero, fmt.Errorf("read the local replica: %w", ctx.Err())
	}
}

func (c *Coder) encodeBlocks(ctx context.Context, job *Job, readBlocks func(blockConsumer) error) (*jobResult, error) {
	// One block stands for the fixed cost of a job: its streams, files and fsyncs.
	if err := c.paceEncoding(ctx, c.Store.BlockSize()); err != nil {
		return nil, err
	}
	size := c.EstimateReplicaSize(ctx, job.Content).Divide(job.Scheme)
	writer, err := c.uploader.OpenFragmentWriter(ctx, job.Targets, job.Content.Size, size.StoredBytes+1)
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	sink := &stripeSink{ctx: ctx, pacer: c.Pacers.Encodings, targets: job.Targets, writer: writer}
	encoding := core.Encoding{ID: core.NewID[core.EncodingID](), Scheme: job.Scheme}
	if c.Endpoint.Versions().IsActive(core.Version5) {
		encoding.Format = core.StreamFormat2
	}
	sink.stream = newStreamBuilder(c.Store.GetLayout(job.Content.Fingerprint, job.Content.Size), encoding.Format)
	layout, err := c.writeStripes(ctx, erasure.NewLayout(&encoding, c.Store.BlockSize()), readBlocks, sink)
	if err != nil {
		return nil, err // A session may still read the buffers of sink, so they are left to the garbage collector.
	}
	buffer.ReleaseAll(sink.buffers)
	locations, epoch, err := writer.SealFragments(ctx, job.Content, layout)
	encoding.StoredSize, encoding.Fragments = layout.StoredSize, locations
	return &jobResult{Encoding: encoding, Epoch: epoch}, err
}

// writeStripes compresses the blocks that still await it, because a fragment never changes.
func (c *Coder) writeStripes(
	ctx context.Context, layout erasure.Layout, readBlocks func(blockConsumer) error, sink *stripeSink,
) (erasure.Layout, error) {
	encoder, err := erasure.NewEncoder(layout, sink)
	if err != nil {
		return layout, err
	}
	blocks := sink.stream.getLayout()
	getScratch := sync.OnceValue(func() []byte { return sink.Allocate(blocks.GetDataSize(0)) })
	err = readBlocks(func(index int64, encoded []byte, isFinal bool) error {
		size := blocks.GetDataSize(index)
		if err := c.paceEncoding(ctx, size); err != nil {
			return err
		}
		stored, _ := blocks.SplitBlock(index, encoded)
		suffix, err := sink.stream.acceptBlock(stored, encoded[len(stored.Data):])
		if err != nil {
			return classifyEncoderError(err)
		}
		if !isFinal && !stored.IsCompressed() {
			stored = blob.CompressBlock(stored.Data, getScratch())
		}
		return classifyEncoderError(encoder.AppendBlock(append(stored.Data, suffix...)))
	})
	if err != nil {
		return layout, err
	}
	layout, err = sink.stream.finishStream(encoder)
	return layout, classifyEncoderError(err)
}

// paceEncoding returns when an encoding may process size bytes on this node.
func (c *Coder) paceEncoding(ctx context.Context, size int) error {
	_, err := c.Pacers.Encodings.ScheduleBatch(ctx, pacing.Batch{Count: 1, Size: size})
	return err
}

func newUnverifiedError(err error) error { return fmt.Errorf("%w: %s", errUnverified, err.Error()) }

// classifyEncoderError keeps a failed verification from passing for a loss of the content.
func classifyEncoderError(err error) error {
	if core.IsLost(err) {
		return newUnverifiedError(err)
	}
	return err
}
