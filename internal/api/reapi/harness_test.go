package reapi_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/api/reapi"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/reapitest"
)

const (
	instanceName = "team/cache"
	// largeSize is above the size up to which an upload is buffered.
	largeSize = 3<<20 + 17
)

var (
	computeDigest = reapitest.ComputeDigest
	splitUpload   = reapitest.SplitUpload
)

// harness serves the API on each node of a cluster.
type harness struct {
	*nodetest.Cluster
	t          *testing.T
	urls       []string
	registries []*prometheus.Registry
}

func startHarness(t *testing.T, options ...nodetest.Option) *harness {
	t.Parallel()
	h := &harness{Cluster: nodetest.Start(t, 3, options...), t: t}
	for _, node := range h.Nodes {
		registry := prometheus.NewRegistry()
		server := httptest.NewUnstartedServer(gateway.New(gateway.Config{
			REAPI: reapi.NewHandler(access.NewGate(node.Volume, node.Mirror)), Registry: registry,
			Logger: slog.New(slog.DiscardHandler),
		}))
		server.Config.Protocols = &http.Protocols{}
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Config.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerConnection: 250 << 20}
		server.Start()
		t.Cleanup(server.Close)
		h.urls, h.registries = append(h.urls, server.URL), append(h.registries, registry)
	}
	return h
}

// client calls one node with one token.
type client struct {
	*reapitest.Client
	t   *testing.T
	ctx context.Context
}

// newClient returns a client of instanceName, with a token that has grants there.
func (h *harness) newClient(nodeIndex int, grants auth.Grant) *client {
	return h.newClientOf(nodeIndex, instanceName, grants)
}

func (h *harness) newClientOf(nodeIndex int, instance string, grants auth.Grant) *client {
	token := h.CreateToken(grants, core.Path(instance+"/"))
	return h.connect(nodeIndex, token.ID+"."+token.Secret, instance)
}

func (h *harness) connect(nodeIndex int, token, instance string) *client {
	connected, err := reapitest.NewClient(h.urls[nodeIndex], token, instance)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { require.NoError(h.t, connected.Close()) })
	return &client{Client: connected, t: h.t, ctx: h.t.Context()}
}

// putFile saves data as another front end would.
func (h *harness) putFile(path core.Path, data []byte) {
	_, err := h.Nodes[0].Volume.Put(h.t.Context(), volume.PutRequest{
		Target: volume.Target{Path: path}, Body: bytes.NewReader(data), Size: int64(len(data)),
	})
	require.NoError(h.t, err)
}

func (h *harness) deleteBlob(data []byte) {
	require.NoError(h.t, h.Nodes[0].Volume.Delete(h.t.Context(), volume.DeleteRequest{Path: getBlobPath(data)}))
}

// sumMetric adds the series of name that have labelValues, on all nodes.
func (h *harness) sumMetric(name string, labelValues ...string) (sum float64) {
	for _, registry := range h.registries {
		families, err := registry.Gather()
		require.NoError(h.t, err)
		for _, family := range families {
			for _, series := range family.GetMetric() {
				matchCount := 0
				for _, label := range series.GetLabel() {
					if slices.Contains(labelValues, label.GetValue()) {
						matchCount++
					}
				}
				if family.GetName() == "dedupvol_http_"+name && matchCount == len(labelValues) {
					sum += series.GetCounter().GetValue() + series.GetGauge().GetValue()
				}
			}
		}
	}
	return sum
}

// waitUntilIdle returns once all calls have ended and released their memory.
func (h *harness) waitUntilIdle() {
	h.WaitUntil(func() error {
		if count, size := h.sumMetric("requests_in_flight"), h.sumMetric("reserved_bytes"); count+size > 0 {
			return fmt.Errorf("%v requests hold %v bytes", count, size)
		}
		return nil
	})
}

// generateContent returns bytes that compress to about half.
func generateContent(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data)
	for start := 0; start < size; start += 256 {
		clear(data[start:min(size, start+128)][min(8, size-start):])
	}
	return data
}

func getBlobPath(data []byte) core.Path {
	return core.Path(instanceName + "/cas/" + computeDigest(data).GetHash())
}

func encodeMessage(t *testing.T, message proto.Message) []byte {
	data, err := proto.Marshal(message)
	require.NoError(t, err)
	return data
}

func compress(t *testing.T, data []byte, options ...zstd.EOption) []byte {
	var output bytes.Buffer
	encoder, err := zstd.NewWriter(&output, append([]zstd.EOption{zstd.WithZeroFrames(true)}, options...)...)
	require.NoError(t, err)
	_, err = encoder.Write(data)
	require.NoError(t, err)
	require.NoError(t, encoder.Close())
	return output.Bytes()
}

func decompress(t *testing.T, frames []byte) []byte {
	require.NotEmpty(t, frames)
	decoder, err := zstd.NewReader(bytes.NewReader(frames))
	require.NoError(t, err)
	defer decoder.Close()
	data, err := io.ReadAll(decoder)
	require.NoError(t, err)
	return data
}

func requireCode(t *testing.T, expected codes.Code, err error, arguments ...any) {
	t.Helper()
	require.Equal(t, expected.String(), status.Code(err).String(), "error: %v; case: %v", err, arguments)
}

func (c *client) startUpload(messages ...*bytestream.WriteRequest) bytestream.ByteStream_WriteClient {
	stream, err := c.Write(c.ctx)
	require.NoError(c.t, err)
	reapitest.SendMessages(stream, messages)
	return stream
}

func (c *client) saveBlob(data []byte) *remote.Digest {
	_, err := c.Upload(c.ctx, c.FormatUpload(computeDigest(data), false), data)
	require.NoError(c.t, err)
	return computeDigest(data)
}

// listMissing returns the indexes of the missing blobs.
func (c *client) listMissing(blobs ...*remote.Digest) (indexes []int) {
	response, err := c.FindMissingBlobs(c.ctx, &remote.FindMissingBlobsRequest{InstanceName: c.Instance, BlobDigests: blobs})
	require.NoError(c.t, err)
	missing := response.GetMissingBlobDigests()
	for index, blob := range blobs {
		if len(missing) > 0 && proto.Equal(blob, missing[0]) {
			indexes, missing = append(indexes, index), missing[1:]
		}
	}
	require.Empty(c.t, missing)
	return indexes
}
