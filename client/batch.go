package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"syscall"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

const (
	// MaxBatchLength is the number of files that one request carries.
	MaxBatchLength = wire.MaxPackedItems
	// MaxBatchFileSize is the size up to which a file belongs in a batch.
	MaxBatchFileSize = wire.MaxPackedFileSize

	// fullBatchSize leaves space in one request for a further file.
	fullBatchSize = wire.MaxBatchBytes / 2
	// maxLoadedSize lets a file grow after its caller has found it small enough.
	maxLoadedSize = 3 * MaxBatchFileSize
)

// Batch collects writes to distinct paths. Each succeeds or fails by itself, in any order, except that a copy and
// the write of its source run in the order of the batch, and the second only if the first has succeeded. The zero
// value is an empty batch.
type Batch struct {
	writes []batchWrite
	// encodedSize is an upper bound for a request that has all writes, and contentSize the part of it that is content.
	encodedSize, contentSize int64
	hasCopy                  bool
}

// batchWrite is a write in its wire format. The Data of a put is missing if localName is set, and its Proof is
// unmasked.
type batchWrite struct {
	wire.PackedWrite
	localName string
	// headers is the decoded form of RestoredHeaders.
	headers map[string]string
	// isHashDeclared means that SHA256 comes from the caller, and so applies to whatever bytes are sent.
	isHashDeclared bool
	// hasOtherHash means that the content differs from the declared hash, and so must not be saved by that.
	hasOtherHash bool
}

// BatchResult is the outcome of one write. A delete has no SaveResult.
type BatchResult struct {
	SaveResult
	Err error
}

// Put is PutBytes with only a content type and metadata.
func (b *Batch) Put(path string, data []byte, contentType string, metadata map[string]string) {
	b.PutBytes(path, data, &WriteOptions{ContentType: contentType, Metadata: metadata})
}

// PutBytes adds a save of a copy of data, which should be at most MaxBatchFileSize bytes.
func (b *Batch) PutBytes(path string, data []byte, options *WriteOptions) {
	write := newBatchWrite(wire.Put, path, options)
	write.setContent(bytes.Clone(data))
	b.addWrite(&write)
}

// PutFile adds a save of the local file name, which should be at most MaxBatchFileSize bytes. It hashes the file now,
// and keeps no content in memory. ApplyBatch reads the file again if it needs the bytes, and saves what it finds then.
func (b *Batch) PutFile(path, name string, options *WriteOptions) error {
	write := newBatchWrite(wire.Put, path, options)
	buffer := newBodyBuffer(MaxBatchFileSize)
	defer buffer.release()
	if err := readLocalFile(name, &buffer.Buffer); err != nil {
		return wrapError(wire.Put, path, err)
	}
	write.setContent(buffer.Bytes())
	write.Data, write.localName = nil, name
	b.addWrite(&write)
	return nil
}

// Link adds a save of stored content by its hexadecimal SHA-256. A miss is ErrContentMissing.
func (b *Batch) Link(path, sha256 string, options *WriteOptions) {
	write := newBatchWrite(wire.Link, path, options)
	write.SHA256 = sha256
	b.addWrite(&write)
}

// Copy adds a copy of source to path.
func (b *Batch) Copy(source, path string) { b.CopyWithOptions(source, path, nil) }

// CopyWithOptions is Copy with the options of Client.Copy.
func (b *Batch) CopyWithOptions(source, path string, options *WriteOptions) {
	write := newBatchWrite(wire.Copy, path, options)
	write.Source, write.SHA256, write.isHashDeclared = source, "", false
	b.hasCopy = true
	b.addWrite(&write)
}

// Delete adds the removal of path.
func (b *Batch) Delete(path string) {
	b.addWrite(&batchWrite{PackedWrite: wire.PackedWrite{Kind: wire.Delete, Path: path}})
}

// IsFull reports whether the batch should be applied before another write is added. A batch without a Copy may
// nevertheless grow further, because ApplyBatch can divide it.
func (b *Batch) IsFull() bool {
	return len(b.writes) >= MaxBatchLength || b.encodedSize >= fullBatchSize
}

func (b *Batch) addWrite(write *batchWrite) {
	b.writes = append(b.writes, *write)
	b.encodedSize += write.estimateSize()
	b.contentSize += write.Size
}

func newBatchWrite(kind, path string, options *WriteOptions) batchWrite {
	write := batchWrite{PackedWrite: wire.PackedWrite{Kind: kind, Path: path}}
	if options == nil {
		return write
	}
	write.ContentType, write.IfMatch, write.IfNoneMatch = options.ContentType, options.IfMatch, options.IfNoneMatch
	write.RestoredTime, write.RestoredHeaders = formatRestoredAttributes(options)
	write.SHA256, write.isHashDeclared = options.SHA256, options.SHA256 != ""
	write.headers = maps.Clone(options.Headers)
	if len(options.Metadata) > 0 {
		write.Metadata = make(map[string]string, len(options.Metadata))
		for name, value := range options.Metadata {
			write.Metadata[strings.ToLower(name)] = value
		}
	}
	return write
}

func (w *batchWrite) setContent(data []byte) {
	computed := hashBytes(data)
	if w.Data, w.Size, w.Proof = data, int64(len(data)), computed.proof; !w.isHashDeclared {
		w.SHA256 = computed.sha256
	}
	w.hasOtherHash = !strings.EqualFold(w.SHA256, computed.sha256)
}

// estimateSize returns an upper bound for the encoding of the write with its content.
func (w *batchWrite) estimateSize() int64 { return int64(w.Msgsize()-len(w.Data)) + w.Size }

func formatSHA256(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

// readLocalFile replaces the content of buffer.
func readLocalFile(name string, buffer *bytes.Buffer) error {
	// O_NONBLOCK has no effect on a regular file, but without it package os makes four fcntl calls.
	file, err := os.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	buffer.Reset()
	size, err := buffer.ReadFrom(io.LimitReader(file, maxLoadedSize+1))
	if size > maxLoadedSize {
		err = fmt.Errorf("%q has more than %d bytes, which is too large for a batch", name, maxLoadedSize)
	}
	return errors.Join(err, file.Close())
}
