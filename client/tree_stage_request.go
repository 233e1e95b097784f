package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

var getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
})

// pendingItem is a wire.TreeItem that is not in memory until build has returned it.
type pendingItem struct {
	cost  stageCost
	build func() (wire.TreeItem, error)
	item  wire.TreeItem
}

func divideItems(items []pendingItem) [][]pendingItem {
	return divideByCost(items, func(item *pendingItem) stageCost { return item.cost })
}

// sendStageRequest first sends the files that do not fit beside the nodes. The lease then holds those.
func (s *stager) sendStageRequest(ctx context.Context, request stageRequest) (missing wire.MissingContent, _ error) {
	files := slices.SortedFunc(maps.Values(request.files), func(a, b *stagedFile) int {
		return tree.ComparePaths(a.Path, b.Path) // Neighbors compress better.
	})
	isUploaded := func(file *stagedFile) bool { return file.isLarge() && file.isMissing }
	uploaded := slices.DeleteFunc(slices.Clone(files), func(file *stagedFile) bool { return !isUploaded(file) })
	files = slices.DeleteFunc(files, isUploaded)
	ctx, cancel := context.WithCancel(ctx)
	var uploads errgroup.Group
	defer uploads.Wait() //nolint:errcheck // It has been checked, or follows another error.
	defer cancel()
	uploads.Go(func() error { return runParallel(ctx, s.options.Parallelism, uploaded, s.uploadOnce) })
	large := slices.DeleteFunc(slices.Clone(files), func(file *stagedFile) bool { return !file.isLarge() })
	if err := runParallel(ctx, s.options.Parallelism, large, s.proveLargeFile); err != nil {
		return missing, err
	}
	// A file that is too short for a proof waits for the next request, unless there would be none.
	sendsShortFiles := !s.canLink && !slices.ContainsFunc(files, func(file *stagedFile) bool {
		return !file.isMissing && file.Size >= wire.MinProofSize && s.basePaths[file.Fingerprint] == ""
	})
	var bodies, others []pendingItem
	for _, file := range files {
		build := func() (wire.TreeItem, error) { return s.buildItem(ctx, file) }
		if file.isMissing = file.isMissing || sendsShortFiles && s.basePaths[file.Fingerprint] == ""; file.isMissing {
			bodies = append(bodies, pendingItem{cost: s.estimateFileCost(file, false), build: build})
		} else {
			others = append(others, pendingItem{cost: s.estimateFileCost(file, false), build: build})
		}
	}
	for _, node := range request.nodes {
		build := func() (wire.TreeItem, error) { return wire.TreeItem{Node: node.Data}, nil }
		others = append(others, pendingItem{cost: stageCost{itemOverhead + node.NodeSize, 1}, build: build})
	}
	parts := divideItems(slices.Concat(bodies, others))
	if len(parts) > 1 { // A proof counts only in the request of its node.
		parts = slices.Concat(divideItems(bodies), divideItems(others))
	}
	for _, part := range parts {
		body, err := s.encodeItems(ctx, part)
		if err == nil {
			err = uploads.Wait()
		}
		if err != nil {
			return missing, err
		}
		answer, err := s.postItems(ctx, request.key, body)
		if err != nil {
			return missing, err
		}
		missing.Files, missing.Nodes = append(missing.Files, answer.Files...), append(missing.Nodes, answer.Nodes...)
	}
	return missing, uploads.Wait()
}

// encodeItems reads the files of part in parallel, and returns the compressed body of its request. That is nil if no item
// needs to be sent.
func (s *stager) encodeItems(ctx context.Context, part []pendingItem) ([]byte, error) {
	const runLength = 64
	err := runParallel(ctx, s.options.Parallelism, slices.Collect(slices.Chunk(part, runLength)), func(_ context.Context, run []pendingItem) (err error) {
		for index := 0; index < len(run) && err == nil; index++ {
			run[index].item, err = run[index].build()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	size := 0
	for index := range part {
		size += part[index].item.Msgsize()
	}
	body := make([]byte, 0, size)
	for index := range part {
		if item := &part[index].item; item.Node != nil || item.Data != nil || item.Proof != nil || item.BasePath != "" || s.canLink {
			body, _ = item.MarshalMsg(body) // never fails for this type
		}
	}
	encoder, err := getEncoder()
	if err != nil || len(body) == 0 {
		return nil, err
	}
	return encoder.EncodeAll(body, nil), nil
}

// buildItem reads a small file only if the request needs its bytes or its proof.
func (s *stager) buildItem(ctx context.Context, file *stagedFile) (item wire.TreeItem, err error) {
	item = wire.TreeItem{SHA256: file.Fingerprint[:], Size: file.Size}
	switch basePath := s.basePaths[file.Fingerprint]; {
	case file.isMissing:
		if file.data == nil {
			err = s.readSmallFile(ctx, file)
		}
		if item.Data = file.data; !file.isCounted {
			file.isCounted = true
			s.countSent(file.Size)
		}
	case basePath != "":
		item.BasePath = basePath
	case !s.canLink && file.Size >= wire.MinProofSize:
		if file.proof == nil {
			err = s.readSmallFile(ctx, file)
		}
		item.Proof = wire.MaskProof(file.proof, s.client.secret, file.Fingerprint.String())
	}
	return item, err
}

func (s *stager) countSent(size int64) {
	s.sentFileCount.Add(1)
	s.sentBytes.Add(size)
}

func (s *stager) postItems(ctx context.Context, key Fingerprint, body []byte) (missing wire.MissingContent, _ error) {
	if body == nil {
		return missing, nil
	}
	call := &request{
		method: http.MethodPost, route: wire.StageRoute, data: body,
		header: http.Header{"Content-Type": {wire.PackedContentType}, "Content-Encoding": {wire.ZstdEncoding}},
		isLong: true, mayWait: true, isStateless: true, checkReply: checkJSON, firstEndpoint: s.client.selectEndpointByKey(key),
	}
	err := s.client.exchangeJSON(ctx, call, &missing)
	return missing, err
}

func (s *stager) readSmallFile(ctx context.Context, file *stagedFile) error {
	reader, err := s.openFile(ctx, file.TreeEntry)
	if err != nil {
		return err
	}
	defer reader.Close()
	data := make([]byte, file.Size)
	count, err := io.ReadFull(reader, data)
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, io.EOF) {
		return err
	}
	file.data = data[:count]
	return file.acceptHash(hashBytes(file.data))
}

func (f *stagedFile) acceptHash(computed contentHash) error {
	if f.proof = computed.proof; computed.sha256 != f.Fingerprint.String() {
		return fmt.Errorf("%w: %q has changed since it was hashed", ErrHashMismatch, f.Path)
	}
	return nil
}

// uploadOnce uploads a large file, unless another request of the save has.
func (s *stager) uploadOnce(ctx context.Context, file *stagedFile) error {
	upload, _ := s.uploads.LoadOrStore(file.Fingerprint, sync.OnceValue(func() error {
		return s.useLargeFile(ctx, file, s.uploadLargeFile)
	}))
	return upload.(func() error)()
}

// proveLargeFile computes the proof of file, if it needs one.
func (s *stager) proveLargeFile(ctx context.Context, file *stagedFile) error {
	if file.proof == nil {
		file.proof = s.source.Proofs[file.Fingerprint]
	}
	if file.proof != nil || s.canLink || s.basePaths[file.Fingerprint] != "" {
		return nil
	}
	return s.useLargeFile(ctx, file, func(ctx context.Context, file *stagedFile, reader io.Reader) error {
		hash := newHasher()
		if _, err := copyBulk(hash, contextReader{ctx, io.LimitReader(reader, file.Size)}); err != nil {
			return err
		}
		return file.acceptHash(hash.computeHash())
	})
}

func (s *stager) useLargeFile(
	ctx context.Context, file *stagedFile, use func(context.Context, *stagedFile, io.Reader) error,
) error {
	if err := s.largeFileSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.largeFileSlots.Release(1)
	reader, err := s.openFile(ctx, file.TreeEntry)
	if err != nil {
		return err
	}
	defer reader.Close()
	return use(ctx, file, reader)
}

func (s *stager) uploadLargeFile(ctx context.Context, file *stagedFile, reader io.Reader) error {
	body := putBody{contentHash: contentHash{sha256: file.Fingerprint.String()}}
	defer body.removeSpool()
	err := body.loadSource(ctx, reader)
	if err == nil && body.size != file.Size {
		err = fmt.Errorf("%w: it has %d bytes, expected %d", ErrHashMismatch, body.size, file.Size)
	}
	if err == nil {
		call := &request{
			method: http.MethodPut, route: wire.UploadRoute, section: body.section,
			header: http.Header{
				wire.ChecksumHeader: {body.sha256}, wire.SizeHeader: {strconv.FormatInt(body.size, 10)}, "Content-Encoding": {wire.ZstdEncoding},
			},
			isCompressed: true, isLong: true, mayWait: true, isStateless: true,
		}
		_, err = s.client.sendRequest(ctx, call)
	}
	switch {
	case errors.Is(err, ErrHashMismatch):
		return fmt.Errorf("%q has changed since it was hashed: %w", file.Path, err)
	case err != nil:
		return fmt.Errorf("upload %q: %w", file.Path, err)
	}
	s.countSent(file.Size)
	return nil
}
