package native

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// maxLineLength bounds the memory that a line is decoded to before its reservation. It allows for two paths and the
// attributes, with an escape of 6 bytes for each of their bytes.
const maxLineLength = 64 << 10

var jsonFormat = batchFormat{
	maxWriteCount: wire.MaxBatchOperations, parseWrite: parseJSONWrite, writeResults: writeJSONResults,
}

// jsonResult has the status and the body that the operation would get as a request of its own.
type jsonResult struct {
	Status int `json:"status"`
	*saveBody
	*api.ErrorBody
}

func writeJSONResults(w http.ResponseWriter, writes []*access.Write) {
	response := startJSONObject(w)
	response.writeArray("results", len(writes), func(index int) any {
		write := writes[index]
		status, failure := getStatus(write)
		result := jsonResult{Status: status}
		if write.Err != nil {
			result.ErrorBody = &failure
		} else if write.GetKind() != wire.Delete {
			result.saveBody = newSaveBody(&write.SaveResult)
		}
		return &result
	})
	response.finishObject()
}

// parseJSONWrite ignores white space before the line.
func parseJSONWrite(body []byte, request *writeRequest) (remainder []byte, isFound bool, err error) {
	if body = bytes.TrimLeft(body, " \t\r\n"); len(body) == 0 {
		return nil, false, nil
	}
	line, remainder, _ := bytes.Cut(body, []byte("\n"))
	if err := decodeLine(line, &request.Operation); err != nil || request.Kind != wire.Put {
		return remainder, true, err
	}
	if request.Size == nil || *request.Size < 0 || *request.Size > int64(len(remainder)) {
		return nil, true, fmt.Errorf("put needs a size of at most the %d remaining bytes", len(remainder))
	}
	request.data = remainder[:*request.Size]
	return remainder[*request.Size:], true, nil
}

func decodeLine(line []byte, operation *wire.Operation) error {
	if line = bytes.TrimRight(line, " \t\r"); len(line) > maxLineLength {
		return fmt.Errorf("line has %d bytes, the limit is %d", len(line), maxLineLength)
	}
	if err := decodeStrictJSON(line, operation); err != nil {
		return err
	}
	return validateKind(operation.Kind)
}

// decodeStrictJSON accepts one object that has only the fields of value.
func decodeStrictJSON(line []byte, value any) error {
	if !utf8.Valid(line) { // The JSON decoder would substitute U+FFFD, and so name another path.
		return errors.New("line is not valid UTF-8")
	}
	if hasUnpairedSurrogate(line) { // Likewise. Python encodes a file name that is not UTF-8 this way.
		return errors.New("line has an escape of an unpaired UTF-16 surrogate")
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if len(bytes.TrimSpace(line[decoder.InputOffset():])) > 0 {
		return errors.New("line has data after its JSON object")
	}
	return nil
}

func validateKind(kind string) error {
	if !access.IsWriteKind(kind) {
		return fmt.Errorf("op %.40q is not one of put, link, try-link, copy, delete", kind)
	}
	return nil
}

// escapePattern matches a JSON escape or a surrogate pair, and captures an unpaired surrogate.
var escapePattern = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f])|.)`)

func hasUnpairedSurrogate(line []byte) bool {
	isUnpaired := func(match []int) bool { return match[2] >= 0 }
	return bytes.Contains(line, []byte(`\u`)) &&
		slices.ContainsFunc(escapePattern.FindAllSubmatchIndex(line, -1), isUnpaired)
}
