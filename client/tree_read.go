package client

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// maxRoutedFileSize is the size up to which all clients read a member from one node, which then fetches and verifies it
// once. The readers of a larger one need the network links of all nodes.
const maxRoutedFileSize = 32 << 20

// TreeVisitor receives a member, and for a file its content, which it must read before it returns.
type TreeVisitor func(member *TreeMember, content io.Reader) error

// OpenFile reads a member that is a file. If its bytes differ from its SHA-256, the last Read returns ErrHashMismatch
// instead of data. The reader of a large file from the cache is also an io.ReaderAt.
func (t *Tree) OpenFile(ctx context.Context, member TreeMember) (io.ReadCloser, error) {
	if member.Type != TypeFile {
		return nil, fmt.Errorf("member %q of tree %q is a %s, not a file", member.Path, t.Path, member.Type)
	}
	if isStreamedFile(&member) {
		return t.openContent(ctx, "?member="+url.QueryEscape(member.Path), member.Fingerprint, member.Size)
	}
	contents, err := t.readFiles(ctx, []TreeMember{member}, make([]byte, 0, member.Size+decoderSlack))
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(contents[0])), nil
}

func (t *Tree) openContent(ctx context.Context, query string, fingerprint Fingerprint, size int64) (io.ReadCloser, error) {
	if cached := openCached(t.options.Cache, fingerprint, size); cached != nil {
		return cached, nil
	}
	var reader *Reader
	var options ReadOptions
	if size <= maxRoutedFileSize {
		options.firstEndpoint = t.client.selectEndpointByKey(fingerprint)
	}
	err := t.lease.use(ctx, func(ctx context.Context) (err error) {
		reader, err = t.client.openReader(ctx, formatTreeRoute(t.Path)+query, t.Path+query, &options)
		return err
	})
	if err != nil {
		return nil, err
	}
	if reader.SHA256 != fingerprint.String() || reader.Size != size {
		_ = reader.Close()
		return nil, wrapError("get", reader.Path,
			fmt.Errorf("%w: the response has the SHA-256 %s, expected %s", ErrHashMismatch, reader.SHA256, fingerprint))
	}
	if t.options.Cache != nil {
		if output, err := t.options.Cache.Create(fingerprint, size); err == nil {
			return &cachingReader{reader, output}, nil
		}
	}
	return reader, nil
}

// ReadTimes returns the modification times by TreeMember.Index, or nil if the tree was saved without them.
func (t *Tree) ReadTimes(ctx context.Context) (times []time.Time, _ error) {
	if !t.root.HasTimes {
		return nil, nil
	}
	reader, err := t.openContent(ctx, "?times", t.root.Times, t.root.EntryCount*tree.TimeSize)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	return tree.DecodeTimes(data), nil
}

func isLargeFile(member *TreeMember) bool { return member.Size > wire.MaxPackedFileSize }

// isStreamedFile reports whether member is too large even for a block of its own.
func isStreamedFile(member *TreeMember) bool { return member.Size > wire.MaxTreeReadFileSize }

// divideMembers returns blocks of small members, and each large file alone. The paths determine most boundaries, so the
// nodes can serve a new version from the blocks of the previous one.
func divideMembers(members []TreeMember) (blocks [][]TreeMember) {
	count := 0
	isBoundary := func(member *TreeMember) bool {
		if count++; count <= minBlockFileCount || crc32.ChecksumIEEE([]byte(member.Path))%blockBoundaryInterval != 0 {
			return false
		}
		count = 1
		return true
	}
	getSize := func(member *TreeMember) int64 {
		if isLargeFile(member) {
			return maxBlockSize + 1
		}
		return member.Size
	}
	for _, run := range divideRuns(members, isBoundary) {
		blocks = append(blocks, divideBySize(run, maxBlockFileCount, maxBlockSize, getSize)...)
	}
	return blocks
}

// readFiles is readBlock for members, which are one block.
func (t *Tree) readFiles(ctx context.Context, members []TreeMember, buffer []byte) ([][]byte, error) {
	items := make([]blockItem, 0, len(members))
	for _, member := range members {
		if member.Size > 0 {
			items = append(items, blockItem{
				tree.Content{Fingerprint: member.Fingerprint, Size: member.Size},
				wire.TreeSelection{FirstIndex: member.Index, EntryCount: 1},
			})
		}
	}
	nonempty, err := t.readBlock(ctx, items, buffer)
	if err != nil {
		return nil, wrapError("read", t.Path, fmt.Errorf("%d members from %q: %w", len(members), members[0].Path, err))
	}
	contents := make([][]byte, len(members))
	for index := range members {
		if members[index].Size > 0 {
			contents[index], nonempty = nonempty[0], nonempty[1:]
		}
	}
	return contents, nil
}

// fetchBlock downloads block. The result, which may be called once, visits its members or streams its file.
func (t *Tree) fetchBlock(ctx context.Context, block []TreeMember) (visitBlock func(TreeVisitor) error, _ error) {
	if isStreamedFile(&block[0]) {
		return func(visit TreeVisitor) error {
			reader, err := t.OpenFile(ctx, block[0])
			if err != nil {
				return err
			}
			defer reader.Close()
			return visit(&block[0], reader)
		}, nil
	}
	size := int64(decoderSlack)
	for index := range block {
		size += block[index].Size
	}
	buffer := newBodyBuffer(size)
	contents, err := t.readFiles(ctx, block, buffer.AvailableBuffer())
	return func(visit TreeVisitor) error {
		defer buffer.release()
		for index := range block {
			if err := visit(&block[index], bytes.NewReader(contents[index])); err != nil {
				return err
			}
		}
		return nil
	}, err
}

// ReadMembers reads members in parallel, with many files in a request. They should be in the order of their Index. It
// calls readBlock concurrently for runs of them, and readBlock must call visitAll once to receive its run in order.
func (t *Tree) ReadMembers(
	ctx context.Context, members []TreeMember, readBlock func(visitAll func(TreeVisitor) error) error,
) error {
	blocks := divideMembers(members)
	// A large file would otherwise be the last to finish.
	slices.SortStableFunc(blocks, func(a, b []TreeMember) int {
		return cmp.Compare(max(b[0].Size, wire.MaxPackedFileSize), max(a[0].Size, wire.MaxPackedFileSize))
	})
	return runParallel(ctx, t.options.Parallelism, blocks, func(ctx context.Context, block []TreeMember) error {
		visitAll, err := t.fetchBlock(ctx, block)
		if err != nil {
			return err
		}
		return readBlock(visitAll)
	})
}

// WriteTar writes members as a tar stream. They are the result of ListPart, or a selection that begins with its first.
// After an error the stream ends within a member, so that tar fails too.
func (t *Tree) WriteTar(ctx context.Context, output io.Writer, members []TreeMember) error {
	times, err := t.ReadTimes(ctx)
	if err != nil {
		return err
	}
	archive, buffer := tar.NewWriter(output), make([]byte, blockSize)
	err = t.visitInOrder(ctx, members, func(member *TreeMember, content io.Reader) error {
		var modified time.Time
		if times != nil {
			modified = times[member.Index]
		}
		if err := archive.WriteHeader(member.BuildTarHeader(members[0].Path, modified)); err != nil {
			return err
		}
		_, err := io.CopyBuffer(archive, content, buffer)
		return err
	})
	if err == nil {
		return archive.Close()
	}
	if archive.Flush() == nil { // tar takes a stream that ends between two members for a complete one.
		_ = archive.WriteHeader(&tar.Header{Name: "./.dedupvol-incomplete", Size: 1})
	}
	return err
}

// visitInOrder calls visit for one of members at a time, while it downloads the next blocks.
func (t *Tree) visitInOrder(ctx context.Context, members []TreeMember, visit TreeVisitor) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(t.options.Parallelism)
	previousDone := make(chan struct{})
	close(previousDone)
	for _, block := range divideMembers(members) {
		turn, done := previousDone, make(chan struct{})
		previousDone = done
		workers.Go(func() error {
			visitAll, err := t.fetchBlock(ctx, block)
			if err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-turn:
			}
			if err = visitAll(visit); err == nil {
				close(done)
			}
			return err
		})
	}
	return workers.Wait()
}
