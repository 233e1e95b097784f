package download

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

var (
	getBlockMethod  = rpc.NewMethod[blockRequest, blockResponse]("content.GetBlock")
	routeMethod     = rpc.NewMethod[blockRequest, blockRoute]("content.Route")
	readBlockMethod = rpc.NewStreamMethod[blockRequest]("content.ReadBlock")
	pinMethod       = rpc.NewStreamMethod[blob.Key]("content.Pin")
)

// blockServer serves the replicas and the cache of this node to its peers.
type blockServer struct {
	*Downloader
	redirector *redirector
}

func (s *blockServer) registerHandlers() {
	getBlockMethod.Handle(s.Endpoint, core.GuardHandler(s.Group, s.serveGetBlock))
	getSmallMethod.Handle(s.Endpoint, core.GuardHandler(s.Group, s.serveGetSmall))
	findSmallMethod.Handle(s.Endpoint, core.GuardHandler(s.Group, s.serveFindSmall))
	getRangeMethod.Handle(s.Endpoint, core.GuardHandler(s.Group, s.serveGetRange))
	routeMethod.Handle(s.Endpoint, s.serveRoute)
	blobrpc.HandleStream(s.Host, readBlockMethod, s.serveReadBlock)
	blobrpc.HandleStream(s.Host, pinMethod, s.servePin)
}

func (s *blockServer) serveGetBlock(ctx context.Context, request *blockRequest) (*blockResponse, error) {
	route := s.routeBlock(request)
	if len(route.Cachers) > 0 {
		return &blockResponse{Route: route}, nil
	}
	block, err := s.readRequestedBlock(ctx, request)
	if err != nil {
		return nil, err
	}
	return &blockResponse{Data: block.Data, Route: route, pooled: block}, nil
}

// serveReadBlock sends a blockRoute and, unless that redirects, the block as a data frame.
func (s *blockServer) serveReadBlock(ctx context.Context, request *blockRequest, stream blobrpc.ServerStream) error {
	route := s.routeBlock(request)
	if err := stream.SendMessage(&route); err != nil || len(route.Cachers) > 0 {
		return err
	}
	block, err := s.readRequestedBlock(ctx, request)
	if err != nil {
		return err
	}
	defer block.Release()
	return stream.SendData(block.Data)
}

func (s *blockServer) routeBlock(request *blockRequest) blockRoute {
	if request.Cacher == 0 {
		return blockRoute{}
	}
	return s.redirector.routeRequest(request.getBlockKey(), request.Cacher)
}

func (s *blockServer) readRequestedBlock(ctx context.Context, request *blockRequest) (*buffer.Buffer, error) {
	if request.IsCacheOnly {
		return s.readCachedBlock(ctx, request.getBlockKey())
	}
	return s.readLocalBlock(ctx, request)
}

// readCachedBlock serves a redirected peer. It waits for a fetch in progress, but starts none.
func (s *blockServer) readCachedBlock(ctx context.Context, key blockKey) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, hedge.MaxDelay)
	defer cancel()
	if block, _ := s.Cache.lookUpBlock(ctx, key, false); block != nil {
		return block.keepForm(true), nil
	}
	return nil, fmt.Errorf("%w: block %d of content %s is not cached", core.ErrUnavailable, key.Index, key.Fingerprint)
}

// servePin acknowledges the pin with a blobrpc.PinResponse, and holds it while empty frames arrive.
func (s *blockServer) servePin(_ context.Context, key *blob.Key, stream blobrpc.ServerStream) error {
	reader, err := s.Store.OpenReader(*key)
	if err != nil {
		return err
	}
	defer reader.Close()
	for err = stream.SendMessage(new(s.RecordPin(reader))); err == nil; _, err = stream.ReceiveData(nil) {
		stream.ExtendDeadline()
	}
	return err
}

func (s *blockServer) serveRoute(_ context.Context, request *blockRequest) (*blockRoute, error) {
	return new(s.redirector.routeRequest(request.getBlockKey(), request.Cacher)), nil
}
