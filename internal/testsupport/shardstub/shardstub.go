// Package shardstub answers a router for thousands of shards that have no replicas. Tests use it in a testing/synctest
// bubble, to count the calls and the round trips of an operation on all shards.
package shardstub

import (
	"context"
	"encoding/binary"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// RoundTripTime is the latency of every call.
const RoundTripTime = 60 * time.Millisecond

// Handler returns the response of a shard to operation, or nil if the shard has no leader. Calls are not concurrent.
type Handler func(descriptor shard.Descriptor, operation routing.Operation) codec.Message

// NewRouter returns a router whose map has shardCount shards of kind, with IDs from 1. Their keys have the length of
// a fingerprint. Like an idle leader, a shard holds each request for its routing.Request.MaxDelay.
func NewRouter(t *testing.T, kind shard.Kind, shardCount int, handle Handler) *routing.Router {
	network, membership := rpctest.NewNetwork(1), rpctest.NewMembership(2)
	network.SetFaults(rpctest.Faults{MinDelay: RoundTripTime / 2, MaxDelay: RoundTripTime / 2})
	members, _ := membership.ListMembers()
	attachEndpoint := func(member core.Member) *rpc.Endpoint {
		epochs := core.NewEpochClock(10 * time.Second)
		endpoint := rpc.NewEndpoint(member.ID, network.NewTransport(member.Address), membership, epochs)
		endpoint.SetCluster(1)
		endpoint.SetVersions(core.NewVersionGate(core.MaxVersion, nil))
		network.Attach(member.Address, endpoint)
		t.Cleanup(func() {
			network.Detach(member.Address)
			time.Sleep(time.Minute) // Requests in flight end.
		})
		return endpoint
	}
	server, shards := members[1], &routing.Map{}
	descriptors := buildDescriptors(kind, shardCount, server.ID)
	for _, descriptor := range descriptors {
		shards.Update(descriptor)
	}
	var mu sync.Mutex
	routing.ExecuteMethod.Handle(attachEndpoint(server),
		func(ctx context.Context, request *routing.Request) (*routing.Response, error) {
			core.Sleep(ctx, request.MaxDelay)
			mu.Lock()
			defer mu.Unlock()
			response := &routing.Response{Leader: server.ID}
			for _, operation := range request.Operations {
				message := handle(descriptors[request.Shard-1], operation)
				if message == nil {
					return &routing.Response{}, nil
				}
				response.Results = append(response.Results, routing.Result{Payload: codec.Encode(message)})
			}
			return response, nil
		})
	return routing.NewRouter(attachEndpoint(members[0]), shards)
}

// buildDescriptors divides the keys whose first byte is below 0x80 evenly.
func buildDescriptors(kind shard.Kind, shardCount int, node core.NodeID) []shard.Descriptor {
	descriptors := make([]shard.Descriptor, shardCount)
	for index := range descriptors {
		descriptors[index] = shard.Descriptor{
			ID: shard.ID(index + 1), Kind: kind, Generation: 1, Replicas: []shard.Replica{{ID: 1, Node: node}},
		}
		if index > 0 {
			var start core.Fingerprint
			binary.BigEndian.PutUint32(start[:], uint32(math.MaxInt32/shardCount*index))
			descriptors[index-1].End, descriptors[index].Start = shard.Key(start[:]), shard.Key(start[:])
		}
	}
	return descriptors
}
