// Package reapi serves the cache part of the Remote Execution API v2, which Bazel and moon use.
//
// An instance name is a prefix. A blob is the file INSTANCE/cas/HASH, and an action result INSTANCE/ac/HASH, as in
// Bazel's HTTP protocol. Other front ends can write any bytes to those paths, so a link counts as a blob only if it has
// the digest's hash and size.
package reapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	// maxMessageSize is also the default limit of gRPC clients.
	maxMessageSize = 4 << 20
	// maxBatchSize bounds the contents of a batch. It leaves space in a message for 10,000 digests.
	maxBatchSize = 3 << 20

	byteStreamService = "/google.bytestream.ByteStream/"
)

// method is one RPC.
type method struct {
	// operation is the label in metrics and logs.
	operation string
	isWrite   bool
	// isTransfer means that a client makes one call for each blob.
	isTransfer bool
	// isClientStream means that the request has any number of messages.
	isClientStream bool
	serve          func(*call, context.Context) error
}

var methods = map[string]method{
	remote.Capabilities_GetCapabilities_FullMethodName: {
		operation: "get_capabilities", serve: adaptUnary((*call).getCapabilities),
	},
	remote.ActionCache_GetActionResult_FullMethodName: {
		operation: "get_action_result", serve: adaptUnary((*call).getActionResult),
	},
	remote.ActionCache_UpdateActionResult_FullMethodName: {
		operation: "update_action_result", isWrite: true, serve: adaptUnary((*call).updateActionResult),
	},
	remote.ContentAddressableStorage_FindMissingBlobs_FullMethodName: {
		operation: "find_missing_blobs", serve: adaptUnary((*call).findMissingBlobs),
	},
	remote.ContentAddressableStorage_BatchUpdateBlobs_FullMethodName: {
		operation: "batch_update_blobs", isWrite: true, serve: adaptUnary((*call).updateBlobs),
	},
	remote.ContentAddressableStorage_BatchReadBlobs_FullMethodName: {
		operation: "batch_read_blobs", serve: adaptUnary((*call).readBlobs),
	},
	remote.ContentAddressableStorage_GetTree_FullMethodName: {
		operation: "get_tree", serve: adaptServerStream((*call).sendTree),
	},
	byteStreamService + "Read": {
		operation: "read", isTransfer: true, serve: adaptServerStream((*call).sendBlob),
	},
	byteStreamService + "Write": {
		operation: "write", isWrite: true, isTransfer: true, isClientStream: true, serve: (*call).receiveBlob,
	},
	byteStreamService + "QueryWriteStatus": {operation: "query_write_status", serve: adaptUnary((*call).queryWriteStatus)},
}

// IsCall reports whether r is a gRPC call. An S3 request may have the same content type, but a POST of S3 has a query.
func IsCall(r *http.Request) bool {
	return r.ProtoMajor == 2 && r.Method == http.MethodPost && r.URL.RawQuery == "" &&
		strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc")
}

type handler struct {
	gate     *access.Gate
	server   *grpc.Server
	refusals *refusalQueue
}

type callKey struct{}

// NewHandler returns the handler of the requests for which IsCall is true.
func NewHandler(gate *access.Gate) http.Handler {
	// The generated stubs would decode a request before its memory could be reserved, so the server has none.
	dispatchCall := func(_ any, stream grpc.ServerStream) error {
		return stream.Context().Value(callKey{}).(*call).run(stream)
	}
	return handler{gate: gate, refusals: newRefusalQueue(), server: grpc.NewServer(
		grpc.UnknownServiceHandler(dispatchCall), grpc.ForceServerCodecV2(codec{}), grpc.MaxRecvMsgSize(maxMessageSize),
	)}
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	selected, isKnown := methods[r.URL.Path]
	current := &call{method: selected, response: w}
	request := r.WithContext(context.WithValue(r.Context(), callKey{}, current))
	request.Body = http.NoBody

	admission.SetUnreadBytes(r.Context(), api.HTTP2WindowSize)
	if current.session, current.err = api.Authenticate(r, h.gate); current.err == nil && !isKnown {
		current.err = status.Error(codes.Unimplemented,
			fmt.Sprintf("method %.200q is not part of the cache services of the Remote Execution API", r.URL.Path))
	}
	if current.err == nil {
		current.body = newMeteredBody(w, r, selected.isClientStream)
		request.Body = current.body
	} else {
		_ = r.Body.Close() // The window would fill before the status is sent.
	}
	isTransfer := selected.isTransfer && (current.err == nil || errors.Is(current.err, core.ErrOverloaded))
	if isTransfer {
		h.refusals.beginTransfer()
	}
	h.server.ServeHTTP(&bufferedResponse{ResponseWriter: w}, request)
	current.finish()
	if isTransfer { // The status is sent only when this function returns.
		_ = r.Body.Close() // It never fails in HTTP/2.
		admission.FinishRequest(r.Context())
		h.refusals.endTransfer(r.Context(), errors.Is(current.err, core.ErrOverloaded))
	}
}

// bufferedResponse does not flush. No client of these methods waits for one message before it lets the server send the
// next, so the headers, a small message and the trailers can share their writes to the socket.
type bufferedResponse struct {
	http.ResponseWriter
	hasHeaders bool
}

// Flush makes the headers that grpc-go sets afterwards trailers.
func (b *bufferedResponse) Flush() { b.WriteHeader(http.StatusOK) }

func (b *bufferedResponse) WriteHeader(code int) {
	if !b.hasHeaders {
		b.hasHeaders = true
		b.Header()["Content-Length"] = nil
		b.ResponseWriter.WriteHeader(code)
	}
}

func (b *bufferedResponse) Write(data []byte) (int, error) {
	b.Flush()
	return b.ResponseWriter.Write(data)
}
