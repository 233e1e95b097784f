package native

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

var errBatchTooLarge = fmt.Errorf("%w: a batch holds at most %d operations and %d bytes",
	core.ErrTooLarge, wire.MaxBatchOperations, wire.MaxBatchBytes)

var batchLimit = api.BodyLimit{MaxSize: wire.MaxBatchBytes, ErrTooLarge: errBatchTooLarge, MemoryFactor: 1}

const (
	// runningOperationCost estimates the memory of an operation in progress, which is mostly stacks.
	runningOperationCost = 16 << 10
	// minBatchConcurrency operations run at once if there is no optional memory for all of them.
	minBatchConcurrency = 8
	// lineMemoryFactor covers the decoded line of an operation, and its result.
	lineMemoryFactor = 4
)

// batchResult has the status and the body that the operation would get as a request of its own.
type batchResult struct {
	Status int `json:"status"`
	*saveBody
	*api.ErrorBody
}

// serveBatch parses the whole request before it applies anything, so that a 4xx changes nothing.
// The operations then run concurrently, which lets them share log writes and fsyncs.
func (h handler) serveBatch(w http.ResponseWriter, r *http.Request) error {
	api.RecordOperation(w, "batch")
	idempotency, err := parseIdempotency(r.Header)
	if err != nil {
		return err
	}
	if r.Header["If-Match"] != nil || r.Header["If-None-Match"] != nil {
		return fmt.Errorf("%w: a batch takes no If-Match or If-None-Match", core.ErrInvalid)
	}
	body, err := api.ReadBody(r.Context(), api.WrapBufferedBody(w, r), r.ContentLength, batchLimit)
	if err != nil {
		return err
	}
	requests, err := parseBatch(body)
	if err != nil {
		return err
	}
	order, err := planBatchOrder(requests)
	if err != nil {
		return err
	}
	concurrency, err := reserveOperations(r.Context(), len(body), requests)
	if err != nil {
		return err
	}
	results, failures := make([]batchResult, len(requests)), make([]error, len(requests))
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, stage := range order.stages {
		for _, index := range stage {
			failures[index] = order.checkPredecessors(index, func(index int) error { return failures[index] })
			if failures[index] != nil {
				continue
			}
			requests[index].idempotency = idempotency
			group.Go(func() error {
				results[index].saveBody, failures[index] = h.applyWrite(r.Context(), requests[index])
				return nil
			})
		}
		_ = group.Wait() // The errors are in failures.
	}
	for index, err := range failures {
		switch result := &results[index]; {
		case err != nil:
			api.RecordError(w, err)
			class := api.ClassifyError(err)
			result.Status, result.ErrorBody = class.Status, &api.ErrorBody{Code: class.Code, Message: err.Error()}
		case result.saveBody == nil:
			result.Status = http.StatusNoContent
		default:
			result.Status = http.StatusCreated
		}
	}
	response := startJSONObject(w)
	response.writeArray("results", len(results), func(index int) any { return &results[index] })
	response.finishObject()
	return nil
}

// reserveOperations reserves the memory to run requests, and returns how many may run at once.
func reserveOperations(ctx context.Context, bodySize int, requests []*writeRequest) (concurrency int, err error) {
	lineBytes := int64(bodySize)
	for _, request := range requests {
		if request.Kind == wire.Put {
			lineBytes -= *request.Size
		}
	}
	memory := admission.NewReservation(ctx)
	concurrency = min(len(requests), minBatchConcurrency)
	err = memory.GrowDecoded(ctx, lineMemoryFactor*lineBytes+int64(concurrency)*runningOperationCost, int64(bodySize))
	if err == nil && memory.TryGrow(int64(len(requests)-concurrency)*runningOperationCost) {
		concurrency = len(requests)
	}
	return concurrency, err
}

// parseBatch decodes a batch body. White space between operations is ignored.
func parseBatch(body []byte) ([]*writeRequest, error) {
	var requests []*writeRequest
	for {
		if body = bytes.TrimLeft(body, " \t\r\n"); len(body) == 0 {
			return requests, nil
		}
		if len(requests) == wire.MaxBatchOperations {
			return nil, errBatchTooLarge
		}
		request, remainder, err := parseOperation(body)
		if err != nil {
			return nil, fmt.Errorf("%w: operation %d: %w", core.ErrInvalid, len(requests)+1, err)
		}
		requests, body = append(requests, request), remainder
	}
}

func parseOperation(body []byte) (request *writeRequest, remainder []byte, err error) {
	line, remainder, _ := bytes.Cut(body, []byte("\n"))
	if !utf8.Valid(line) { // The JSON decoder would substitute U+FFFD, and so name another path.
		return nil, nil, errors.New("line is not valid UTF-8")
	}
	if hasUnpairedSurrogate(line) { // Likewise. Python encodes a file name that is not UTF-8 this way.
		return nil, nil, errors.New("line has an escape of an unpaired UTF-16 surrogate")
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	request = &writeRequest{}
	switch err := decoder.Decode(&request.Operation); {
	case err != nil:
		return nil, nil, err
	case len(bytes.TrimSpace(line[decoder.InputOffset():])) > 0:
		return nil, nil, errors.New("line has data after its JSON object")
	case requiredGrants[request.Kind] == 0:
		return nil, nil, fmt.Errorf("op %.40q is not one of put, link, copy, delete", request.Kind)
	case request.Kind != wire.Put:
		return request, remainder, nil
	case request.Size == nil || *request.Size < 0 || *request.Size > int64(len(remainder)):
		return nil, nil, fmt.Errorf("put needs a size of at most the %d remaining bytes", len(remainder))
	}
	request.body = bytes.NewReader(remainder[:*request.Size])
	return request, remainder[*request.Size:], nil
}

// escapePattern matches a JSON escape or a surrogate pair, and captures an unpaired surrogate.
var escapePattern = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f])|.)`)

func hasUnpairedSurrogate(line []byte) bool {
	for bytes.Contains(line, []byte(`\u`)) {
		match := escapePattern.FindSubmatchIndex(line)
		if match[2] >= 0 {
			return true
		}
		line = line[match[1]:]
	}
	return false
}
