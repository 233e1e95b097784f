package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"syscall"

	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

var methodsByKind = map[history.Kind]string{
	history.Put: http.MethodPut, history.Get: http.MethodGet, history.Delete: http.MethodDelete,
}

type httpDriver struct{ endpoints []testcluster.Endpoint }

// NewHTTPDriver sends each operation once to the native API of a random endpoint, as curl does.
func NewHTTPDriver(endpoints ...testcluster.Endpoint) Driver { return httpDriver{endpoints} }

func (httpDriver) getName() string           { return "http" }
func (httpDriver) adaptOperation(*Operation) {}

func (d httpDriver) sendOperation(ctx context.Context, operation Operation) reply {
	endpoint, headers, content := chooseEndpoint(d.endpoints), listHeaders(operation), operation.Content.Generate()
	if operation.Kind == history.Put && operation.Variant == VariantDigestFirst {
		_, err := endpoint.PutDigestFirst(ctx, operation.Path, testcluster.HashContent(content), content, headers...)
		return newReply(testcluster.Response{}, err)
	}
	if operation.Kind == history.Put && operation.Variant == VariantExpectContinue {
		headers = append(headers, "Expect", "100-continue",
			testcluster.ChecksumHeader, testcluster.HashContent(content).String())
	}
	return newReply(endpoint.Call(ctx, methodsByKind[operation.Kind], "/v1/files/"+operation.Path,
		bytes.NewReader(content), headers...))
}

// listHeaders returns the headers that the native API and S3 share.
func listHeaders(operation Operation) (headers []string) {
	if operation.Kind == history.Get && operation.Variant == variantPartial {
		headers = append(headers, "Range", fmt.Sprint("bytes=-", suffixLength))
	}
	if operation.Value.Tag != "" {
		headers = append(headers, tagHeader, operation.Value.Tag)
	}
	if operation.IfAbsent {
		headers = append(headers, "If-None-Match", "*")
	}
	if operation.IfMatch != "" {
		headers = append(headers, "If-Match", strconv.Quote(operation.IfMatch))
	}
	return headers
}

func newReply(response testcluster.Response, err error) reply {
	return reply{outcome: classifyError(err), err: err, tag: response.Header.Get(tagHeader), body: response.Body}
}

// classifyError holds the server to its word: 4xx, 507 and the code "unavailable" changed nothing.
func classifyError(err error) history.Outcome {
	failure, isResponse := errors.AsType[*testcluster.StatusError](err)
	switch {
	case err == nil:
		return history.Succeeded
	case errors.Is(err, syscall.ECONNREFUSED):
		return history.Refused
	case !isResponse:
		return history.Unknown
	case failure.Status == http.StatusNotFound:
		return history.NotFound
	case failure.Status == http.StatusPreconditionFailed:
		return history.PreconditionFailed
	case failure.Status < http.StatusInternalServerError, failure.Status == http.StatusInsufficientStorage,
		bytes.Contains(failure.Body, []byte(`"code":"unavailable"`)):
		return history.Refused
	}
	return history.Unknown
}
