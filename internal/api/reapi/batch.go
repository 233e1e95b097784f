package reapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
)

const (
	// maxBatchLength is the number of blobs that one call of the volume saves or reads.
	maxBatchLength = 2048
	// maxInflatedBatchSize bounds the contents of a compressed upload, whose client may count only the bytes that it sends.
	maxInflatedBatchSize = 32 << 20
	// resultCost is the memory of the result for one blob, with its error.
	resultCost = 512
)

// describeOutcome returns the status of one blob of a batch.
func (c *call) describeOutcome(err error) *statuspb.Status {
	if err == nil {
		return &statuspb.Status{}
	}
	if c.itemErr == nil && !errors.Is(err, core.ErrNotFound) {
		c.itemErr = err
	}
	return convertError(err).Proto()
}

// reserveBatch reserves the memory for blobCount blobs, whose contents have contentSize bytes and are copied once.
func reserveBatch(ctx context.Context, memory *admission.Reservation, opened instance, blobCount int, contentSize int64) error {
	itemCost := access.BatchItemCost + access.TextMemoryFactor*len(opened)
	return memory.Grow(ctx, int64(min(blobCount, maxBatchLength)*itemCost+blobCount*resultCost)+2*contentSize)
}

func (c *call) updateBlobs(ctx context.Context, request *remote.BatchUpdateBlobsRequest) (*remote.BatchUpdateBlobsResponse, error) {
	opened, err := c.openInstance(request, auth.Write, blobDirectory)
	if err != nil {
		return nil, err
	}
	var sentSize, contentSize int64
	for _, item := range request.GetRequests() {
		if sentSize += int64(len(item.GetData())); item.GetCompressor() == remote.Compressor_IDENTITY {
			contentSize += int64(len(item.GetData()))
		} else if blob, err := parseDigest(item.GetDigest()); err == nil {
			contentSize += blob.size
		}
	}
	if sentSize > maxBatchSize || contentSize > maxInflatedBatchSize {
		return nil, fmt.Errorf("%w: the batch has %d bytes, and %d after decompression; the limits are %d and %d",
			core.ErrTooLarge, sentSize, contentSize, maxBatchSize, maxInflatedBatchSize)
	}
	errs, err := c.saveBlobs(ctx, opened, request.GetRequests(), contentSize)
	response := &remote.BatchUpdateBlobsResponse{}
	for index, itemErr := range errs {
		response.Responses = append(response.Responses,
			&remote.BatchUpdateBlobsResponse_Response{Digest: request.GetRequests()[index].GetDigest(), Status: c.describeOutcome(itemErr)})
	}
	return response, err
}

// saveBlobs returns the error of each of items, whose contents have contentSize bytes.
func (c *call) saveBlobs(
	ctx context.Context, opened instance, items []*remote.BatchUpdateBlobsRequest_Request, contentSize int64,
) (itemErrs []error, _ error) {
	memory := admission.NewReservation(ctx)
	if err := reserveBatch(ctx, &memory, opened, len(items), contentSize); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(items, maxBatchLength) {
		itemErrs = append(itemErrs, c.saveItems(ctx, opened, batch)...)
	}
	return itemErrs, nil
}

func (c *call) saveItems(ctx context.Context, opened instance, items []*remote.BatchUpdateBlobsRequest_Request) []error {
	errs := make([]error, len(items))
	var puts []volume.BufferedPut
	var indexes []int
	for index, item := range items {
		blob, err := parseDigest(item.GetDigest())
		var data []byte
		if err == nil {
			data, err = decodeContent(blob, item.GetData(), item.GetCompressor())
		}
		if errs[index] = err; err == nil && blob != emptyDigest {
			puts = append(puts, volume.BufferedPut{Target: newTarget(opened.getBlobPath(blob)), Fingerprint: blob.fingerprint, Data: data})
			indexes = append(indexes, index)
		}
	}
	for resultIndex, outcome := range c.session.PutAll(ctx, puts) {
		errs[indexes[resultIndex]] = outcome.Err
	}
	return errs
}

// newTarget describes a link that retention leaves for the stated time.
func newTarget(path core.Path) volume.Target { return volume.Target{Path: path, IsKept: true} }

// decodeContent returns data without its compression, if it has the size of blob. It never inflates more than that.
func decodeContent(blob digest, data []byte, compressor remote.Compressor_Value) (_ []byte, err error) {
	switch compressor {
	case remote.Compressor_IDENTITY:
	case remote.Compressor_ZSTD:
		if data, err = compression.DecompressBlock(data, make([]byte, 0, blob.size)); err != nil {
			return nil, fmt.Errorf("%w: the data of blob %s is not zstd of that size: %s", core.ErrInvalid, blob, err.Error())
		}
	default:
		return nil, fmt.Errorf("%w: compressor %s is not supported; use ZSTD or IDENTITY", core.ErrInvalid, compressor)
	}
	if int64(len(data)) != blob.size {
		return nil, fmt.Errorf("%w: the data of blob %s has %d bytes", core.ErrSizeMismatch, blob, len(data))
	}
	return data, nil
}

func (c *call) readBlobs(ctx context.Context, request *remote.BatchReadBlobsRequest) (*remote.BatchReadBlobsResponse, error) {
	opened, err := c.openInstance(request, auth.Read, blobDirectory)
	if err != nil {
		return nil, err
	}
	results := make([]*remote.BatchReadBlobsResponse_Response, len(request.GetDigests()))
	var blobs []digest
	var indexes []int
	var contentSize int64
	for index, encoded := range request.GetDigests() {
		results[index] = &remote.BatchReadBlobsResponse_Response{Digest: encoded}
		if blob, err := parseDigest(encoded); err == nil {
			blobs, indexes, contentSize = append(blobs, blob), append(indexes, index), contentSize+blob.size
		}
	}
	if contentSize > maxBatchSize {
		return nil, fmt.Errorf("%w: the blobs of the batch have %d bytes; the limit is %d", core.ErrTooLarge, contentSize, maxBatchSize)
	}
	memory := admission.NewReservation(ctx)
	if err := reserveBatch(ctx, &memory, opened, len(results), contentSize); err != nil {
		return nil, err
	}
	acceptsZstd := slices.Contains(request.GetAcceptableCompressors(), remote.Compressor_ZSTD)
	for resultIndex, loaded := range c.loadBlobs(ctx, opened, blobs, acceptsZstd) {
		result := results[indexes[resultIndex]]
		if result.Data, result.Status = loaded.data, c.describeOutcome(loaded.err); loaded.isZstd {
			result.Compressor = remote.Compressor_ZSTD
		}
	}
	for _, result := range results {
		if result.Status == nil {
			_, err := parseDigest(result.GetDigest())
			result.Status = c.describeOutcome(err)
		}
	}
	return &remote.BatchReadBlobsResponse{Responses: results}, nil
}

// loadedBlob is the content of a blob in memory.
type loadedBlob struct {
	data   []byte
	isZstd bool
	err    error
}

// loadBlobs reads blobs, whose memory the caller has reserved with reserveBatch.
func (c *call) loadBlobs(ctx context.Context, opened instance, blobs []digest, acceptsZstd bool) (loaded []loadedBlob) {
	for batch := range slices.Chunk(blobs, maxBatchLength) {
		request := volume.GetAllRequest{
			Paths: batching.Map(batch, opened.getBlobPath), AcceptsZstd: acceptsZstd,
			IsSkipped: func(index int, file core.File) bool { return !batch[index].isContentOf(&file) },
		}
		for index, outcome := range c.session.GetAll(ctx, request) {
			loaded = append(loaded, bufferBlob(batch[index], &outcome, acceptsZstd))
		}
	}
	return loaded
}

func bufferBlob(blob digest, outcome *volume.ReadOutcome, acceptsZstd bool) loadedBlob {
	switch {
	case blob == emptyDigest:
		return loadedBlob{}
	case isAbsence(outcome.Err), outcome.Err == nil && !blob.isContentOf(&outcome.File):
		return loadedBlob{err: newMissingError(blob)}
	case outcome.Err != nil:
		return loadedBlob{err: outcome.Err}
	case outcome.Body == nil:
		return loadedBlob{data: bytes.Clone(outcome.Data), isZstd: outcome.IsZstd}
	}
	data := make([]byte, blob.size)
	if _, err := io.ReadFull(outcome.Body, data); err != nil {
		return loadedBlob{err: err}
	}
	if acceptsZstd {
		if frame := compression.CompressBlock(data, nil); frame != nil {
			return loadedBlob{data: frame, isZstd: true}
		}
	}
	return loadedBlob{data: data}
}

// isAbsence reports whether err means that a path has no file.
func isAbsence(err error) bool {
	return errors.Is(err, core.ErrNotFound) || errors.Is(err, volume.ErrIsTree)
}
