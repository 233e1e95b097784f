package rpc

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

func TestUnknownProtocolVersionIsRefused(t *testing.T) {
	endpoint, callCount := NewEndpoint(1, nil, nil, core.NewEpochClock(time.Second)), 0
	NewMethod[codec.Empty, codec.Empty]("count").Handle(endpoint,
		func(_ context.Context, request *codec.Empty) (*codec.Empty, error) {
			callCount++
			return request, nil
		})
	sendRequest := func(version uint8) error {
		request := encodeFrame(&requestHeader{Version: version, Method: "count"}, &codec.Empty{})
		return endpoint.decodeResponse(endpoint.ServeCall(t.Context(), request), &codec.Empty{})
	}
	require.ErrorContains(t, sendRequest(ProtocolVersion+1), "is not the supported version")
	require.Zero(t, callCount)
	require.NoError(t, sendRequest(ProtocolVersion))
	require.Equal(t, 1, callCount)
}
