package native

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

var packedFormat = batchFormat{
	maxWriteCount: wire.MaxPackedItems, parseWrite: parsePackedWrite, writeResults: writePackedResults,
}

// decodeItem decodes the first item of body, and refuses one that has more than maxFieldCount fields.
func decodeItem(body []byte, item msgp.Unmarshaler, maxFieldCount uint32) (remainder []byte, _ error) {
	if fieldCount, _, err := msgp.ReadArrayHeaderBytes(body); err == nil && fieldCount > maxFieldCount {
		return nil, fmt.Errorf("the array has %d fields, expected at most %d", fieldCount, maxFieldCount)
	}
	return item.UnmarshalMsg(body)
}

func parsePackedWrite(body []byte, request *writeRequest) (remainder []byte, isFound bool, err error) {
	if len(body) == 0 {
		return nil, false, nil
	}
	var packed wire.PackedWrite
	if remainder, err = decodeItem(body, &packed, wire.PackedWriteFieldCount); err != nil {
		return nil, true, err
	}
	request.Operation = wire.Operation{
		Kind: packed.Kind, Path: packed.Path, SHA256: packed.SHA256, Source: packed.Source,
		ContentType: packed.ContentType, Metadata: packed.Metadata,
	}
	request.data, request.restored = packed.Data, restoredAttributes{packed.RestoredTime, packed.RestoredHeaders}
	request.precondition = api.ParseConditions(listNonEmpty(packed.IfMatch), listNonEmpty(packed.IfNoneMatch))
	if request.proof = packed.Proof; packed.Size != 0 {
		request.Size = new(packed.Size)
	}
	switch dataSize := int64(len(packed.Data)); {
	case packed.Kind == wire.Put && packed.Size != 0 && packed.Size != dataSize:
		err = fmt.Errorf("size is %d, but data has %d bytes", packed.Size, dataSize)
	case packed.Kind != wire.Put && dataSize > 0:
		err = fmt.Errorf("op %.40q takes no data", packed.Kind)
	}
	return remainder, true, cmp.Or(validateKind(packed.Kind), err)
}

func listNonEmpty(value string) []string {
	if value == "" {
		return nil
	}
	return []string{value}
}

func writePackedResults(w http.ResponseWriter, writes []*access.Write) {
	w.Header().Set("Content-Type", wire.PackedContentType)
	output := msgp.NewWriterSize(w, jsonFlushSize)
	var result wire.PackedResult
	for _, write := range writes {
		result = newPackedResult(getStatus(write))
		if result.Status == http.StatusCreated {
			describeContent(&result, &write.File)
			result.Deduplicated = write.Deduplicated
			if write.GetKind() == wire.Copy {
				describeAttributes(&result, write.File.Attributes)
			}
		}
		if err := result.EncodeMsg(output); err != nil {
			api.RecordError(w, err)
			return
		}
	}
	if err := output.Flush(); err != nil {
		api.RecordError(w, err)
	}
}

func newPackedResult(status int, failure api.ErrorBody) wire.PackedResult {
	return wire.PackedResult{Status: status, Code: failure.Code, Message: failure.Message}
}

func describeContent(result *wire.PackedResult, file *core.File) {
	result.SHA256, result.Size, result.Modified = file.Fingerprint.String(), file.GetTotalSize(), int64(file.Modified)
}

func describeAttributes(result *wire.PackedResult, attributes core.Attributes) {
	result.ContentType = decodeHeaderValue(attributes.ContentType)
	result.Metadata, result.Headers = extractUserMetadata(attributes), extractStoredHeaders(attributes)
}
