// Package content moves file bytes between nodes: it stages and seals uploads on two hosts, reads
// and copies replicas, turns them into fragments, reads and rebuilds those, and checks that they exist.
//
// It never decides that a blob is live or dead. Every blob that it seals is pending, so one that a
// failed or hedged attempt leaves behind is removed by the resolver. Bytes are hashed by the node
// that receives them from a client, and verified by the node that consumes them.
package content

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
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

// Config holds the dependencies of a Service.
type Config struct {
	// Host is the host that this process was started with, which Members may not show yet.
	Host     string
	Store    *blob.Store
	Endpoint *rpc.Endpoint
	Members  core.Membership
	Logger   *slog.Logger
	// CacheBytes bounds the cache of verified blocks. Zero disables it.
	CacheBytes int64
	// DefersCompression stores large uploads raw, as format 1 did, for the store to compress later. That is
	// slower on a node with idle cores (journal/compression-timing.md), so only the simulation sets it,
	// which would otherwise not reach the background compression of blob files.
	DefersCompression bool
}

// Service is the data plane of one node. It is safe for concurrent use.
type Service struct {
	*host
	*uploader
	*downloader
	*replicator
	*coder
	*prober
	server *peerServer
}

// New returns a Service and registers its handlers on config.Endpoint.
func New(config Config) *Service {
	local := newHost(config)
	cache := newBlockCache(config.CacheBytes)
	bulk := &bulkGate{permit: make(chan struct{}, 1)}
	downloads := &downloader{
		host: local, cache: cache, bulk: bulk, reconstructor: newReconstructor(),
		decodeSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	writes := &receiver{host: local, downloader: downloads}
	uploads := &uploader{host: local, receiver: writes, bulk: bulk, compressor: newCompressor(config.DefersCompression)}
	server := &peerServer{
		host: local, receiver: writes, cache: cache, redirector: newRedirector(),
		memory: peerMemory{admission.New(peerLimits)},
	}
	server.registerHandlers()
	local.group.Go(func() { cache.runExpiry(local.group.Context()) })
	return &Service{
		host:       local,
		uploader:   uploads,
		downloader: downloads,
		replicator: &replicator{host: local, uploader: uploads},
		coder:      newCoder(local, uploads, writes),
		prober:     &prober{host: local, queues: map[probeQueue][]probeWaiter{}},
		server:     server,
	}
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
