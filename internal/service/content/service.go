// Package content moves file bytes between nodes: it stages and seals uploads on two hosts, reads
// and copies replicas, and checks that they exist.
//
// It never decides that a blob is live or dead. Every blob that it seals is pending, so one that a
// failed or hedged attempt leaves behind is removed by the resolver. Bytes are hashed by the node
// that receives them from a client, and verified by the node that consumes them.
package content

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// progressTimeout ends a call, or a transfer in which no block arrives.
	progressTimeout = 10 * time.Second
	// stallDelay is the time after which a bulk transfer continues on another host.
	stallDelay = time.Second
	// A host drops the upload or the pin of a peer that is silent for idleTimeout. A live peer
	// sends a frame every keepaliveInterval.
	idleTimeout       = 30 * time.Second
	keepaliveInterval = 5 * time.Second
)

var (
	probeMethod     = rpc.NewMethod[keysRequest, probeResponse]("content.Probe")
	deleteMethod    = rpc.NewMethod[keysRequest, codec.Empty]("content.Delete")
	putMethod       = rpc.NewMethod[putRequest, putResponse]("content.Put")
	getBlockMethod  = rpc.NewMethod[blockRequest, blockResponse]("content.GetBlock")
	readBlockMethod = rpc.NewStreamMethod[blockRequest]("content.ReadBlock")
	uploadMethod    = rpc.NewStreamMethod[uploadRequest]("content.Upload")
	pinMethod       = rpc.NewStreamMethod[blob.Key]("content.Pin")
)

// Config holds the dependencies of a Service.
type Config struct {
	Store    *blob.Store
	Endpoint *rpc.Endpoint
	Members  core.Membership
	Logger   *slog.Logger
	// CacheBytes bounds the cache of verified blocks. Zero disables it.
	CacheBytes int64
}

// Service is the data plane of one node. It is safe for concurrent use.
type Service struct {
	store         *blob.Store
	endpoint      *rpc.Endpoint
	logger        *slog.Logger
	self          core.NodeID
	peers         *peerTable
	placement     *placement
	cache         *blockCache
	redirector    *redirector
	probes        probeQueues
	bulk          bulkGate
	repairLimiter *rate.Limiter
	peerMemory    peerMemory
	sealLatency   latencyEstimator
	readLatency   latencyEstimator
	group         *core.Group // has a member for each use of store
	// readaheadCount is the number of open reads of several blocks.
	readaheadCount atomic.Int64
}

// New returns a Service and registers its handlers on config.Endpoint.
func New(config Config) *Service {
	s := &Service{
		group:         core.NewGroup(),
		store:         config.Store,
		endpoint:      config.Endpoint,
		logger:        config.Logger,
		self:          config.Endpoint.Self(),
		peers:         &peerTable{states: map[core.NodeID]peerState{}},
		cache:         newBlockCache(config.CacheBytes),
		redirector:    newRedirector(),
		probes:        probeQueues{queues: map[core.NodeID][]probeWaiter{}},
		bulk:          bulkGate{turn: make(chan struct{}, 1)},
		peerMemory:    peerMemory{admission.New(peerLimits)},
		repairLimiter: rate.NewLimiter(repairBytesPerSecond, config.Store.BlockSize()),
	}
	s.placement = &placement{self: s.self, members: config.Members, peers: s.peers}
	probeMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveProbe))
	deleteMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveDelete))
	putMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.servePut))
	getBlockMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveGetBlock))
	handleStream(s, readBlockMethod, s.serveReadBlock)
	handleStream(s, uploadMethod, s.serveUpload)
	handleStream(s, pinMethod, s.servePin)
	s.group.Go(func() { s.cache.runExpiry(s.group.Context()) })
	return s
}

// Close aborts all transfers. When it returns, the Service no longer uses Config.Store.
func (s *Service) Close() { s.group.Close() }

// Delete durably removes blobs from node. It is idempotent.
func (s *Service) Delete(ctx context.Context, node core.NodeID, keys []blob.Key) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	if _, err := deleteMethod.Call(ctx, s.endpoint, node, &keysRequest{Keys: keys}); err != nil {
		return fmt.Errorf("delete %d blobs on node %s: %w", len(keys), node, err)
	}
	return nil
}

func (s *Service) serveDelete(_ context.Context, request *keysRequest) (*codec.Empty, error) {
	return &codec.Empty{}, s.store.Delete(request.Keys)
}

// serverStream is a stream that is closed by Service.Close, or when idleTimer expires.
type serverStream struct {
	*rpc.Stream
	idleTimer *time.Timer
}

func (s serverStream) extendDeadline() { s.idleTimer.Reset(idleTimeout) }

func handleStream[Request any](s *Service, method rpc.StreamMethod[Request], handler func(context.Context, *Request, serverStream) error) {
	method.Handle(s.endpoint, func(ctx context.Context, request *Request, stream *rpc.Stream) error {
		if !s.group.Enter() {
			return core.ErrStopped
		}
		defer s.group.Leave()
		closeStream := func() { _ = stream.Close() }
		defer context.AfterFunc(s.group.Context(), closeStream)()
		idleTimer := time.AfterFunc(idleTimeout, closeStream)
		defer idleTimer.Stop()
		return handler(ctx, request, serverStream{Stream: stream, idleTimer: idleTimer})
	})
}

// openStream returns a stream that is closed when ctx ends. Unlike the cancellation of a stream's
// own context, Close lets the transport reuse the connection.
func openStream[Request any](ctx context.Context, s *Service, method rpc.StreamMethod[Request], node core.NodeID, request *Request) (*rpc.Stream, error) {
	streamCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	stream, err := method.Open(streamCtx, s.endpoint, node, request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	return stream, nil
}
