package control

import (
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/platform/traffic"
)

var (
	trafficMethod = rpc.NewMethod[codec.Empty, traffic.Series]("control.traffic")

	errNoHistory = fmt.Errorf("%w: no control leader keeps the traffic history", core.ErrUnavailable)
)

// FetchTraffic returns the cluster's traffic since the control leader was elected.
func (s *Service) FetchTraffic(ctx context.Context) (*traffic.Series, error) {
	leader := s.leader.Load().node
	if leader == 0 {
		return nil, errNoHistory
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return trafficMethod.Call(ctx, s.endpoint, leader, &codec.Empty{})
}

func (s *Service) serveTraffic(context.Context, *codec.Empty) (*traffic.Series, error) {
	active := s.detector.Load()
	if active == nil {
		return nil, errNoHistory
	}
	return active.traffic.GetSeries(time.Now()), nil
}
