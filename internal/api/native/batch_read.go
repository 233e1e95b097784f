package native

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

// resultBufferSize lets dozens of small files share one write to the socket.
const resultBufferSize = 128 << 10

var (
	resultWriters = sync.Pool{New: func() any { return msgp.NewWriterSize(nil, resultBufferSize) }}

	errFileTooLarge = fmt.Errorf("%w: a batch returns files of at most %d bytes; use GET",
		core.ErrTooLarge, wire.MaxPackedFileSize)
)

// batchRead is one item of a batch read. err replaces path if its condition is invalid.
type batchRead struct {
	path core.Path
	// known, if nonzero, is a content that the client has.
	known core.Fingerprint
	err   error
}

// serveBatchRead streams the results. A file is verified before its result starts, so its failure aborts nothing.
func (h handler) serveBatchRead(w http.ResponseWriter, r *http.Request) error {
	api.RecordOperation(w, "batch_read")
	reads, err := h.prepareReads(w, r)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", wire.PackedContentType)
	output := resultWriters.Get().(*msgp.Writer)
	defer resultWriters.Put(output)
	defer output.Reset(nil)
	output.Reset(w)

	request := volume.GetAllRequest{
		Paths: batching.Map(reads, func(read batchRead) core.Path { return read.path }), AcceptsZstd: true,
		IsSkipped: func(index int, file core.File) bool {
			return file.Fingerprint == reads[index].known || file.Size > wire.MaxPackedFileSize
		},
	}
	for index, outcome := range h.session.GetAll(r.Context(), request) {
		result, failure := buildReadResult(&reads[index], &outcome)
		if failure != nil {
			recordItemError(w, failure)
			result = newPackedResult(describeError(failure))
		}
		if err = result.EncodeMsg(output); err != nil {
			break
		}
	}
	if err == nil {
		err = output.Flush()
	}
	if err != nil {
		api.RecordError(w, err)
	}
	return nil
}

func (h handler) prepareReads(w http.ResponseWriter, r *http.Request) (reads []batchRead, _ error) {
	limit := newBatchLimit(wire.MaxPackedItems)
	body, err := readBatchBody(w, r, limit)
	if err != nil {
		return nil, err
	}
	bodySize := int64(len(body))
	for item := new(wire.PackedRead); len(body) > 0; {
		if len(reads) == wire.MaxPackedItems {
			return nil, limit.ErrTooLarge
		}
		*item = wire.PackedRead{}
		if body, err = decodeItem(body, item, wire.PackedReadFieldCount); err != nil {
			return nil, fmt.Errorf("%w: operation %d: %.300w", core.ErrInvalid, len(reads)+1, err)
		}
		read := batchRead{path: core.Path(item.Path)}
		if item.IfNoneMatch != "" {
			if read.known, err = core.ParseFingerprint(item.IfNoneMatch); err != nil {
				_, pathErr := h.session.AuthorizePath(auth.Read, item.Path)
				read = batchRead{err: cmp.Or(pathErr, err)} // The session reads nothing for an empty path.
			}
		}
		reads = append(reads, read)
	}
	memory := admission.NewReservation(r.Context())
	byteCount := resultBufferSize + access.TextMemoryFactor*bodySize + access.BatchItemCost*int64(len(reads))
	return reads, memory.GrowDecoded(r.Context(), byteCount, bodySize)
}

func buildReadResult(read *batchRead, outcome *volume.ReadOutcome) (result wire.PackedResult, err error) {
	switch {
	case outcome.Err != nil:
		return result, cmp.Or(read.err, outcome.Err)
	case outcome.File.Fingerprint == read.known:
		result.Status = http.StatusNotModified
	case outcome.File.Size > wire.MaxPackedFileSize:
		return newPackedResult(describeError(errFileTooLarge)), nil
	case outcome.Body != nil:
		result.Status, result.Data = http.StatusOK, make([]byte, outcome.File.Size)
		_, err = io.ReadFull(outcome.Body, result.Data)
	default:
		result.Status, result.Data, result.IsZstd = http.StatusOK, outcome.Data, outcome.IsZstd
	}
	describeContent(&result, &outcome.File)
	describeAttributes(&result, outcome.File.Attributes)
	return result, err
}
