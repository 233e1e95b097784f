package rpc

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

const testCluster core.ClusterID = 7

var countMethod = NewMethod[codec.Empty, codec.Empty]("count")

// versionedServer records the stored version at each call of countMethod.
type versionedServer struct {
	*Endpoint
	storedVersion  core.ClusterVersion
	storeErr       error
	servedVersions []core.ClusterVersion
}

func newVersionedServer(version core.ClusterVersion) *versionedServer {
	s := &versionedServer{Endpoint: NewEndpoint(1, nil, nil, core.NewEpochClock(time.Second)), storedVersion: version}
	s.SetCluster(testCluster)
	s.SetVersions(core.NewVersionGate(version, func(raised, _ core.ClusterVersion) error {
		if s.storeErr == nil {
			s.storedVersion = raised
		}
		return s.storeErr
	}))
	countMethod.Handle(s.Endpoint, func(_ context.Context, request *codec.Empty) (*codec.Empty, error) {
		s.servedVersions = append(s.servedVersions, s.storedVersion)
		return request, nil
	})
	return s
}

func (s *versionedServer) serveHeader(t *testing.T, header requestHeader) []byte {
	header.Method = countMethod.name
	return s.ServeCall(t.Context(), encodeFrame(&header, &codec.Empty{}))
}

func (s *versionedServer) sendRequest(t *testing.T, version, maxVersion core.ClusterVersion) error {
	response := s.serveHeader(t, requestHeader{Version: version, MaxVersion: maxVersion, Cluster: testCluster})
	return s.decodeResponse(response, &codec.Empty{})
}

func TestRequestRaisesTheStoredVersionBeforeItIsServed(t *testing.T) {
	server := newVersionedServer(core.Version4)
	require.NoError(t, server.sendRequest(t, core.Version4, 0))
	require.NoError(t, server.sendRequest(t, core.Version4, core.Version5))
	require.ErrorContains(t, server.sendRequest(t, core.MinVersion-1, 0), "supports only versions")
	require.ErrorContains(t, server.sendRequest(t, core.MaxVersion+1, core.MaxVersion+1), "supports only versions")

	server.storeErr = errors.New("disk failure")
	require.ErrorContains(t, server.sendRequest(t, core.Version5, core.Version5), "disk failure")
	require.False(t, server.Versions().IsActive(core.Version5))
	server.storeErr = nil
	require.NoError(t, server.sendRequest(t, core.Version5, core.Version5))

	require.NoError(t, server.sendRequest(t, core.Version4, core.Version5))
	require.ErrorContains(t, server.sendRequest(t, core.Version4, 0), "finalized at version 5")
	require.Equal(t, []core.ClusterVersion{4, 4, 5, 5}, server.servedVersions)
}

func TestOnlyTheOwnClusterRaisesTheVersion(t *testing.T) {
	response := newVersionedServer(core.Version5).serveHeader(t, requestHeader{Version: 4, MaxVersion: 5})
	for cluster, expected := range map[core.ClusterID]core.ClusterVersion{0: 4, testCluster: 5, testCluster + 1: 4} {
		caller := newVersionedServer(core.Version4)
		caller.SetCluster(cluster)
		require.NoError(t, caller.decodeResponse(response, &codec.Empty{}))
		require.Equal(t, expected, caller.storedVersion, "response to cluster %s", cluster)

		server := newVersionedServer(core.Version4)
		server.serveHeader(t, requestHeader{Version: 5, MaxVersion: 5, Cluster: cluster})
		require.Equal(t, expected, server.storedVersion, "request from cluster %s", cluster)
	}
}

func TestMethodOfAnInactiveVersionIsNotCalled(t *testing.T) {
	server := newVersionedServer(core.Version4)
	method := NewMethod[codec.Empty, codec.Empty]("gated").RequireVersion(core.Version5)
	method.Handle(server.Endpoint, func(_ context.Context, request *codec.Empty) (*codec.Empty, error) {
		return request, nil
	})
	_, err := method.Call(t.Context(), server.Endpoint, server.Self(), &codec.Empty{})
	require.ErrorIs(t, err, core.ErrVersionInactive)
	require.ErrorContains(t, err, "dedupvol upgrade finalize")
	require.NoError(t, server.Versions().Raise(core.Version5))
	_, err = method.Call(t.Context(), server.Endpoint, server.Self(), &codec.Empty{})
	require.NoError(t, err)
}

func TestOutdatedPeerGetsAndGivesNoResult(t *testing.T) {
	const peer core.NodeID = 2
	server := newVersionedServer(core.Version4)
	oldResponse := encodeFrame(&responseHeader{From: Process{Node: peer}}, &codec.Empty{})
	require.NoError(t, server.decodeResponse(oldResponse, &codec.Empty{}))
	require.False(t, server.IsOutdated(peer))

	// A long poll that began at version 4 would otherwise return records that the caller cannot store whole.
	NewMethod[codec.Empty, codec.Empty]("finalize").Handle(server.Endpoint,
		func(_ context.Context, request *codec.Empty) (*codec.Empty, error) {
			return request, server.Versions().Raise(core.Version5)
		})
	header := requestHeader{Version: core.Version4, Cluster: testCluster, From: peer, Method: "finalize"}
	err := server.decodeResponse(server.ServeCall(t.Context(), encodeFrame(&header, &codec.Empty{})), &codec.Empty{})
	require.ErrorContains(t, err, "finalized at version 5")
	require.False(t, core.IsClassified(err), "the request has taken effect")
	require.True(t, server.IsOutdated(peer))
	require.ErrorIs(t, server.decodeResponse(oldResponse, &codec.Empty{}), ErrOutdatedPeer)
}
