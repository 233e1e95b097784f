package content

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

var (
	probeMethod     = rpc.NewMethod[keysRequest, probeResponse]("content.Probe")
	deleteMethod    = rpc.NewMethod[keysRequest, codec.Empty]("content.Delete")
	putMethod       = rpc.NewMethod[putRequest, putResponse]("content.Put")
	getBlockMethod  = rpc.NewMethod[blockRequest, blockResponse]("content.GetBlock")
	routeMethod     = rpc.NewMethod[blockRequest, blockRoute]("content.Route")
	readBlockMethod = rpc.NewStreamMethod[blockRequest]("content.ReadBlock")
	uploadMethod    = rpc.NewStreamMethod[uploadRequest]("content.Upload")
	pinMethod       = rpc.NewStreamMethod[blob.Key]("content.Pin")
)

// peerServer answers the calls and streams of other nodes.
type peerServer struct {
	*host
	receiver   *receiver
	cache      *blockCache
	redirector *redirector
	memory     peerMemory
	// leases maps each lease to the *context.CancelFunc that ends it.
	leases sync.Map
}

func (s *peerServer) registerHandlers() {
	probeMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveProbe))
	storedSizeMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveStoredSize))
	deleteMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveDelete))
	putMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.servePut))
	getBlockMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveGetBlock))
	getCellMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveGetCell))
	leaseMethod.Handle(s.endpoint, core.GuardHandler(s.group, s.serveLease))
	releaseMethod.Handle(s.endpoint, s.serveRelease)
	routeMethod.Handle(s.endpoint, s.serveRoute)
	handleStream(s.host, readCellMethod, s.serveReadCell)
	handleStream(s.host, readBlockMethod, s.serveReadBlock)
	handleStream(s.host, uploadMethod, s.serveUpload)
	handleStream(s.host, pinMethod, s.servePin)
}

func (s *peerServer) serveProbe(_ context.Context, request *keysRequest) (*probeResponse, error) {
	response := &probeResponse{Presence: make([]core.Presence, len(request.Keys)), Host: s.name}
	for index, key := range request.Keys {
		if err := s.store.CheckPresence(key); err == nil {
			response.Presence[index] = core.Present
		} else if blob.IsLost(err) {
			response.Presence[index] = core.Missing
		}
	}
	return response, nil
}

func (s *peerServer) serveDelete(_ context.Context, request *keysRequest) (*codec.Empty, error) {
	return &codec.Empty{}, s.store.Delete(request.Keys)
}

func (s *peerServer) serveGetBlock(ctx context.Context, request *blockRequest) (*blockResponse, error) {
	route := s.routeBlock(request)
	if len(route.Cachers) > 0 {
		return &blockResponse{Route: route}, nil
	}
	block, err := s.readRequestedBlock(ctx, request)
	if err != nil {
		return nil, err
	}
	defer block.release()
	return &blockResponse{Data: slices.Clone(block.data), Route: route}, nil
}

// serveReadBlock sends a blockRoute and, unless that redirects, the block as a data frame.
func (s *peerServer) serveReadBlock(ctx context.Context, request *blockRequest, stream serverStream) error {
	route := s.routeBlock(request)
	if err := stream.SendMessage(&route); err != nil || len(route.Cachers) > 0 {
		return err
	}
	block, err := s.readRequestedBlock(ctx, request)
	if err != nil {
		return err
	}
	defer block.release()
	return stream.SendData(block.data)
}

func (s *peerServer) routeBlock(request *blockRequest) blockRoute {
	if request.Cacher == 0 {
		return blockRoute{}
	}
	return s.redirector.routeRequest(request.getBlockKey(), request.Cacher)
}

func (s *peerServer) readRequestedBlock(ctx context.Context, request *blockRequest) (*buffer, error) {
	if request.IsCacheOnly {
		return s.readCachedBlock(ctx, request.getBlockKey())
	}
	return s.readLocalBlock(ctx, request)
}

// readCachedBlock serves a redirected peer. It waits for a fetch in progress, but starts none.
func (s *peerServer) readCachedBlock(ctx context.Context, key blockKey) (*buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, maxHedgeDelay)
	defer cancel()
	if block, _ := s.cache.lookUpBlock(ctx, key, false); block != nil {
		return block.encoded, nil
	}
	return nil, fmt.Errorf("%w: block %d of content %s is not cached", core.ErrUnavailable, key.index, key.fingerprint)
}

// servePin acknowledges the pin with a pinResponse, and holds it while empty frames arrive.
func (s *peerServer) servePin(_ context.Context, key *blob.Key, stream serverStream) error {
	reader, err := s.store.OpenReader(*key)
	if err != nil {
		return err
	}
	defer reader.Close()
	for err = stream.SendMessage(new(describePin(reader))); err == nil; _, err = stream.ReceiveData(nil) {
		stream.extendDeadline()
	}
	return err
}
